package com.worthwise.system.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates {@code deploy/alerts.yml} with the promtool that {@code WORTHWISE_PROMTOOL} names. */
final class AlertRules {
    static final String PROMTOOL_VARIABLE = "WORTHWISE_PROMTOOL";

    private static final Path RULES_FILE = Path.of("../../deploy/alerts.yml").toAbsolutePath();
    private static final Pattern SAMPLE = Pattern.compile("(worthwise_\\w+)(?:\\{(.*)})? (-?\\d\\S*)");
    private static final Pattern ALERT_NAME = Pattern.compile("alertname=\"(\\w+)\"");

    private AlertRules() {}

    /**
     * Returns the alerts that fire after the scraped values have stayed the same for {@code minutes}.
     *
     * @param scrapesByInstance the body of each node's {@code /metrics}, or an empty string for a node that is down
     */
    static List<String> listFiringAlerts(Map<String, String> scrapesByInstance, int minutes, Path directory)
            throws IOException, InterruptedException {
        List<Map<String, String>> series = new ArrayList<>();
        scrapesByInstance.forEach((instance, scrape) -> {
            String labels = "job=\"worthwise\",instance=\"" + instance + "\"";
            series.add(createSeries("up{" + labels + "}", scrape.isEmpty() ? 0 : 1, minutes));
            scrape.lines()
                    .map(SAMPLE::matcher)
                    .filter(Matcher::matches)
                    .forEach(sample -> series.add(createSeries(
                            sample.group(1) + "{" + labels + (sample.group(2) == null ? "" : "," + sample.group(2))
                                    + "}",
                            Double.parseDouble(sample.group(3)),
                            minutes)));
        });
        // The test expects no alert, so promtool prints those that fire. JSON is valid YAML.
        Map<String, ?> query =
                Map.of("expr", "count by (alertname) (ALERTS{alertstate=\"firing\"})", "eval_time", minutes + "m");
        Path file = directory.resolve("alerts-test.yml");
        new ObjectMapper()
                .writeValue(
                        file.toFile(),
                        Map.of(
                                "rule_files",
                                List.of(RULES_FILE.toString()),
                                "tests",
                                List.of(Map.of(
                                        "interval",
                                        "1m",
                                        "input_series",
                                        series,
                                        "promql_expr_test",
                                        List.of(query)))));
        Process process = new ProcessBuilder(System.getenv(PROMTOOL_VARIABLE), "test", "rules", file.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        List<String> names = ALERT_NAME
                .matcher(output)
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(process.waitFor()).as(output).isEqualTo(names.isEmpty() ? 0 : 1);
        Files.delete(file);
        return names;
    }

    private static Map<String, String> createSeries(String name, double value, int minutes) {
        return Map.of("series", name, "values", BigDecimal.valueOf(value).toPlainString() + "+0x" + minutes);
    }
}
