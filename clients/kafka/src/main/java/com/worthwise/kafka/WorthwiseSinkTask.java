package com.worthwise.kafka;

import com.worthwise.client.WorthwiseClient;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** {@link #put} returns only after the acknowledgements, and the worker commits only the offsets of a {@code put} that has returned. */
public final class WorthwiseSinkTask extends SinkTask {
    /** The delay before the worker delivers refused records again, and between checks of an idle replay. */
    private static final long POLL_TIMEOUT_MILLIS = 1000;

    private record Session(WorthwiseClient client, RecordMapper mapper, ReplayTracker replays, ChangeWriter writer) {}

    private final InstantSource clock;
    private @Nullable Session session;

    public WorthwiseSinkTask() {
        this(InstantSource.system());
    }

    WorthwiseSinkTask(InstantSource clock) {
        this.clock = clock;
    }

    @Override
    public String version() {
        return WorthwiseSinkConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> properties) {
        SinkSettings settings = SinkSettings.parseProperties(properties);
        WorthwiseClient client = settings.clientBuilder().build();
        ReplayTracker replays = new ReplayTracker(clock, settings.replayTimeout());
        session = new Session(client, new RecordMapper(settings), replays, new ChangeWriter(client, replays));
    }

    @Override
    public void put(Collection<SinkRecord> records) {
        try {
            writeRecords(records);
            reportBackwardVersions();
        } catch (RetriableException e) {
            context.timeout(POLL_TIMEOUT_MILLIS);
            throw e;
        }
        if (!getSession().replays().isEmpty()) {
            context.timeout(POLL_TIMEOUT_MILLIS);
        }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
        return getSession().replays().limitOffsets(offsets);
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        getSession().replays().removePartitions(partitions);
    }

    @Override
    public void stop() {
        if (session != null) {
            session.client().close();
        }
    }

    private void writeRecords(Collection<SinkRecord> records) {
        List<PageChange> changes = new ArrayList<>();
        List<String> unidentifiedRecords = new ArrayList<>();
        for (SinkRecord record : records) {
            try {
                changes.addAll(getSession().mapper().mapRecord(record));
            } catch (DataException e) {
                unidentifiedRecords.add(PageChange.describeRecord(record) + ": " + e.getMessage());
            }
        }
        List<ChangeWriter.Rejection> rejections;
        try {
            rejections = getSession().writer().writeChanges(changes);
        } finally {
            // Afterwards, so that a slow write does not look like the end of a replay.
            records.forEach(getSession().replays()::recordPosition);
        }
        // Skipping such a record could leave its page public, so it stops the task even with a dead letter queue.
        if (!unidentifiedRecords.isEmpty()) {
            throw new ConnectException("cannot identify the page of " + unidentifiedRecords.getFirst());
        }
        ErrantRecordReporter reporter = context.errantRecordReporter();
        for (ChangeWriter.Rejection rejection : rejections) {
            SinkRecord record = rejection.change().record();
            DataException failure = new DataException("restricted the page instead of applying "
                    + PageChange.describeRecord(record) + ": " + rejection.cause());
            if (reporter == null) {
                throw failure;
            }
            reporter.report(record, failure);
        }
    }

    private void reportBackwardVersions() {
        ReplayTracker replays = getSession().replays();
        List<ReplayTracker.StaleChange> overdue = replays.listOverdueChanges();
        if (!overdue.isEmpty()) {
            getSession()
                    .writer()
                    .restrictPages(overdue.stream()
                            .map(ReplayTracker.StaleChange::restriction)
                            .toList());
            ReplayTracker.StaleChange first = overdue.getFirst();
            throw new ConnectException("the source versions went backwards, so pageCount=" + overdue.size()
                    + " pages were restricted instead of written. The page of partition=" + first.partition()
                    + " offset="
                    + first.firstOffset() + " got version=" + first.version() + ", but has " + first.storedVersion());
        }
        if (replays.getPageCount() > ReplayTracker.MAX_PAGE_COUNT) {
            throw new ConnectException("over " + ReplayTracker.MAX_PAGE_COUNT
                    + " pages have higher source versions than their latest records: the versions went backwards,"
                    + " or the offsets were reset too far");
        }
    }

    private Session getSession() {
        return Objects.requireNonNull(session, "the task has not been started");
    }
}
