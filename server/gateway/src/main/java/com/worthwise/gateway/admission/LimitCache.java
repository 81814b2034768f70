package com.worthwise.gateway.admission;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceLimitsList;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.tenant.LimitTable;
import com.worthwise.runtime.disk.DiskException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's copy of the controller's limits. It is also on the disk, for a start while the controller is down. Thread-safe.
 *
 * <p>A change is sent to every gateway. One that has missed it sees another digest in its next heartbeat, and fetches all limits.
 */
final class LimitCache implements ControllerLink.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(LimitCache.class);
    private static final String PATH = "workspace-limits";
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext context;
    private volatile LimitTable table = new LimitTable();
    private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    private long savedDigest;
    private long changeCount;
    private boolean updating;

    LimitCache(NodeContext context) {
        this.context = context;
    }

    /** Blocks on the disk. */
    void start() {
        try {
            byte[] record = context.environment().getDisk().readRecord(PATH).orElse(new byte[0]);
            table = createTable(WorkspaceLimitsList.parseFrom(record));
        } catch (DiskException | InvalidProtocolBufferException e) {
            LOGGER.warn(
                    "waiting for the controller, because the saved workspace limits are unreadable: {}",
                    e.getMessage());
        }
        synchronized (this) {
            savedDigest = table.getDigest();
        }
        context.environment().getTransport().registerHandler(TenantMethods.CACHE_LIMITS, this::cacheLimits);
        context.controllerLink().addParticipant(this);
    }

    WorkspaceLimits getLimits(String workspaceId) {
        return table.getLimits(workspaceId);
    }

    /** Completes once the limits have been the controller's, or the saved ones must serve because it does not answer. */
    CompletableFuture<Boolean> getLoaded() {
        return loaded;
    }

    @Override
    public void handleHeartbeatFailure() {
        loaded.complete(true);
    }

    @Override
    public synchronized void handleHeartbeatResponse(HeartbeatResponse response) {
        if (response.getLimitsDigest() == table.getDigest()) {
            loaded.complete(true);
        }
        if (updating) {
            return;
        }
        if (response.getLimitsDigest() != table.getDigest()) {
            updating = true;
            long startChangeCount = changeCount;
            context.controllerLink()
                    .getController()
                    .callLeader(TenantMethods.LIST_LIMITS, Empty.getDefaultInstance(), FETCH_TIMEOUT, FETCH_TIMEOUT)
                    .thenApplyAsync(
                            LimitCache::createTable, context.environment().getWorkerExecutor())
                    .whenComplete((fetched, _) -> finishFetch(fetched, startChangeCount));
        } else if (savedDigest != table.getDigest()) {
            updating = true;
            savedDigest = table.getDigest();
            context.environment().getBackgroundExecutor().execute(this::saveTable);
        }
    }

    private synchronized CompletableFuture<Empty> cacheLimits(WorkspaceLimits limits) {
        changeCount++;
        table.putLimits(limits);
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }

    /** A table that was fetched before the latest change could undo that change. */
    private synchronized void finishFetch(@Nullable LimitTable fetched, long startChangeCount) {
        updating = false;
        if (fetched != null && changeCount == startChangeCount) {
            table = fetched;
            loaded.complete(true);
        }
    }

    private void saveTable() {
        try {
            context.environment().getDisk().writeRecord(PATH, table.listLimits().toByteArray());
        } catch (DiskException e) {
            LOGGER.warn("cannot save the workspace limits: {}", e.getMessage());
        }
        synchronized (this) {
            updating = false;
        }
    }

    private static LimitTable createTable(WorkspaceLimitsList list) {
        LimitTable created = new LimitTable();
        list.getLimitsList().forEach(created::putLimits);
        return created;
    }
}
