package com.worthwise.kafka;

import com.worthwise.client.model.WriteOperation;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * What one record does to one page. Exactly one of {@code operation} and {@code error} is set.
 *
 * @param version null if the record has no valid source version
 * @param readers who may read the page in the source after this record. Empty for a deletion, and if they are unknown
 */
record PageChange(
        Origin origin,
        PageId page,
        @Nullable Long version,
        List<String> readers,
        @Nullable WriteOperation operation,
        @Nullable String error) {
    record PageId(String workspaceId, String documentId) {}

    /**
     * @param sourceTimeMillis the time of the source's commit, or else the record's timestamp, or else null
     * @param keyedByDocument all records of the page are in one partition, because the key has the document ID or there is no other
     * @param movesPage the record has two changes
     */
    record Origin(SinkRecord record, @Nullable Long sourceTimeMillis, boolean keyedByDocument, boolean movesPage) {}

    /** Returns the partition from which {@code record} was read, whatever a transformation made of it. */
    static TopicPartition getPartition(SinkRecord record) {
        return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
    }

    static String describeRecord(SinkRecord record) {
        return "topic=" + record.originalTopic() + " partition=" + record.originalKafkaPartition() + " offset="
                + record.originalKafkaOffset();
    }

    /** Returns an invalid copy that has no readers, and only the position of its record. */
    PageChange withoutContent() {
        TopicPartition partition = getPartition();
        SinkRecord position =
                new SinkRecord(partition.topic(), partition.partition(), null, null, null, null, getOffset());
        return new PageChange(
                new Origin(position, origin.sourceTimeMillis(), origin.keyedByDocument(), origin.movesPage()),
                page,
                version,
                List.of(),
                null,
                "the content is discarded");
    }

    TopicPartition getPartition() {
        return getPartition(origin.record());
    }

    long getOffset() {
        return origin.record().originalKafkaOffset();
    }

    boolean hasOperation(String name) {
        return operation != null && operation.op().equals(name);
    }

    /** Returns the operation that narrows the page's readers, unless they have this change's version or a higher one. */
    WriteOperation createRestriction() {
        WriteOperation restriction = WriteOperation.restrict(page.workspaceId(), page.documentId(), readers);
        return version == null ? restriction : restriction.withSourceVersion(version);
    }

    /** Returns the operation that narrows the page's readers, unless they have a higher version than {@code storedVersion}. */
    WriteOperation createRestriction(long storedVersion) {
        return createRestriction().withSourceVersion(storedVersion + 1);
    }
}
