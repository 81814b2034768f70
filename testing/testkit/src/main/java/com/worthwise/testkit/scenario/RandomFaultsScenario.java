package com.worthwise.testkit.scenario;

import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Every fault that the cluster supports, on every role, under the reference mix. Scale 1 is 25,000 writes a second. */
final class RandomFaultsScenario implements Scenario {
    private static final double PEAK_WRITES_PER_SECOND = 25_000;
    private static final double MAX_WRITES_PER_LOAD = 1500;
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(15);

    @Override
    public double getDefaultScale() {
        return 0.02;
    }

    /** Spare nodes and a short repair delay make replicas move during the longer faults. */
    @Override
    public String getDefaultNodes() {
        return "log=4,text+metadata=3,vector=3,gateway=2";
    }

    @Override
    public Map<String, String> getSettings(double scale) {
        return Map.of("repair.delay", "8s");
    }

    @Override
    public boolean needsNetworkFaults() {
        return true;
    }

    @Override
    public void runScenario(ScenarioRun run) {
        double writeRate = run.getWriteRate(PEAK_WRITES_PER_SECOND * run.scale);
        int loadCount = (int) Math.ceil(writeRate / MAX_WRITES_PER_LOAD);
        List<String> workspaceIds = new ArrayList<>();
        List<CheckedLoad> loads = new ArrayList<>();
        for (int index = 0; index < loadCount; index++) {
            List<String> ids = run.createWorkspaceIds("team" + index + "-", 40);
            workspaceIds.addAll(ids);
            loads.add(run.createLoad(ids, ScenarioRun.createReferenceShape(writeRate / loadCount, 0.0005), 500));
        }
        loads.forEach(CheckedLoad::startTraffic);
        List<FaultKind> kinds = Arrays.stream(FaultKind.values())
                .filter(run.cluster::supportsFault)
                .toList();
        RandomFaults faults = new RandomFaults(
                run.cluster, run.random.split(), kinds, workspaceIds, MAX_FAULT_DURATION, run::logProgress);
        faults.injectFaults(run.options.duration);
        run.recordFigure("fault_counts", faults.getFaultCounts());
    }
}
