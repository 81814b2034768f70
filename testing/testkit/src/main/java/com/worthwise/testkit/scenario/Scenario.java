package com.worthwise.testkit.scenario;

import com.worthwise.launcher.ClusterSpec;
import java.util.Map;

/** One named test of a whole cluster. Scale 1 is the size for which the product is designed. */
interface Scenario {
    /** Returns a scale that fits one machine and a few minutes. */
    double getDefaultScale();

    /** Returns the nodes of the cluster that the scenario starts, in the syntax of {@code --nodes}. */
    default String getDefaultNodes() {
        return ClusterSpec.DEFAULT_NODES;
    }

    default Map<String, String> getSettings(double scale) {
        return Map.of();
    }

    default boolean needsNetworkFaults() {
        return false;
    }

    /** Runs the scenario. The caller then stops the traffic, audits the workspaces and verifies the stores. */
    void runScenario(ScenarioRun run);
}
