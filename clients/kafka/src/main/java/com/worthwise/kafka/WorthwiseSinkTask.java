package com.worthwise.kafka;

import com.worthwise.client.WorthwiseClient;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** Commits an offset only if every change before it is acknowledged, superseded or reported. */
public final class WorthwiseSinkTask extends SinkTask {
    /** The tasks of a connector can be in one worker, and each uses up to three times its part of the heap for pending changes. */
    private static final int HEAP_DIVISOR = 8;

    private final UnaryOperator<SinkSession.Environment> adaptEnvironment;
    private @Nullable WorthwiseClient client;
    private @Nullable SinkSession session;

    public WorthwiseSinkTask() {
        this(UnaryOperator.identity());
    }

    WorthwiseSinkTask(UnaryOperator<SinkSession.Environment> adaptEnvironment) {
        this.adaptEnvironment = adaptEnvironment;
    }

    @Override
    public String version() {
        return WorthwiseSinkConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> properties) {
        SinkSettings settings = SinkSettings.parseProperties(properties);
        client = settings.clientBuilder().build();
        int taskCount =
                Integer.parseInt(properties.getOrDefault("tasks.max", "1").strip());
        session = new SinkSession(
                settings,
                context,
                adaptEnvironment.apply(new SinkSession.Environment(
                        client::tryWriteBatch,
                        new WorkerConsumer(context),
                        InstantSource.system(),
                        () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
                        Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / taskCount)));
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        getSession().putRecords(records);
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        return getSession().findCommittableOffsets(offsets);
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        partitions.forEach(getSession()::removePartition);
    }

    @Override
    public void stop() {
        if (client != null) {
            client.close();
        }
    }

    private SinkSession getSession() {
        return Objects.requireNonNull(session, "the task has not been started");
    }
}
