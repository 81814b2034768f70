package com.worthwise.control;

import com.google.protobuf.Empty;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.CompetingCluster;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.LostNodeNotice;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.NodeContext;
import com.worthwise.runtime.disk.DiskException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts a log node that follows one controller while another has declared it lost. Two controllers can each have declared the
 * other's nodes lost, and their terms do not order them. So the one with the operator's later recovery continues. Where a halt
 * is not safe, it reports the other cluster to its own controller, whose gateways then refuse requests. Thread-safe.
 */
final class LostNodeGuard implements ControllerLink.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostNodeGuard.class);
    private static final long LOG_INTERVAL_MILLIS = 30_000;

    /** Prevents a restart, at which the replicas would learn of the forced memberships and delete themselves. */
    private static final String MARKER_PATH = "declared-lost";

    private final NodeContext context;
    private @Nullable HeartbeatResponse lastResponse;
    private @Nullable ReceivedNotice pendingNotice;
    private @Nullable CompetingCluster pendingReport;
    private long nextLogMillis = Long.MIN_VALUE;

    /** @param localRecoveryMillis the sender's last recovery by this node's clock */
    private record ReceivedNotice(LostNodeNotice notice, long localRecoveryMillis) {}

    LostNodeGuard(NodeContext context) {
        this.context = context;
    }

    /** Call it before any replica is opened. */
    void start() {
        context.environment()
                .getDisk()
                .readRecord(MARKER_PATH)
                .ifPresent(conflict -> haltNode(new String(conflict, StandardCharsets.UTF_8)));
        context.controllerLink().addParticipant(this);
        context.environment().getTransport().registerHandler(ControlMethods.NOTIFY_LOST_NODE, notice -> {
            handleLostNodeNotice(notice);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    }

    @Override
    public synchronized void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        if (pendingReport != null) {
            heartbeat.setCompetingCluster(pendingReport);
            pendingReport = null;
        }
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        // A deposed leader can answer after its successor.
        if (lastResponse == null || response.getLastRecoveryMillis() >= lastResponse.getLastRecoveryMillis()) {
            lastResponse = response;
        }
        checkPendingNotice();
    }

    @Override
    public synchronized void handleLostNodeNotice(LostNodeNotice notice) {
        long senderOffsetMillis =
                notice.getSentMillis() - context.environment().getClock().getWallClockMillis();
        pendingNotice = new ReceivedNotice(notice, notice.getLastRecoveryMillis() - senderOffsetMillis);
        checkPendingNotice();
    }

    private void checkPendingNotice() {
        ReceivedNotice received = pendingNotice;
        if (received == null || lastResponse == null) {
            return;
        }
        pendingNotice = null;
        LostNodeNotice notice = received.notice();
        long ownRecoveryMillis = lastResponse.getLastRecoveryMillis();
        boolean laterBySenderClock = notice.getLastRecoveryMillis() > ownRecoveryMillis;
        boolean laterByLocalClock = received.localRecoveryMillis() > ownRecoveryMillis;
        // An undeclared node also gets delayed notices of its own controller. Equal times are those of the same
        // recovery.
        if (laterBySenderClock
                || (laterByLocalClock
                        && !notice.getRecipientUndeclared()
                        && notice.getLastRecoveryMillis() != ownRecoveryMillis)) {
            pendingReport = CompetingCluster.newBuilder()
                    .setLeaderAddress(notice.getLeaderAddress())
                    .setOwnRecoveryMillis(ownRecoveryMillis)
                    .build();
        }
        if (notice.getRecipientUndeclared()) {
            return;
        }
        if (laterBySenderClock
                && laterByLocalClock
                && isEveryQuorumCovered(notice.getDeclaredLostAddressesList())
                && writeMarker(notice)) {
            haltNode(describeConflict(notice));
            return;
        }
        long nowMillis = context.environment().getClock().getMonotonicMillis();
        if (nowMillis >= nextLogMillis
                && !lastResponse.getControllerAddressesList().contains(notice.getLeaderAddress())) {
            nextLogMillis = nowMillis + LOG_INTERVAL_MILLIS;
            LOGGER.error("two clusters are running: {}", describeConflict(notice));
        }
    }

    /**
     * Returns true if every acknowledged write is on one of {@code lostAddresses}, which keep their data. The other nodes join the
     * sender's cluster once their controller has halted, and then delete their replicas.
     */
    private boolean isEveryQuorumCovered(List<String> lostAddresses) {
        return context.router().listRoutes().stream()
                .map(route -> route.getClient().getMemberAddresses())
                .allMatch(members ->
                        members.stream().filter(lostAddresses::contains).count() >= Math.max(1, members.size() - 1));
    }

    private String describeConflict(LostNodeNotice notice) {
        return "node " + context.controllerLink().getNode().getName()
                + " was declared lost by `worthwise recover` in the cluster of "
                + notice.getLeaderAddress() + ", which was last recovered at "
                + Instant.ofEpochMilli(notice.getLastRecoveryMillis());
    }

    private boolean writeMarker(LostNodeNotice notice) {
        try {
            context.environment()
                    .getDisk()
                    .writeRecord(MARKER_PATH, describeConflict(notice).getBytes(StandardCharsets.UTF_8));
            return true;
        } catch (DiskException e) {
            LOGGER.warn("cannot write {}: {}", MARKER_PATH, e.getMessage());
            return false;
        }
    }

    private void haltNode(String conflict) {
        context.environment()
                .halt(
                        conflict + ". It can have writes that are missing there. To serve or export those, stop every"
                                + " node without the file " + MARKER_PATH
                                + " in its data directory, including stores and"
                                + " gateways. Delete that file on the others, start them, and declare the stopped log"
                                + " nodes lost there. Then start the stopped nodes with empty data directories."
                                + " To discard those writes and join that cluster, start with an empty data directory",
                        null);
    }
}
