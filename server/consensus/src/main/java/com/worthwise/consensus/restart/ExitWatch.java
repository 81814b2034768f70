package com.worthwise.consensus.restart;

import com.google.protobuf.Empty;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import java.time.Duration;

/**
 * Finds out that the process of a witness has exited, which discards the fences in its memory. It keeps an idle connection to that process.
 * Confined to the replica's event loop.
 */
final class ExitWatch {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    /** A network fault can end the connection unnoticed. Calls are rare, because an unread one turns the orderly close into a reset. */
    private static final long RENEWAL_INTERVAL_MILLIS = 30_000;

    private final ReplicaContext context;
    private final String address;
    private long lastProcessId;
    private long watchedProcessId;
    private long renewalMillis;
    private boolean calling;

    ExitWatch(ReplicaContext context, String address) {
        this.context = context;
        this.address = address;
    }

    /** {@code processId} has issued the owner's latest token, so no later process can become a witness. */
    void recordResponse(long processId, boolean hasFence) {
        lastProcessId = processId;
        if (hasFence && (watchedProcessId != processId || context.getNowMillis() >= renewalMillis)) {
            callPeer();
        }
    }

    /** Call it when the peer is unreachable. The transport then tests whether the peer's port is closed. */
    void recordUnreachable() {
        if (watchedProcessId != 0) {
            callPeer();
        }
    }

    boolean hasExited() {
        return watchedProcessId != 0
                && watchedProcessId == lastProcessId
                && context.getTransport().hasExited(address, ConsensusMethods.GET_PROCESS_ID);
    }

    private void callPeer() {
        if (calling) {
            return;
        }
        calling = true;
        Futures.handleOnLoop(
                context.getTransport()
                        .call(address, ConsensusMethods.GET_PROCESS_ID, Empty.getDefaultInstance(), CALL_TIMEOUT),
                context.loop(),
                processId -> {
                    calling = false;
                    watchedProcessId = processId.getValue();
                    renewalMillis = context.getNowMillis() + RENEWAL_INTERVAL_MILLIS;
                },
                _ -> calling = false);
    }
}
