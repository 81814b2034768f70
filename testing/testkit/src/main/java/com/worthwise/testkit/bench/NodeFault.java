package com.worthwise.testkit.bench;

import com.worthwise.launcher.ClusterSpec;
import com.worthwise.testkit.fault.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A pause or a kill of one node that has {@code role}, or a pause, kill or partition of a zone if {@code role} is {@code zone}. */
public record NodeFault(FaultKind action, String role) {
    private static final String ZONE = "zone";
    private static final Pattern SYNTAX = Pattern.compile("(pause|kill):([a-z]+)");

    /** Parses {@code ACTION:ROLE}, or {@code all} for both actions on each distinct element of {@code nodeRoles}. */
    static List<NodeFault> parseFaults(List<String> names, List<List<String>> nodeRoles) {
        List<NodeFault> faults = new ArrayList<>();
        for (String name : names) {
            Matcher matcher = SYNTAX.matcher(name);
            if (name.equals("all")) {
                ClusterSpec.parseRoles("all").stream()
                        .filter(role -> nodeRoles.stream()
                                .anyMatch(roles -> roles.getFirst().equals(role)))
                        .forEach(role -> {
                            faults.add(new NodeFault(FaultKind.PAUSE, role));
                            faults.add(new NodeFault(FaultKind.KILL, role));
                        });
            } else if (name.equals("cut:" + ZONE)) {
                faults.add(new NodeFault(FaultKind.PARTITION, ZONE));
            } else if (matcher.matches()
                    && (matcher.group(2).equals(ZONE)
                            || ClusterSpec.parseRoles("all").contains(matcher.group(2)))) {
                faults.add(
                        new NodeFault(FaultKind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), matcher.group(2)));
            } else {
                throw new IllegalArgumentException("--faults=" + name
                        + " must be all, pause:zone, kill:zone, cut:zone, pause:ROLE or kill:ROLE, such as kill:log");
            }
        }
        return faults;
    }

    boolean affectsZone() {
        return role.equals(ZONE);
    }

    String formatName() {
        return RunRecorder.formatName(action) + "_" + role;
    }
}
