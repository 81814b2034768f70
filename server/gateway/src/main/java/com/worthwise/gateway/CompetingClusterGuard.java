package com.worthwise.gateway;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.routing.ControllerLink;

/** Refuses requests while the controller knows of a recovered cluster that can have replaced this one. Thread-safe. */
final class CompetingClusterGuard implements ControllerLink.Participant {
    private volatile String competingLeaderAddress = "";

    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        competingLeaderAddress = response.getCompetingLeaderAddress();
    }

    void requireNoCompetingCluster() {
        String address = competingLeaderAddress;
        if (!address.isEmpty()) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "two clusters are running after `worthwise recover`: that of this gateway, and that of the controller at "
                            + address
                            + ". Stop the log nodes of one of them, as \"Recovery\" in docs/cli.md describes");
        }
    }
}
