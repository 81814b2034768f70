package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Collects {@link MemberReports} from every known node, and from the nodes that their reports name. Confined to the
 * replica's event loop.
 */
public final class MemberStatusQuery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    public final MemberReports reports;
    private final ReplicaContext context;
    private final ReportRequest request;
    private final Runnable progressListener;
    private final Set<String> askedAddresses = new HashSet<>();
    private final Set<String> pendingAddresses = new HashSet<>();
    private boolean cancelled;

    /**
     * @param starting whether the replica asks under the restart rule
     * @param progressListener runs after each call ends, with or without a report
     */
    public MemberStatusQuery(
            ReplicaContext context, MemberReports reports, boolean starting, Runnable progressListener) {
        this.context = context;
        this.reports = reports;
        this.progressListener = progressListener;
        this.request = ReportRequest.newBuilder()
                .setGroupId(context.groupId())
                .setSenderAddress(context.self().getAddress())
                .setStartingReplicaId(starting ? context.self().getReplicaId() : 0)
                .setIncarnation(context.random().nextLong())
                .build();
    }

    /** Asks every known node to which no call is pending. */
    public void startRound() {
        askedAddresses.retainAll(pendingAddresses);
        askNewAddresses();
    }

    public boolean isRoundFinished() {
        return pendingAddresses.isEmpty();
    }

    public void cancelQuery() {
        cancelled = true;
    }

    void askNewAddresses() {
        for (String address : reports.listKnownAddresses()) {
            if (askedAddresses.add(address)) {
                pendingAddresses.add(address);
                Futures.handleOnLoop(
                        context.getTransport().call(address, ConsensusMethods.GET_REPORT, request, CALL_TIMEOUT),
                        context.loop(),
                        report -> {
                            if (report.getIncarnation() == request.getIncarnation()) {
                                reports.addReport(address, report);
                            }
                            finishCall(address);
                        },
                        _ -> finishCall(address));
            }
        }
    }

    private void finishCall(String address) {
        pendingAddresses.remove(address);
        if (!cancelled) {
            askNewAddresses();
            progressListener.run();
        }
    }
}
