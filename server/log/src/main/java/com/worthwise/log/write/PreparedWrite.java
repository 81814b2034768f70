package com.worthwise.log.write;

import com.worthwise.log.message.RowHint;
import com.worthwise.protocol.message.WriteOperation;
import java.util.List;

/**
 * Operations without plain text, and the rows that they need.
 *
 * @param hints one for each operation
 * @param hintVersion the version that was applied before the rows were read
 */
public record PreparedWrite(List<WriteOperation> operations, List<RowHint> hints, long hintVersion) {
    long getHintBytes() {
        long hintBytes = 0;
        for (RowHint hint : hints) {
            hintBytes += hint.getSerializedSize();
        }
        return hintBytes;
    }
}
