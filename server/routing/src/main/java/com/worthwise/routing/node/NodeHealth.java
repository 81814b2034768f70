package com.worthwise.routing.node;

import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.CpuStatus;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.LogReachability;
import com.worthwise.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether this node runs but cannot serve: its disk is blocked, or its peers cannot exchange full-size messages with it. Thread-safe. */
public final class NodeHealth implements ControllerLink.Participant {
    /** A disk with an operation of this age is blocked. */
    public static final long BLOCKED_DISK_MILLIS = 1000;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeHealth.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    /** A disk whose every operation is that slow must not seem to work between two of them. */
    private static final long RECOVERY_MILLIS = 3000;

    private static final double SATURATED_UTILIZATION = 0.9;

    private final NodeEnvironment environment;
    private final long incarnation;
    private final LogReachability reachability;
    private volatile long diskBlockedMillis;
    private volatile boolean impaired;
    private volatile boolean saturated;
    private volatile String fault = "";
    private volatile boolean awaitsRestore;
    private long diskRecoveryMillis = Long.MIN_VALUE;

    NodeHealth(NodeEnvironment environment, LogReachability reachability, long incarnation) {
        this.incarnation = incarnation;
        this.environment = environment;
        this.reachability = reachability;
    }

    /** Returns true if the node has no idle core. It can read files. */
    public static boolean isCpuSaturated(NodeEnvironment environment) {
        return Math.max(environment.getCpuUtilization(), environment.getProcessCpuUtilization())
                >= SATURATED_UTILIZATION;
    }

    public void start() {
        environment
                .getTransport()
                .registerHandler(
                        TenantMethods.GET_CPU_STATUS,
                        _ -> CompletableFuture.completedFuture(CpuStatus.newBuilder()
                                .setIncarnation(incarnation)
                                .setSaturated(saturated)
                                .build()));
        environment.getTimer().scheduleRepeatedly(CHECK_INTERVAL, this::runCheck);
    }

    /** Returns true if the node should lead no group that has a majority without it. */
    public boolean isImpaired() {
        return impaired;
    }

    /** Returns why the controller treats this node as down, or an empty string. */
    public String getFault() {
        return fault;
    }

    /** Returns true if the controller reports that no partition serves before a restore has completed. */
    public boolean awaitsRestore() {
        return awaitsRestore;
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        heartbeat.setDiskBlockedMillis(diskBlockedMillis);
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        if (fault.isEmpty() && !response.getFault().isEmpty()) {
            LOGGER.warn("the controller treats this node as down, because {}", response.getFault());
        }
        fault = response.getFault();
        awaitsRestore = response.getAwaitsRestore();
    }

    /** A verdict must not outlast the controller, since requests do not depend on that. */
    @Override
    public void handleHeartbeatFailure() {
        fault = "";
        awaitsRestore = false;
    }

    /** The age is counted in checks, so a pause of the process does not add to it. */
    private void runCheck() {
        saturated = isCpuSaturated(environment);
        long nowMillis = environment.getClock().getMonotonicMillis();
        diskBlockedMillis = environment.getDisk().getPendingOperations().checkOldestAge() * CHECK_INTERVAL.toMillis();
        if (diskBlockedMillis >= BLOCKED_DISK_MILLIS) {
            if (nowMillis >= diskRecoveryMillis) {
                LOGGER.warn("a read or fsync has been blocked for {} ms", diskBlockedMillis);
            }
            diskRecoveryMillis = nowMillis + RECOVERY_MILLIS;
        }
        impaired = nowMillis < diskRecoveryMillis || !fault.isEmpty() || reachability.isCutOff();
    }
}
