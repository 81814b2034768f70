package com.worthwise.backup;

import com.worthwise.backup.job.BackupSettings;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.routing.health.ProblemKind;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides which states of the backup are problems of the cluster. */
final class BackupProblems {
    private static final long MAX_LAG_MILLIS = 300_000;

    private BackupProblems() {}

    /** {@code report} is null until the backup's service has learned that its node leads the controller. */
    static Optional<NodeProblem> findProblem(@Nullable BackupReport report, BackupSettings settings) {
        if (report == null) {
            return settings.url()
                    .map(_ -> ProblemKind.STATE_UNKNOWN.createNodeProblem("the backup has not reported its state"));
        }
        if (!report.getDetail().isEmpty()) {
            return Optional.of(ProblemKind.BACKUP_FAILING.createNodeProblem(report.getDetail()));
        }
        return report.getLagMillis()
                        > Math.max(MAX_LAG_MILLIS, 2 * settings.interval().toMillis())
                ? Optional.of(ProblemKind.BACKUP_LAGGING.createNodeProblem(
                        "the backup can lack the writes of the last " + report.getLagMillis() / 1000 + " s"))
                : Optional.empty();
    }
}
