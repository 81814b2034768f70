package com.worthwise.consensus.replica;

import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.timing.RetryPolicy;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's epoch, and what it knows of its peers' epochs. The node registers for a new epoch when it starts and when
 * a partition has fenced it. Thread-safe.
 */
public final class NodeEpochs {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeEpochs.class);

    /** A registration updates them before it takes effect. */
    public final RecordedMemberships recordedMemberships = new RecordedMemberships();

    private final NodeEnvironment environment;
    private final EpochRegistry registry;
    private final RandomGenerator random;
    private boolean registering;
    private volatile long epochBeforeStart;
    private volatile RegisterNodeResponse registration = RegisterNodeResponse.getDefaultInstance();
    private volatile Map<String, Long> silentEpochsByAddress = Map.of();

    public NodeEpochs(NodeEnvironment environment, EpochRegistry registry) {
        this.environment = environment;
        this.registry = registry;
        this.random = environment.createRandom();
    }

    public boolean isRegistered() {
        return getEpoch() != 0;
    }

    /** Returns 0 until the node has registered. */
    public long getEpoch() {
        return registration.getNodeEpoch();
    }

    /** Returns the last epoch of the node's earlier processes. The node must have registered. */
    long getEpochBeforeStart() {
        return epochBeforeStart;
    }

    /** Returns an upper bound of the epochs that {@code address} had before this process started. */
    public long getPeerEpochBound(String address) {
        RegisterNodeResponse current = registration;
        return current.getNodeEpoch() == 0
                ? Long.MAX_VALUE
                : current.getPeerEpochsOrDefault(address, current.getBaseEpoch());
    }

    /** Returns the epoch of {@code address} if the controller last reported it as silent, and otherwise 0. */
    public long getEpochIfSilent(String address) {
        return silentEpochsByAddress.getOrDefault(address, 0L);
    }

    /** {@code ownEpoch} is ahead after a recovery of the controller, which would invalidate this process's seal. */
    public void observeEpochs(long ownEpoch, Map<String, Long> newSilentEpochsByAddress) {
        silentEpochsByAddress = newSilentEpochsByAddress;
        if (ownEpoch > getEpoch()) {
            registerAbove(ownEpoch - 1);
        }
    }

    /** Starts a registration, unless one is running or the node's epoch is above {@code outdatedEpoch}. */
    public void registerAbove(long outdatedEpoch) {
        RegisterNodeRequest request;
        synchronized (this) {
            if (registering || getEpoch() > outdatedEpoch) {
                return;
            }
            registering = true;
            request = RegisterNodeRequest.newBuilder()
                    .setAddress(environment.getAddress())
                    .setRegistrationId(random.nextLong())
                    .setHighestKnownEpoch(outdatedEpoch)
                    .build();
        }
        sendRequest(request, 0);
    }

    private void sendRequest(RegisterNodeRequest request, long failureCount) {
        registry.registerNode(request).whenComplete((response, failure) -> {
            if (failure == null) {
                finishRegistration(response);
            } else {
                environment
                        .getTimer()
                        .schedule(
                                RetryPolicy.BACKGROUND.getDelay(failureCount + 1),
                                () -> sendRequest(request, failureCount + 1));
            }
        });
    }

    private synchronized void finishRegistration(RegisterNodeResponse response) {
        LOGGER.info("registered: node={} nodeEpoch={}", environment.getAddress(), response.getNodeEpoch());
        if (!isRegistered()) {
            epochBeforeStart = response.getPreviousNodeEpoch();
        }
        recordedMemberships.setPartitionMemberships(response.getPartitionMembershipsList());
        registration = response;
        registering = false;
    }
}
