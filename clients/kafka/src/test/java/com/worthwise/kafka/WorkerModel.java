package com.worthwise.kafka;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * Calls a task as Kafka 4.4's {@code WorkerSinkTask} does, and keeps its offsets in the same way. In particular, a revocation drops
 * the refused batch but not its offsets, and a seek counts as a commit.
 */
final class WorkerModel {
    /** The records of each partition, by offset, the first one that has not expired, and the offsets of the consumer group. */
    record Broker(
            Map<TopicPartition, List<SinkRecord>> records,
            Map<TopicPartition, Long> startOffsets,
            Map<TopicPartition, OffsetAndMetadata> committedOffsets)
            implements BrokerOffsets {
        Broker(List<TopicPartition> partitions) {
            this(new LinkedHashMap<>(), new HashMap<>(), new HashMap<>());
            for (TopicPartition partition : partitions) {
                records.put(partition, new ArrayList<>());
                startOffsets.put(partition, 0L);
            }
        }

        long getCommittedOffset(TopicPartition partition) {
            return committedOffsets
                    .getOrDefault(partition, new OffsetAndMetadata(0))
                    .offset();
        }

        @Override
        public Map<TopicPartition, OffsetAndMetadata> readCommittedOffsets(Set<TopicPartition> partitions) {
            return Map.copyOf(committedOffsets);
        }

        @Override
        public Map<TopicPartition, Long> readStartOffsets(Set<TopicPartition> partitions) {
            return Map.copyOf(startOffsets);
        }

        /** Omits the partitions without records, which a test can deliver itself. */
        @Override
        public Map<TopicPartition, Long> readEndOffsets(Set<TopicPartition> partitions) {
            return records.entrySet().stream()
                    .filter(entry -> !entry.getValue().isEmpty())
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, entry -> (long) entry.getValue().size()));
        }

        /** These topics have no transaction markers, so the task learns nothing from a position. */
        @Override
        public long getPosition(TopicPartition partition) {
            return 0;
        }

        @Override
        public int countPartitions(String topic) {
            return records.size();
        }
    }

    private final Broker broker;
    private final SinkTask task;
    private final Map<TopicPartition, Long> positions = new HashMap<>();
    private final Map<TopicPartition, Long> seekOffsets = new HashMap<>();
    private final Map<TopicPartition, Long> batchOffsets = new HashMap<>();
    private final Map<TopicPartition, Long> currentOffsets = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> lastCommittedOffsets = new HashMap<>();
    private final Set<TopicPartition> pausedByTask = new HashSet<>();
    private final List<SinkRecord> batch = new ArrayList<>();
    private boolean commitRequested;

    /** A paused connector or an unreachable broker, which look the same to the task. */
    boolean readsNothing;

    WorkerModel(Broker broker, SinkTask task, Map<String, String> properties) {
        this.broker = broker;
        this.task = task;
        task.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (_, method, arguments) -> callContext(method.getName(), arguments)));
        task.start(properties);
    }

    Set<TopicPartition> getAssignment() {
        return Set.copyOf(positions.keySet());
    }

    /** One iteration of the worker's loop, which reads up to {@code maxRecordCount} records of each partition. */
    void pollRecords(int maxRecordCount, RandomGenerator random) {
        if (commitRequested) {
            commitOffsets();
        }
        applySeeks();
        if (batch.isEmpty() && !readsNothing) {
            for (TopicPartition partition : broker.records().keySet()) {
                if (positions.containsKey(partition) && !pausedByTask.contains(partition) && random.nextInt(4) > 0) {
                    List<SinkRecord> records = broker.records().get(partition);
                    int start = Math.toIntExact(Math.max(
                            positions.get(partition), broker.startOffsets().get(partition)));
                    int end = Math.min(records.size(), start + maxRecordCount);
                    if (end > start) {
                        batch.addAll(records.subList(start, end));
                        positions.put(partition, (long) end);
                        batchOffsets.put(partition, (long) end);
                    }
                }
            }
        }
        try {
            task.put(List.copyOf(batch));
        } catch (RetriableException _) {
            return;
        }
        currentOffsets.putAll(batchOffsets);
        batchOffsets.clear();
        batch.clear();
    }

    void commitOffsets() {
        commitRequested = false;
        commitOffsets(getAssignment());
    }

    void assignPartitions(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            long offset = broker.getCommittedOffset(partition);
            positions.put(partition, offset);
            currentOffsets.put(partition, offset);
            lastCommittedOffsets.put(partition, new OffsetAndMetadata(offset));
        }
        pausedByTask.retainAll(positions.keySet());
        task.open(partitions);
    }

    /** {@code lost} partitions are closed without a commit. */
    void revokePartitions(Collection<TopicPartition> partitions, boolean lost) {
        applySeeks();
        if (lost) {
            batchOffsets.keySet().removeAll(partitions);
        } else {
            commitOffsets(partitions);
        }
        task.close(partitions);
        positions.keySet().removeAll(partitions);
        batch.removeIf(record -> partitions.contains(new TopicPartition(record.topic(), record.kafkaPartition())));
    }

    void resetPositions() {
        positions.replaceAll((_, _) -> 0L);
    }

    /** Ends the task without a commit, as a crash does. */
    void stopTask() {
        task.stop();
    }

    private void applySeeks() {
        positions.putAll(seekOffsets);
        currentOffsets.putAll(seekOffsets);
        seekOffsets.forEach((partition, offset) -> lastCommittedOffsets.put(partition, new OffsetAndMetadata(offset)));
        seekOffsets.clear();
    }

    private void commitOffsets(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> offered = new HashMap<>();
        partitions.forEach(partition -> offered.put(partition, new OffsetAndMetadata(currentOffsets.get(partition))));
        Map<TopicPartition, OffsetAndMetadata> provided = task.preCommit(offered);
        boolean changed = false;
        for (TopicPartition partition : provided.keySet()) {
            OffsetAndMetadata offset = provided.get(partition);
            if (offset.offset() <= currentOffsets.get(partition)) {
                changed |= !offset.equals(lastCommittedOffsets.put(partition, offset));
            }
        }
        if (changed) {
            partitions.forEach(
                    partition -> broker.committedOffsets().put(partition, lastCommittedOffsets.get(partition)));
        }
    }

    private Object callContext(String methodName, Object[] arguments) {
        switch (methodName) {
            case "offset" -> seekOffsets.put(requireAssigned(arguments[0]), (Long) arguments[1]);
            case "pause" -> pausedByTask.add(requireAssigned(((TopicPartition[]) arguments[0])[0]));
            case "resume" -> pausedByTask.remove(requireAssigned(((TopicPartition[]) arguments[0])[0]));
            case "requestCommit" -> commitRequested = true;
            default -> {}
        }
        return methodName.equals("assignment") ? getAssignment() : null;
    }

    private TopicPartition requireAssigned(Object partition) {
        if (!positions.containsKey(partition)) {
            throw new IllegalStateException("partition=" + partition + " is not assigned");
        }
        return (TopicPartition) partition;
    }
}
