package com.worthwise.routing.health;

import com.worthwise.protocol.message.NodeProblem;
import java.util.Arrays;
import java.util.Locale;

/** In the order in which problems are listed. A critical one makes requests fail, or leaves data unprotected. */
public enum ProblemKind {
    CONTROLLER_UNREACHABLE(true, "No controller"),
    PARTITION_UNAVAILABLE(true, "Ranges unavailable"),
    SHARD_UNAVAILABLE(true, "Ranges unavailable"),
    RESTORE_INCOMPLETE(true, "Restore incomplete"),
    TIMELINE_CONFLICT(true, "Timeline conflict"),
    DOCUMENTS_DAMAGED(true, "Documents damaged"),
    NODE_DOWN(false, "Degraded"),
    REDUNDANCY_REDUCED(false, "Degraded"),
    STATE_UNKNOWN(false, "Partly unknown"),
    MODEL_MISMATCH(true, "Embedder model mismatch"),
    EMBEDDER_FAILING(true, "Embedder failing"),
    REQUESTS_FAILING(true, "Requests failing"),
    STORE_LAGGING(false, "Lag"),
    DISK_FULL(true, "Disk nearly full"),
    BACKUP_FAILING(true, "Backup failing"),
    BACKUP_LAGGING(true, "Backup behind"),
    ERASURE_BLOCKED(false, "Erasure blocked"),
    ERASURE_OVERDUE(false, "Erasure overdue"),
    REPLICA_QUARANTINED(false, "Replica quarantined");

    private final boolean critical;
    private final String summary;

    ProblemKind(boolean critical, String summary) {
        this.critical = critical;
        this.summary = summary;
    }

    /** Returns {@link #STATE_UNKNOWN} for a {@code name} of a later release. */
    static ProblemKind parseName(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.formatName().equals(name))
                .findFirst()
                .orElse(STATE_UNKNOWN);
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public String formatSeverity() {
        return critical ? "critical" : "warning";
    }

    public NodeProblem createNodeProblem(String detail) {
        return NodeProblem.newBuilder().setKind(formatName()).setDetail(detail).build();
    }

    public String getSummary() {
        return summary;
    }
}
