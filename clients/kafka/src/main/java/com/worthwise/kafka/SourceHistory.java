package com.worthwise.kafka;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a source connector has published, as far as a restore of its database can contradict it. Debezium loads the keys with {@link
 * #PREFIX} from the stored offset, and copies them into the offset of each record until its next start.
 *
 * @param transactionId of the last published transaction. A restored database uses it again, but not its {@code commitMicros}
 * @param maxCommitMicros of all published transactions, whose commit times are not in the order of the log
 * @param tableId the table's OID, or 0 until a heartbeat's message has named it
 */
record SourceHistory(long transactionId, long commitMicros, long maxCommitMicros, long tableId) {
    private static final String PREFIX = "transaction_data_collection_order_worthwise.";
    private static final String TRANSACTION_ID = PREFIX + "transaction_id";
    private static final String COMMIT_MICROS = PREFIX + "commit_micros";
    private static final String MAX_COMMIT_MICROS = PREFIX + "max_commit_micros";
    private static final String TABLE_ID = PREFIX + "table_id";

    static @Nullable SourceHistory readOffset(Map<String, Object> offset) {
        return offset.get(TRANSACTION_ID) instanceof Long transactionId
                        && offset.get(COMMIT_MICROS) instanceof Long commitMicros
                        && offset.get(MAX_COMMIT_MICROS) instanceof Long maxCommitMicros
                        && offset.get(TABLE_ID) instanceof Long tableId
                ? new SourceHistory(transactionId, commitMicros, maxCommitMicros, tableId)
                : null;
    }

    void writeOffset(Map<String, Object> offset) {
        offset.put(TRANSACTION_ID, transactionId);
        offset.put(COMMIT_MICROS, commitMicros);
        offset.put(MAX_COMMIT_MICROS, maxCommitMicros);
        offset.put(TABLE_ID, tableId);
    }

    boolean endsWithTransaction(long otherId, long otherCommitMicros) {
        return transactionId == otherId && commitMicros == otherCommitMicros;
    }
}
