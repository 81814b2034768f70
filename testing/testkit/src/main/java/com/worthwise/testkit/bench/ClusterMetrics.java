package com.worthwise.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.http.NettyHttpClient;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.testkit.fault.ClusterAccess;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads resource usage from {@code /metrics} of every node and fake embedder. A process that restarts between two
 * reads loses only what it used after the first, so call it every few seconds. Thread-safe.
 */
final class ClusterMetrics implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    /** A run cannot begin without the list of nodes, for which a large cold cluster can take seconds. */
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofMinutes(1);

    private static final int ROLE_COUNT = ClusterSpec.parseRoles("all").size();
    private static final String ALL_ROLES = "all";
    private static final Pattern SOURCE_LABELS = Pattern.compile("activity=\"(.*?)\",source=\"(.*?)\"");
    private static final Pattern PEER_LABEL = Pattern.compile("peer=\"(.*?)\"");
    private static final String CPU_SECONDS = "process_cpu_seconds_total";
    private static final String RESIDENT_BYTES = "process_resident_memory_bytes";
    private static final String DISK_BYTES = "worthwise_disk_used_bytes";
    private static final String EMBEDDED_CHUNKS = "worthwise_embedder_inputs_total{pool=\"documents\"}";

    private final ClusterAccess access;
    private final GatewayBalancer gateways;
    private final NetworkThreads threads;
    private final Map<String, ProcessMetrics> nodesByAddress = new TreeMap<>();
    private final List<ProcessMetrics> embedders = new ArrayList<>();

    ClusterMetrics(ClusterAccess access, GatewayBalancer gateways, NetworkThreads threads) {
        this.access = access;
        this.gateways = gateways;
        this.threads = threads;
        access.embedderUrls().forEach(url -> embedders.add(new ProcessMetrics(URI.create(url), "embedder", "")));
    }

    synchronized ResourceUsage readUsage() {
        discoverNodes();
        List<ProcessMetrics> nodes = List.copyOf(nodesByAddress.values());
        Stream.concat(nodes.stream(), embedders.stream())
                .map(ProcessMetrics::refreshValues)
                .toList()
                .forEach(CompletableFuture::join);
        if (nodes.stream().noneMatch(node -> node.counters.hasSample())) {
            throw new BenchmarkException("no node of " + access + " serves " + CPU_SECONDS + " at /metrics; addresses="
                    + nodesByAddress.keySet());
        }
        return new ResourceUsage(
                nodes.stream()
                        .collect(Collectors.toMap(
                                node -> node.roles, node -> node.counters.getTotal(CPU_SECONDS), Double::sum)),
                embedders.stream().noneMatch(embedder -> embedder.counters.hasSample())
                        ? null
                        : embedders.stream()
                                .mapToDouble(embedder -> embedder.counters.getTotal(CPU_SECONDS))
                                .sum(),
                nodes.stream()
                        .mapToLong(node -> (long) node.counters.getTotal(EMBEDDED_CHUNKS))
                        .sum(),
                nodes.stream().mapToLong(node -> node.residentBytes).sum(),
                nodes.stream().mapToLong(node -> node.diskBytes).sum(),
                (int) nodes.stream().filter(node -> !node.isReachable).count(),
                sumIoCounts(nodes),
                new ResourceUsage.Topology(
                        (int) nodes.stream().filter(node -> node.isReachable).count(),
                        (int) nodes.stream()
                                .map(node -> node.failureDomain)
                                .distinct()
                                .count(),
                        getScheme().equals("https")));
    }

    synchronized ResourceUsage readBaselineUsage() {
        long nowNanos = System.nanoTime();
        ResourceUsage usage = readUsage();
        Stream.concat(nodesByAddress.values().stream(), embedders.stream())
                .filter(process -> !process.isReachable)
                .forEach(process -> {
                    process.counters.startPeriod(nowNanos);
                    process.ioCounters.startPeriod(nowNanos);
                });
        return usage;
    }

    private String getScheme() {
        return URI.create(access.gatewayUrls().getFirst()).getScheme();
    }

    /** Nodes on one machine that report the reads of the same device or cgroup count them once. */
    private static Map<String, Double> sumIoCounts(List<ProcessMetrics> nodes) {
        Map<String, Double> counts = new TreeMap<>();
        Set<String> readSources = new HashSet<>();
        for (ProcessMetrics node : nodes) {
            node.ioCounters.getTotals().forEach((figureName, value) -> {
                if (!figureName.equals(IoCounter.DISK_READS.figureName) || readSources.add(node.readSource)) {
                    counts.merge(figureName, value, Double::sum);
                }
            });
        }
        return counts;
    }

    @Override
    public synchronized void close() {
        Stream.concat(nodesByAddress.values().stream(), embedders.stream()).forEach(process -> process.client.close());
    }

    /** If the cluster's status is unavailable, the nodes that are already known are still read. */
    private void discoverNodes() {
        Duration timeout = nodesByAddress.isEmpty() ? DISCOVERY_TIMEOUT : TIMEOUT;
        HttpResponse response = gateways.sendRequest("GET", "/v1/admin/cluster", new byte[0], timeout)
                .exceptionally(failure -> HttpResponse.ofText(503, failure.toString()))
                .join();
        if (response.status() != 200 && nodesByAddress.isEmpty()) {
            throw new BenchmarkException("GET /v1/admin/cluster failed with status " + response.status() + ": "
                    + new String(response.body(), StandardCharsets.UTF_8));
        }

        for (JsonNode node : ClusterDriver.readJson(response).path("nodes")) {
            String roles =
                    node.path("roles").valueStream().map(JsonNode::asText).collect(Collectors.joining("+"));
            nodesByAddress.computeIfAbsent(
                    node.path("address").asText(),
                    address -> new ProcessMetrics(
                            URI.create(access.nodeUrlsByName()
                                    .getOrDefault(node.path("name").asText(), getScheme() + "://" + address)),
                            node.path("roles").size() == ROLE_COUNT ? ALL_ROLES : roles,
                            node.path("failure_domain").asText()));
        }
    }

    private final class ProcessMetrics {
        private final URI origin;
        private final String roles;
        private final HttpClient client;
        private final String failureDomain;
        private final ProcessCounters counters = new ProcessCounters();
        private final ProcessCounters ioCounters = new ProcessCounters();
        private String readSource = "";
        private long residentBytes;
        private long diskBytes;
        private double erasurePassCount;
        private double erasedBytes;
        private boolean isReachable;

        ProcessMetrics(URI origin, String roles, String failureDomain) {
            this.failureDomain = failureDomain;
            this.origin = origin;
            this.roles = roles;
            this.client = new NettyHttpClient(origin, threads, 4, access.caFile());
        }

        CompletableFuture<?> refreshValues() {
            return client.sendRequest(
                            new HttpRequest("GET", "/metrics", new DefaultHttpHeaders(), new byte[0]), TIMEOUT)
                    .exceptionally(_ -> HttpResponse.ofText(503, ""))
                    .thenAccept(response -> {
                        isReachable = response.status() == 200;
                        if (isReachable) {
                            parseValues(new String(response.body(), StandardCharsets.UTF_8));
                        }
                    });
        }

        private void parseValues(String text) {
            Map<String, Double> values = new HashMap<>(Map.of(CPU_SECONDS, requireValue(text, CPU_SECONDS)));
            if (!embedders.contains(this)) {
                residentBytes = (long) requireValue(text, RESIDENT_BYTES);
                diskBytes = (long) requireValue(text, DISK_BYTES);
                parseIoCounters(text);
                if (roles.equals(ALL_ROLES) || roles.contains("vector")) {
                    values.put(EMBEDDED_CHUNKS, requireValue(text, EMBEDDED_CHUNKS));
                }
            }
            counters.addSample(values, System.nanoTime());
        }

        private void parseIoCounters(String text) {
            Map<String, Double> sums = new TreeMap<>();
            for (IoCounter counter : IoCounter.values()) {
                for (String line : text.lines()
                        .filter(line -> line.startsWith(counter.metricName))
                        .toList()) {
                    int valueIndex = line.lastIndexOf(' ');
                    Matcher labels = SOURCE_LABELS.matcher(line);
                    sums.merge(
                            counter.figureName + (labels.find() ? "." + labels.group(2) + "." + labels.group(1) : ""),
                            convertValue(counter, line, Double.parseDouble(line.substring(valueIndex)))
                                    / counter.figureDivisor,
                            Double::sum);
                    if (counter == IoCounter.DISK_READS) {
                        readSource = origin.getHost() + line.substring(0, valueIndex);
                    }
                }
            }
            ioCounters.addSample(sums, System.nanoTime());
        }

        private double convertValue(IoCounter counter, String line, double value) {
            return switch (counter) {
                case ZONE_BYTES -> {
                    Matcher label = PEER_LABEL.matcher(line);
                    ProcessMetrics peer = label.find() ? nodesByAddress.get(label.group(1)) : null;
                    yield peer != null && !peer.failureDomain.equals(failureDomain) ? value : 0;
                }
                case ERASED_BYTES -> {
                    erasedBytes += (value >= erasurePassCount ? value - erasurePassCount : value) * diskBytes;
                    erasurePassCount = value;
                    yield erasedBytes;
                }
                default -> value;
            };
        }

        private double requireValue(String text, String name) {
            OptionalDouble value = text.lines()
                    .filter(line -> line.startsWith(name + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                    .findFirst();
            return value.orElseThrow(() -> new BenchmarkException(origin + "/metrics lacks " + name));
        }
    }
}
