package com.worthwise.gateway.partition;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.VersionView;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A version check without a leader. Every committed write is in the log of one of any two out of three voters. If
 * neither has an unapplied entry that touches the workspace, the later of their applied states is linearizable.
 */
final class QuorumVersionCheck {
    private static final Duration TIMEOUT = Duration.ofMillis(200);

    private final List<VersionView> views = new ArrayList<>();
    private final CompletableFuture<CheckVersionsResponse> result;

    /** Completes {@code result} if two voters answer, and never fails it. */
    QuorumVersionCheck(CompletableFuture<CheckVersionsResponse> result) {
        this.result = result;
    }

    void askMembers(Transport transport, List<String> addresses, CheckVersionsRequest request) {
        for (String address : addresses) {
            transport.call(address, LogMethods.VIEW_VERSIONS, request, TIMEOUT).thenAccept(this::addView);
        }
    }

    private void addView(VersionView view) {
        VersionView latest = null;
        synchronized (this) {
            for (VersionView other : views) {
                if (other.getMembershipIndex() == view.getMembershipIndex()) {
                    latest = other.getAppliedIndex() > view.getAppliedIndex() ? other : view;
                }
            }
            views.add(view);
        }
        if (latest != null) {
            result.complete(latest.getCheck());
        }
    }
}
