package com.worthwise.control;

import com.google.protobuf.Empty;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import com.worthwise.routing.tenant.LimitTable;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.concurrent.CompletableFuture;

/** Stores and reads the limits of workspaces. Call it on the leader's loop. */
final class LimitRegistry {
    private final LeaderContext context;

    LimitRegistry(LeaderContext context) {
        this.context = context;
    }

    CompletableFuture<Empty> putLimits(WorkspaceLimits limits) {
        if (!context.state.getLimits().hasCapacity(limits)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the limits of all workspaces would exceed " + LimitTable.MAX_BYTES
                            + " bytes: remove some, and set common values with the settings limits.*");
        }
        return context.proposeCommand(ControllerCommand.newBuilder().setWorkspaceLimits(limits))
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    CompletableFuture<WorkspaceLimits> getLimits(String workspaceId) {
        return context.readLinearizably(() -> context.state.getLimits().getLimits(workspaceId));
    }

    CompletableFuture<WorkspaceLimitsList> listLimits() {
        return context.readLinearizably(() -> context.state.getLimits().listLimits());
    }
}
