package com.worthwise.kafka;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.components.Versioned;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;
import org.jspecify.annotations.Nullable;

/**
 * Makes Debezium's PostgreSQL connector resume at its replication slot, which is restored together with the data, and always at the
 * start of a transaction. With its own offset it would skip all changes of a restored database until the log has reached that
 * offset again, and the second half of a change of a primary key. No property of the connector does this.
 *
 * <p>The slot stays before the last published transaction, so each new stream repeats that one before any later commit. Otherwise the
 * database has been restored, or the slot has skipped changes, and the task fails until its offsets are reset.
 *
 * <p>The worker stores the offset of the untransformed record, so this changes that map in place. It must be the first transformation.
 */
public final class ResumeFromSlot implements Transformation<SourceRecord>, Versioned {
    private static final String CHANGE_LSN = "lsn";
    private static final String PROCESSED_LSN = "lsn_proc";

    /** Debezium confirms this position to the slot, and does not resume from it. */
    private static final String COMMIT_LSN = "lsn_commit";

    /** The values of {@code op} that the slot can deliver again, unlike a heartbeat or a snapshot. */
    private static final Set<String> LOGGED_OPERATIONS = Set.of("c", "u", "d", "t", "m");

    /** The prefix of the message from the example's {@code heartbeat.action.query}. */
    private static final Pattern TABLE_MESSAGE = Pattern.compile("worthwise:(\\d{1,10})");

    /** A delete shares its map with its tombstone. */
    private @Nullable Map<String, ?> previousOffset;

    /** From the offset that Debezium has loaded at its latest start. It restarts within its task after a lost connection. */
    private @Nullable SourceHistory loadedHistory;

    private @Nullable SourceHistory history;

    /** The stream has started again, and has not reached the last transaction of {@link #history}. */
    private boolean awaitsRepeat;

    /** Before the commit of the last transaction of {@link #history}. Null while the log may not contain that. */
    private @Nullable Long confirmableLsn;

    private @Nullable String failureCause;

    @Override
    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    public SourceRecord apply(SourceRecord record) {
        if (failureCause != null) {
            throw new ConnectException(failureCause + ", so restricted and deleted rows may be searchable;"
                    + " stop this connector, delete its offsets, create its slot again, raise the sequence of versions,"
                    + " publish the rows again, and delete the pages without a row");
        }
        Map<String, Object> offset = (Map<String, Object>) record.sourceOffset();
        if (offset == null || offset == previousOffset) {
            return record;
        }
        previousOffset = offset;
        SourceHistory loaded = SourceHistory.readOffset(offset);
        if (loaded != null && !loaded.equals(loadedHistory)) {
            loadedHistory = loaded;
            history = Objects.requireNonNullElse(history, loaded);
            expectRepeat();
        }
        Row value = Row.fromValue(record.value());
        if (value.fields().get("op") instanceof String operation
                && LOGGED_OPERATIONS.contains(operation)
                && offset.get("txId") instanceof Long transactionId
                && offset.get("ts_usec") instanceof Long commitMicros) {
            recordTransaction(offset, transactionId, commitMicros, findTableId(value));
        }

        Long lsn = history == null ? findPreviousCommitLsn(offset) : confirmableLsn;
        offset.keySet().removeAll(List.of(CHANGE_LSN, PROCESSED_LSN, COMMIT_LSN, "lsn_events_processed"));
        // Only the next record fails. A stopping task confirms its stored position, which this offset must first
        // replace, because it can be beyond a restored log.
        if (lsn != null && failureCause == null) {
            offset.put(COMMIT_LSN, lsn);
        }
        if (history != null) {
            history.writeOffset(offset);
        }
        return record;
    }

    private void recordTransaction(Map<String, Object> offset, long transactionId, long commitMicros, long tableId) {
        SourceHistory known = history;
        if (known != null && !known.endsWithTransaction(transactionId, commitMicros)) {
            // Within one stream, this would be the commit of the last transaction or a later one.
            if (!(offset.get(COMMIT_LSN) instanceof Long lsn) || (confirmableLsn != null && lsn <= confirmableLsn)) {
                expectRepeat();
            }
            if (awaitsRepeat) {
                if (commitMicros > known.maxCommitMicros()) {
                    failureCause = "the database was restored, or its slot has skipped changes: the slot lacks the"
                            + " published transaction txId=" + known.transactionId() + " of "
                            + Instant.EPOCH.plus(known.commitMicros(), ChronoUnit.MICROS);
                }
                return;
            }
        }
        long knownTableId = known == null ? 0 : known.tableId();
        if (tableId != 0 && knownTableId != 0 && tableId != knownTableId) {
            failureCause = "the table was restored or replaced: its oid=" + knownTableId + " has become " + tableId;
            return;
        }
        awaitsRepeat = false;
        history = new SourceHistory(
                transactionId,
                commitMicros,
                Math.max(commitMicros, known == null ? 0 : known.maxCommitMicros()),
                Math.max(tableId, knownTableId));
        Long lsn = findPreviousCommitLsn(offset);
        if (lsn != null && (confirmableLsn == null || lsn > confirmableLsn)) {
            confirmableLsn = lsn;
        }
    }

    private void expectRepeat() {
        awaitsRepeat = true;
        confirmableLsn = null;
    }

    /** Until the first commit after a start, {@code lsn_commit} is the stored one, which can be beyond a restored log. */
    private static @Nullable Long findPreviousCommitLsn(Map<String, Object> offset) {
        if (!(offset.get(PROCESSED_LSN) instanceof Long processedLsn)) {
            return null;
        }
        return offset.get(COMMIT_LSN) instanceof Long lsn ? Math.min(lsn, processedLsn) : processedLsn;
    }

    /** Returns 0 unless {@code value} is the heartbeat's message. */
    private static long findTableId(Row value) {
        if (!(Row.fromValue(value.fields().get("message")).fields().get("prefix") instanceof String prefix)) {
            return 0;
        }
        Matcher matcher = TABLE_MESSAGE.matcher(prefix);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
    }

    @Override
    public String version() {
        return WorthwiseSinkConnector.VERSION;
    }

    @Override
    public ConfigDef config() {
        return new ConfigDef();
    }

    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public void close() {}
}
