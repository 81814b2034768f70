package com.worthwise.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import com.worthwise.launcher.ClusterSpec;
import com.worthwise.testkit.bench.RunMeasurements.ServerUsage;
import com.worthwise.testkit.fault.FaultKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FaultReportTest {
    private static final long START_MILLIS = 1_000_000;

    private final RunPlan plan = new RunPlan(10_000, 10_000, 0, 30_000, 1);
    private RunRecorder recorder = new RunRecorder(plan);

    @Test
    void attributesEachWindowToOneFaultAndAppliesTheTargetOfItsRole() {
        IntStream.range(5, 14).forEach(window -> recorder.addToWindow(Series.DEGRADED_SEARCHES, window, 11));
        recorder.addToWindow(Series.DEGRADED_SEARCHES, 50, 10);
        recorder.addToWindow(Series.DEGRADED_SEARCHES, 149, 11);
        recorder.addToWindow(Series.PARTIAL_SEARCHES, 149, 1);
        recorder.addToWindow(Series.DEGRADED_SEARCHES, 150, 11);

        RunReport report = createReport(createFault("log", 500, 10_000), createFault("vector", 15_500, 25_000));
        assertThat(report.faults())
                .extracting(FaultReport::degradedSearchSeconds, FaultReport::failedSearchCount)
                .containsExactly(tuple(1.0, 1L), tuple(0.1, 0L));
        assertThat(report.listFailedRules()).containsExactly("kill_log.failed_searches", "kill_vector.search_seconds");
    }

    @Test
    void reportsTheRequestsOfTheFaultedGatewaySeparately() {
        ExternalFaults faults = new ExternalFaults(List.of("http://a"), Map.of("pause", 1000L, "destroy", 20_000L));
        recorder = new RunRecorder(new RunPlan(10_000, 10_000, 0, 30_000, 1, faults, Deployment.PLAIN));
        for (int window = 100; window < 206; window++) {
            recorder.addToWindow(Series.DEGRADED_SEARCHES, window, window < 190 ? 109 : 110);
            recorder.addToWindow(Series.OWN_GATEWAY_SEARCHES, window, 100);
            recorder.addToWindow(Series.OWN_GATEWAY_DEGRADED_SEARCHES, window, 100);
        }

        RunReport report = createReport();

        assertThat(report.externalFaults())
                .extracting(
                        ExternalFaultReport::name,
                        ExternalFaultReport::degradedSearchSeconds,
                        ExternalFaultReport::ownGatewayDegradedCount)
                .containsExactly(tuple("pause", 0.5, 9500L), tuple("destroy", 1.1, 1100L));
        assertThat(report.listFailedRules()).containsExactly("destroy.search_seconds");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> faults.requireWithin(20_000))
                .withMessageContaining("destroy=20000ms");
    }

    @Test
    void failsIfTheNodeRecoversOnlyAfterTheRun() {
        assertThat(createReport(createFault("text", 500, 29_000)).passing()).isTrue();
        assertThat(createReport(createFault("text", 500, 31_000)).passing()).isFalse();
    }

    @Test
    void expandsAllAndRefusesInvalidOptions() {
        List<List<String>> nodeRoles =
                ClusterSpec.parseNodes("log+gateway=3,text+metadata+vector=2").nodeRoles();
        assertThat(NodeFault.parseFaults(List.of("all", "kill:vector"), nodeRoles))
                .extracting(NodeFault::formatName)
                .containsExactly("pause_log", "kill_log", "pause_text", "kill_text", "kill_vector");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> NodeFault.parseFaults(List.of("kill:all"), nodeRoles))
                .withMessageContaining("--faults=kill:all");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PeriodicFaults.requireDuration(plan, 3, Duration.ofSeconds(8)))
                .withMessageContaining("at least 36s");
    }

    private RunReport createReport(InjectedFault... faults) {
        IntStream.range(0, 300).forEach(window -> recorder.addToWindow(Series.SEARCHES, window, 1000));
        ResourceUsage usage = new ResourceUsage(Map.of("all", 1.0), null, 0, 1, 1, 0, Map.of());
        return RunReport.fromMeasurements(
                recorder.createMeasurements(START_MILLIS, List.of(faults), new ServerUsage(usage, 30, usage)), true);
    }

    private static InjectedFault createFault(String role, long startOffsetMillis, long readyOffsetMillis) {
        long startMillis = START_MILLIS + startOffsetMillis;
        return new InjectedFault(
                new NodeFault(FaultKind.KILL, role),
                role + "-1",
                startMillis,
                startMillis + 8000,
                START_MILLIS + readyOffsetMillis);
    }
}
