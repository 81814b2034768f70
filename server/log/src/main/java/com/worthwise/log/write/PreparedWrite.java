package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.TextStatus;
import com.worthwise.protocol.message.WriteOperation;
import java.util.List;
import java.util.Map;

/**
 * The operations of a request without plain text, and what a worker has read for them.
 *
 * @param rows the stored values of the documents and workspaces, without those for which the node had no memory
 * @param readVersion the version that was applied before the rows were read
 */
public record PreparedWrite(List<Operation> operations, Map<ByteString, ByteString> rows, long readVersion) {
    /**
     * One operation of the request.
     *
     * @param rowBytes the size of its stored row
     * @param deferred true if it exceeded the {@link RowBudget}, was not prepared, and must not be evaluated
     */
    public record Operation(WriteOperation request, TextStatus textStatus, int rowBytes, boolean deferred) {}

    /** The operations of a batch on one document are adjacent, and the gateway cannot resend just one of them. */
    boolean sharesKeyWithNeighbor(int index) {
        ByteString key = operations.get(index).request().getKey();
        return (index > 0 && key.equals(operations.get(index - 1).request().getKey()))
                || (index + 1 < operations.size()
                        && key.equals(operations.get(index + 1).request().getKey()));
    }
}
