package com.worthwise.launcher;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The initial shape of a local cluster.
 *
 * @param nodeRoles the roles of each node
 * @param javaOptions JVM options of the nodes, which override the defaults
 * @param zoneCount the number of failure domains, to which the nodes are assigned in turn; 0 gives each node its own
 */
public record ClusterSpec(
        List<List<String>> nodeRoles, Map<String, String> settings, List<String> javaOptions, int zoneCount) {
    public static final String DEFAULT_NODES = "log=3,text=2,metadata=2,vector=2,gateway=2";
    static final List<String> ALL_ROLES = List.of("log", "text", "metadata", "vector", "gateway");

    /** Parses counts such as {@code all=3} or {@code log=3,text+metadata=2,vector=2,gateway=1}. */
    public static ClusterSpec parseNodes(String nodes) {
        List<List<String>> nodeRoles = new ArrayList<>();
        for (String group : nodes.split(",", -1)) {
            String[] parts = group.strip().split("=", -1);
            if (parts.length != 2 || !parts[1].matches("\\d{1,3}")) {
                throw new IllegalArgumentException(
                        "invalid node count \"" + group + "\": expected ROLE=COUNT, such as log=3");
            }
            nodeRoles.addAll(Collections.nCopies(Integer.parseInt(parts[1]), parseRoles(parts[0])));
        }
        for (String role : ALL_ROLES) {
            if (nodeRoles.stream().noneMatch(roles -> roles.contains(role))) {
                throw new IllegalArgumentException(
                        "\"" + nodes + "\" has no node with the role " + role + "; every role needs one");
            }
        }
        return new ClusterSpec(nodeRoles, Map.of(), List.of(), 0);
    }

    /** Parses {@code all}, or role names separated by commas or plus signs. */
    public static List<String> parseRoles(String text) {
        List<String> names =
                Arrays.stream(text.split("[,+]", -1)).map(String::strip).toList();
        for (String name : names) {
            if (!name.equals("all") && !ALL_ROLES.contains(name)) {
                throw new IllegalArgumentException(
                        "unknown role \"" + name + "\": expected all, " + String.join(", ", ALL_ROLES));
            }
        }
        return ALL_ROLES.stream()
                .filter(role -> names.contains(role) || names.contains("all"))
                .toList();
    }

    public ClusterSpec withSetting(String key, String value) {
        return withSettings(Map.of(key, value));
    }

    public ClusterSpec withSettings(Map<String, String> overrides) {
        Map<String, String> merged = new TreeMap<>(settings);
        merged.putAll(overrides);
        return new ClusterSpec(nodeRoles, merged, javaOptions, zoneCount);
    }

    public ClusterSpec withJavaOptions(List<String> options) {
        return new ClusterSpec(nodeRoles, settings, options, zoneCount);
    }

    public ClusterSpec withZoneCount(int count) {
        if (count < 0 || count > nodeRoles.size()) {
            throw new IllegalArgumentException(
                    "invalid zone count " + count + ": expected 0 to the node count, " + nodeRoles.size());
        }
        return new ClusterSpec(nodeRoles, settings, javaOptions, count);
    }
}
