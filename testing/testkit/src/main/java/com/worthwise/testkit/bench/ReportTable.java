package com.worthwise.testkit.bench;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints a report as text, under the names that its JSON uses. */
final class ReportTable {
    private static final int MAX_INTERVAL_LINES = 10;

    private final PrintWriter output;

    ReportTable(PrintWriter output) {
        this.output = output;
    }

    void printReport(BenchmarkReport report) {
        output.printf(
                "%n%s workload, seed %d, %d dimensions%n",
                report.referenceWorkload() ? "Reference" : report.productionProfile() ? "Production" : "Modified",
                report.setup().corpus().seed(),
                report.setup().dimensions());
        if (report.worker().count() > 1) {
            output.printf(
                    "Worker %d of %d; bench --merge gives the whole result%n",
                    report.worker().index(), report.worker().count());
        }
        printFigures("Bulk load", report.load());
        report.runs().forEach(this::printRun);
        output.flush();
    }

    private void printRun(RunReport run) {
        printFigures(
                "Run at %s edits/s and %s searches/s"
                        .formatted(
                                formatNumber(run.plan().editsPerSecond()),
                                formatNumber(run.plan().searchesPerSecond())),
                run.figures());
        printHeading("Latency in ms", "count", "p50", "p99", "p99.9", "max");
        run.latencies()
                .forEach((name, latency) -> printRow(
                        "  " + name,
                        formatNumber(latency.count()),
                        formatNumber(latency.p50Millis()),
                        formatNumber(latency.p99Millis()),
                        formatNumber(latency.p999Millis()),
                        formatNumber(latency.maxMillis())));
        printHeading("Rules", "value", "must", "goal", "");
        for (Rule rule : run.rules()) {
            printRow(
                    "  " + rule.name(),
                    formatNumber(rule.value()),
                    rule.comparison() + " " + formatNumber(rule.limit()),
                    formatNumber(rule.goal()),
                    rule.passed() ? "ok" : "FAILED");
        }
        printFigures("Errors", run.errors());
        printFigures("Violations", run.violations());
        run.violationExamples().forEach(example -> output.println("  " + example));
        printIntervals("Degraded searches", run.degradedSearches());
        printIntervals("Degraded writes", run.degradedWrites());
        printFaults(run.faults());
        printExternalFaults(run.externalFaults());
        output.println();
        output.println(run.passing() ? "PASSING" : "NOT PASSING: " + String.join(", ", run.listFailedRules()));
    }

    private void printFaults(List<FaultReport> faults) {
        if (faults.isEmpty()) {
            return;
        }
        printHeading("Faults", "degraded s of", "degraded s of", "failed", "failed", "recovery");
        printRow("", "searches", "writes", "searches", "writes", "seconds");
        for (FaultReport report : faults) {
            printRow(
                    "  %s %s at %.1f s"
                            .formatted(
                                    RunRecorder.formatName(report.fault().action()),
                                    report.nodeName(),
                                    report.startSeconds()),
                    formatNumber(report.degradedSearchSeconds()),
                    formatNumber(report.degradedWriteSeconds()),
                    formatNumber(report.failedSearchCount()),
                    formatNumber(report.failedWriteCount()),
                    formatNumber(report.recoverySeconds()));
        }
    }

    private void printExternalFaults(List<ExternalFaultReport> faults) {
        if (faults.isEmpty()) {
            return;
        }
        printHeading(
                "External faults",
                "degraded s of",
                "degraded s of",
                "degraded % of",
                "failed",
                "failed",
                "own gateway's",
                "of those,");
        printRow("", "searches", "writes", "searches", "searches", "writes", "requests", "degraded");
        for (ExternalFaultReport report : faults) {
            printRow(
                    "  %s at %.1f s".formatted(report.name(), report.startSeconds()),
                    formatNumber(report.degradedSearchSeconds()),
                    formatNumber(report.degradedWriteSeconds()),
                    formatNumber(report.degradedSearchPercent()),
                    formatNumber(report.failedSearchCount()),
                    formatNumber(report.failedWriteCount()),
                    formatNumber(report.ownGatewayRequestCount()),
                    formatNumber(report.ownGatewayDegradedCount()));
        }
    }

    private void printIntervals(String title, List<DegradedInterval> intervals) {
        if (intervals.isEmpty()) {
            return;
        }
        printHeading(title, "seconds", "requests", "degraded");
        intervals.stream()
                .limit(MAX_INTERVAL_LINES)
                .forEach(interval -> printRow(
                        "  from " + interval.startMillis() / 1e3 + " s",
                        formatNumber(interval.durationMillis() / 1e3),
                        formatNumber(interval.requestCount()),
                        formatNumber(interval.degradedCount())));
        if (intervals.size() > MAX_INTERVAL_LINES) {
            output.printf("  and %d more intervals, which --json lists%n", intervals.size() - MAX_INTERVAL_LINES);
        }
    }

    private void printFigures(String title, Map<String, ? extends @Nullable Number> figures) {
        if (!figures.isEmpty()) {
            printHeading(title);
            figures.forEach((name, value) -> printRow("  " + name, formatNumber(value)));
        }
    }

    private void printHeading(String title, String... columns) {
        output.println();
        printRow(title, columns);
    }

    private void printRow(String label, String... cells) {
        StringBuilder row = new StringBuilder("%-34s".formatted(label));
        for (String cell : cells) {
            row.append(" %13s".formatted(cell));
        }
        output.println(row.toString().stripTrailing());
    }

    private static String formatNumber(@Nullable Number number) {
        if (number == null) {
            return "not measured";
        }
        double value = number.doubleValue();
        return Math.abs(value) >= 100
                ? String.format(Locale.ROOT, "%,.0f", value)
                : BigDecimal.valueOf(value)
                        .round(new MathContext(3))
                        .stripTrailingZeros()
                        .toPlainString();
    }
}
