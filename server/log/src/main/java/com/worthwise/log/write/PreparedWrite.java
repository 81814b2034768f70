package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.state.VersionConditions;
import com.worthwise.protocol.message.WriteOperation;
import java.util.List;

/**
 * Operations without plain text, and the rows that they need.
 *
 * @param hints one for each operation
 * @param hintVersion the version that was applied before the rows were read
 * @param rowSizes for each operation, the bytes of its stored row, or {@link #DEFERRED}
 */
public record PreparedWrite(
        List<WriteOperation> operations, List<RowHint> hints, long hintVersion, List<Integer> rowSizes) {
    /** The operation exceeded the {@link RowBudget}, was not prepared, and must not be proposed. */
    static final int DEFERRED = -1;

    long sumRowBytes() {
        return rowSizes.stream().mapToLong(rowBytes -> Math.max(0, rowBytes)).sum();
    }

    boolean hasCondition() {
        return operations.stream().anyMatch(VersionConditions::hasCondition);
    }

    long getHintBytes() {
        long hintBytes = 0;
        for (RowHint hint : hints) {
            hintBytes += hint.getSerializedSize();
        }
        return hintBytes;
    }

    /** The operations of a batch on one document are adjacent, and the gateway cannot resend just one of them. */
    boolean sharesKeyWithNeighbor(int index) {
        ByteString key = operations.get(index).getKey();
        return (index > 0 && key.equals(operations.get(index - 1).getKey()))
                || (index + 1 < operations.size()
                        && key.equals(operations.get(index + 1).getKey()));
    }
}
