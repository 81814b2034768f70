package com.worthwise.kafka;

import com.worthwise.client.model.WriteOperation;
import java.util.List;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * What one record does to one page. Exactly one of {@code operation} and {@code error} is set.
 *
 * @param version null if the record has no valid source version
 * @param readers who may read the page in the source after this record. Empty for a deletion, and if they are unknown
 */
record PageChange(
        SinkRecord record,
        PageId page,
        @Nullable Long version,
        List<String> readers,
        @Nullable WriteOperation operation,
        @Nullable String error) {
    record PageId(String workspaceId, String documentId) {}

    static String describeRecord(SinkRecord record) {
        return "topic=" + record.originalTopic() + " partition=" + record.originalKafkaPartition() + " offset="
                + record.originalKafkaOffset();
    }

    /** Returns the operation that narrows the page's readers. A {@code versioned} one leaves those of a later record alone. */
    WriteOperation createRestriction(boolean versioned) {
        WriteOperation restriction = WriteOperation.restrict(page.workspaceId(), page.documentId(), readers);
        return versioned && version != null ? restriction.withSourceVersion(version) : restriction;
    }
}
