package com.worthwise.routing.node;

import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.VersionStatus;
import com.worthwise.routing.ControllerLink;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.format.ClusterVersion;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the node's release and cluster version to the controller, and follows the version that it answers with. */
final class VersionReporter implements ControllerLink.Participant {
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionReporter.class);
    private static final String RELEASE =
            Objects.requireNonNullElse(VersionReporter.class.getPackage().getImplementationVersion(), "unpackaged");

    private final ClusterVersion version;
    private boolean failureLogged;

    VersionReporter(ClusterVersion version) {
        this.version = version;
    }

    @Override
    public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
        ClusterVersion.State state = version.getState();
        heartbeat
                .getVersionsBuilder()
                .setActiveVersion(state.active())
                .setRequiredVersion(state.required())
                .setNewestVersion(state.newest())
                .setRelease(RELEASE);
    }

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        VersionStatus versions = response.getVersions();
        try {
            version.raiseVersions(versions.getActiveVersion(), versions.getRequiredVersion());
            failureLogged = false;
        } catch (DiskException | IllegalArgumentException e) {
            if (!failureLogged) {
                LOGGER.error("cannot raise the cluster version: {}", e.getMessage());
            }
            failureLogged = true;
        }
    }
}
