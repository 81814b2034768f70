package com.worthwise.testkit.bench;

import java.util.ArrayList;
import java.util.List;

/**
 * The effect of one fault on the requests that were scheduled from shortly before it until shortly before the next one. That of a
 * zone leaves out the requests to the zone's own gateways.
 *
 * @param startSeconds counted from the end of the warm-up
 * @param recoverySeconds from the node's resumption or restart until it served
 * @param complete whether the node served again before the run ended
 * @param failedSearchCount includes partial responses
 */
public record FaultReport(
        NodeFault fault,
        String nodeName,
        double startSeconds,
        double recoverySeconds,
        boolean complete,
        double degradedSearchSeconds,
        double degradedWriteSeconds,
        long failedSearchCount,
        long failedWriteCount) {
    /** A fault also affects the requests in flight, which were scheduled up to this long before it. */
    static final long LEAD_MILLIS = 500;

    static List<FaultReport> fromMeasurements(RunMeasurements run) {
        List<FaultReport> reports = new ArrayList<>();
        int endWindow = run.getWindows(Series.SEARCHES).length;
        for (InjectedFault injected : run.faults().reversed()) {
            long offsetMillis = injected.startMillis() - LEAD_MILLIS - run.startEpochMillis();
            int startWindow = Math.clamp(offsetMillis / Series.WINDOW_MILLIS, 0, endWindow);
            reports.addFirst(fromWindows(run, injected, startWindow, endWindow));
            endWindow = startWindow;
        }
        return reports;
    }

    /** Returns the targets of the node's role. A gateway has none, because its clients decide how to fail over. */
    List<Rule> evaluateRules() {
        if (fault.role().equals("gateway")) {
            return List.of();
        }
        boolean hasLogNode = fault.role().equals("log") || fault.affectsZone();
        return List.of(
                createRule("search_seconds", degradedSearchSeconds, hasLogNode ? 1 : 0),
                createRule("write_seconds", degradedWriteSeconds, hasLogNode ? 2 : 0),
                createRule("failed_searches", (double) failedSearchCount, 0));
    }

    private Rule createRule(String name, double value, double limit) {
        return Rule.requireAtMost(fault.formatName() + "." + name, complete ? value : Double.NaN, limit, 0);
    }

    private static FaultReport fromWindows(
            RunMeasurements run, InjectedFault injected, int startWindow, int endWindow) {
        ExternalFaultReport effect = new ExternalFaultReport.Period(
                        run, startWindow, endWindow, injected.fault().affectsZone())
                .createReport(injected.nodeName(), injected.startMillis() - run.startEpochMillis());
        return new FaultReport(
                injected.fault(),
                injected.nodeName(),
                effect.startSeconds(),
                (injected.readyMillis() - injected.endMillis()) / 1e3,
                injected.readyMillis() <= run.startEpochMillis() + run.plan().durationMillis(),
                effect.degradedSearchSeconds(),
                effect.degradedWriteSeconds(),
                effect.failedSearchCount(),
                effect.failedWriteCount());
    }
}
