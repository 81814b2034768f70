package com.worthwise.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.components.Versioned;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.transforms.Transformation;
import org.jspecify.annotations.Nullable;

/**
 * Makes Debezium's PostgreSQL connector resume at its replication slot, which is restored together with the data, and always at the
 * start of a transaction. With its own offset it would skip all changes of a restored database until the log has reached that
 * offset again, and the second half of a change of a primary key. No property of the connector does this.
 *
 * <p>The worker stores the offset of the untransformed record, so this changes that map in place.
 */
public final class ResumeFromSlot implements Transformation<SourceRecord>, Versioned {
    private static final String CHANGE_LSN = "lsn";
    private static final String PROCESSED_LSN = "lsn_proc";

    /** Debezium confirms this position to the slot, and does not resume from it. */
    private static final String COMMIT_LSN = "lsn_commit";

    /** A delete shares its map with its tombstone. */
    private @Nullable Map<String, ?> previousOffset;

    @Override
    @SuppressWarnings({"unchecked", "ReferenceEquality"})
    public SourceRecord apply(SourceRecord record) {
        Map<String, Object> offset = (Map<String, Object>) record.sourceOffset();
        if (offset == null || offset == previousOffset) {
            return record;
        }
        previousOffset = offset;
        // Until the first commit after a start, lsn_commit is the stored one, which can be beyond a restored log.
        Object commitLsn = offset.remove(COMMIT_LSN);
        if (offset.get(PROCESSED_LSN) instanceof Long processedLsn) {
            offset.put(COMMIT_LSN, commitLsn instanceof Long lsn ? Math.min(lsn, processedLsn) : processedLsn);
        }
        offset.keySet().removeAll(List.of(CHANGE_LSN, PROCESSED_LSN, "lsn_events_processed"));
        return record;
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
