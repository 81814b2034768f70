package com.worthwise.cli.admin;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.AdminClient;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BackupStatus;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = "Show, flush and verify the continuous backup.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {BackupCommand.ShowStatus.class, BackupCommand.FlushBackup.class, BackupCommand.VerifyBackup.class
        })
public final class BackupCommand {
    @Command(
            name = "status",
            description = "Show the restorable times and the lag. Exits with 1 unless the backup runs or is starting.")
    static final class ShowStatus extends ClientCommand {
        @Override
        protected int runWithClient(WorthwiseClient client) {
            BackupStatus status = client.getAdmin().getBackupStatus();
            printResult(
                    status,
                    () -> status.url() == null
                            ? "The cluster has no backup, because backup.url is not set."
                            : formatStatus(status));
            return List.of("running", "starting").contains(status.state()) ? 0 : 1;
        }

        private static String formatStatus(BackupStatus status) {
            return String.format(
                    Locale.ROOT,
                    "URL:        %s%nState:      %s%nRestorable: %s%nLag:        %.1f s, vectors %.1f s%nSize:       %.1f MiB",
                    status.url(),
                    status.state() + (status.detail().isEmpty() ? "" : ": " + TerminalText.escapeLine(status.detail())),
                    status.newestTime() != null
                            ? status.oldestTime() + " to " + status.newestTime()
                            : status.state().equals("failing") ? "unknown" : "nothing yet",
                    (double) status.lagMs() / 1000,
                    (double) status.vectorLagMs() / 1000,
                    (double) status.sizeBytes() / (1 << 20));
        }
    }

    @Command(name = "flush", description = "Wait until all that is acknowledged or embedded is in the backup.")
    static final class FlushBackup extends OperationCommand.Resumable {
        @Override
        String startOperation(AdminClient admin) {
            return admin.startBackupFlush();
        }
    }

    @Command(name = "verify", description = "Read and check every object. Exits with 1 if one is missing or damaged.")
    static final class VerifyBackup extends OperationCommand.Resumable {
        @Option(names = "--from", paramLabel = "URL", description = "URL of the backup. Default: backup.url.")
        private @Nullable String url;

        @Override
        String startOperation(AdminClient admin) {
            return admin.startBackupVerification(url);
        }
    }
}
