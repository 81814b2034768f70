package com.worthwise.launcher;

import com.worthwise.runtime.RuntimeSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The content of {@code launcher.json}: what is needed to start any process of the cluster again. */
record ClusterLayout(
        int basePort,
        int initialNodeCount,
        int zoneCount,
        Map<String, String> settings,
        List<String> javaOptions,
        long embedderPid,
        List<Node> nodes) {
    static final String FILE_NAME = "launcher.json";
    private static final int EMBEDDER_PORT_OFFSET = 99;

    /** A removed node keeps its entry, so that its name and address are never reused. */
    record Node(
            String name,
            List<String> roles,
            int port,
            @Nullable String advertisedAddress,
            long pid,
            boolean removed) {
        String formatListenAddress() {
            return PortRange.HOST + ":" + port;
        }

        String resolveAdvertisedAddress() {
            return Objects.requireNonNullElse(advertisedAddress, formatListenAddress());
        }

        Node withPid(long pid) {
            return new Node(name, roles, port, advertisedAddress, pid, removed);
        }

        Node withAdvertisedAddress(String address) {
            return new Node(name, roles, port, address, pid, removed);
        }

        Node markRemoved() {
            return new Node(name, roles, port, advertisedAddress, pid, true);
        }
    }

    /** Assigns names and ports. Gateways come first, so that the base port is a gateway's. */
    static ClusterLayout createLayout(ClusterSpec spec, int basePort) {
        if (basePort < 1 || basePort + PortRange.SIZE > 65536) {
            throw new IllegalArgumentException(
                    "invalid base port " + basePort + ": expected 1 to " + (65536 - PortRange.SIZE));
        }
        ClusterLayout layout = new ClusterLayout(
                basePort, spec.nodeRoles().size(), spec.zoneCount(), spec.settings(), spec.javaOptions(), 0, List.of());
        for (List<String> roles : spec.nodeRoles().stream()
                .sorted(Comparator.comparing(roles -> !roles.contains("gateway")))
                .toList()) {
            layout = layout.addNode(roles);
        }
        return layout;
    }

    ClusterLayout addNode(List<String> roles) {
        int port = IntStream.range(basePort, basePort + PortRange.SIZE - 1)
                .filter(candidate -> candidate != computeEmbedderPort())
                .skip(nodes.size())
                .findFirst()
                .orElseThrow(
                        () -> new LaunchException("a local cluster has ports for at most " + nodes.size() + " nodes"));
        String prefix = roles.equals(ClusterSpec.ALL_ROLES) ? "node" : String.join("-", roles);
        long number =
                1 + nodes.stream().filter(node -> node.roles.equals(roles)).count();
        List<Node> extended = new ArrayList<>(nodes);
        extended.add(new Node(prefix + "-" + number, roles, port, null, 0, false));
        return new ClusterLayout(basePort, initialNodeCount, zoneCount, settings, javaOptions, embedderPid, extended);
    }

    ClusterLayout updateNode(String name, UnaryOperator<Node> update) {
        List<Node> updated = new ArrayList<>(nodes);
        Node node = findNode(name);
        updated.set(nodes.indexOf(node), update.apply(node));
        return new ClusterLayout(basePort, initialNodeCount, zoneCount, settings, javaOptions, embedderPid, updated);
    }

    ClusterLayout withEmbedderPid(long pid) {
        return new ClusterLayout(basePort, initialNodeCount, zoneCount, settings, javaOptions, pid, nodes);
    }

    ClusterLayout withSettings(Map<String, String> overrides) {
        Map<String, String> merged = new TreeMap<>(settings);
        merged.putAll(overrides);
        return new ClusterLayout(basePort, initialNodeCount, zoneCount, merged, javaOptions, embedderPid, nodes);
    }

    List<Node> listActiveNodes() {
        return nodes.stream().filter(node -> !node.removed).toList();
    }

    /** Returns the names of the embedder and of the active nodes. */
    List<String> listProcessNames() {
        List<String> names = new ArrayList<>(List.of(LocalCluster.EMBEDDER_NAME));
        listActiveNodes().forEach(node -> names.add(node.name));
        return names;
    }

    Node findNode(String name) {
        return listActiveNodes().stream()
                .filter(node -> node.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new LaunchException(
                        "unknown node \"" + name + "\": expected one of " + String.join(", ", listProcessNames())));
    }

    long findPid(String name) {
        return name.equals(LocalCluster.EMBEDDER_NAME) ? embedderPid : findNode(name).pid;
    }

    int findPort(String name) {
        return name.equals(LocalCluster.EMBEDDER_NAME) ? computeEmbedderPort() : findNode(name).port;
    }

    /** Returns the first three initial log nodes. They never change, because they define the first controller group. */
    List<String> listSeedAddresses() {
        return nodes.stream()
                .limit(initialNodeCount)
                .filter(node -> node.roles.contains("log"))
                .limit(3)
                .map(Node::resolveAdvertisedAddress)
                .toList();
    }

    /**
     * Returns the seeds that {@code node} starts with. After the removal of an initial seed they are the other current log
     * nodes, because a node that is among its own seeds takes itself for a founder of the controller group.
     */
    List<String> listSeedAddresses(Node node) {
        List<String> logAddresses = listActiveNodes().stream()
                .filter(other -> other.roles.contains("log"))
                .map(Node::resolveAdvertisedAddress)
                .toList();
        List<String> otherAddresses = logAddresses.stream()
                .filter(address -> !address.equals(node.resolveAdvertisedAddress()))
                .toList();
        return logAddresses.containsAll(listSeedAddresses()) || otherAddresses.isEmpty()
                ? listSeedAddresses()
                : otherAddresses;
    }

    String getFailureDomain(Node node) {
        return zoneCount == 0 ? node.name : "zone-" + (nodes.indexOf(node) % zoneCount + 1);
    }

    int computeEmbedderPort() {
        return basePort + EMBEDDER_PORT_OFFSET;
    }

    String formatEmbedderUrl() {
        return "http://" + PortRange.HOST + ":" + computeEmbedderPort();
    }

    /** Returns the CA certificate if the nodes use TLS. */
    @Nullable
    String findCaFile() {
        String caFile = settings.getOrDefault(RuntimeSettings.TLS_CA_FILE.key(), "");
        return caFile.isBlank() ? null : caFile;
    }

    String formatNodeUrl(Node node) {
        return (findCaFile() == null ? "http://" : "https://") + node.formatListenAddress();
    }
}
