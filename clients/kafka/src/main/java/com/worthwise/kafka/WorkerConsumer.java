package com.worthwise.kafka;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * Asks the broker through the consumer that the worker has given the task. Connect has no API for that, and a client of the sink's
 * own would need the worker's addresses and credentials. Only the task's thread may call it.
 */
final class WorkerConsumer implements BrokerOffsets {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SinkTaskContext context;

    WorkerConsumer(SinkTaskContext context) {
        this.context = context;
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> readCommittedOffsets(Set<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> offsets =
                new HashMap<>(callConsumer(consumer -> consumer.committed(partitions, TIMEOUT)));
        offsets.values().removeIf(Objects::isNull);
        return offsets;
    }

    @Override
    public Map<TopicPartition, Long> readStartOffsets(Set<TopicPartition> partitions) {
        return callConsumer(consumer -> consumer.beginningOffsets(partitions, TIMEOUT));
    }

    @Override
    public Map<TopicPartition, Long> readEndOffsets(Set<TopicPartition> partitions) {
        return callConsumer(consumer -> consumer.endOffsets(partitions, TIMEOUT));
    }

    @Override
    public long getPosition(TopicPartition partition) {
        return callConsumer(consumer -> consumer.position(partition, TIMEOUT));
    }

    @Override
    public int countPartitions(String topic) {
        return callConsumer(consumer -> consumer.partitionsFor(topic, TIMEOUT)).size();
    }

    private <T> T callConsumer(Function<Consumer<?, ?>, T> call) {
        Consumer<?, ?> consumer = getConsumer();
        try {
            return call.apply(consumer);
        } catch (WakeupException e) {
            // The worker's next poll must notice its pause or stop.
            consumer.wakeup();
            throw new RetriableException("the worker has interrupted a request to the broker", e);
        } catch (TimeoutException e) {
            throw new RetriableException("the broker has not answered within timeout=" + TIMEOUT, e);
        }
    }

    private Consumer<?, ?> getConsumer() {
        try {
            Field field = context.getClass().getDeclaredField("consumer");
            field.setAccessible(true);
            return (Consumer<?, ?>) field.get(context);
        } catch (ReflectiveOperationException | RuntimeException e) {
            throw new ConnectException(
                    "cannot notice expired records, because the worker's "
                            + context.getClass().getName() + " has no accessible field consumer",
                    e);
        }
    }
}
