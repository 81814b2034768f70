package com.worthwise.cli.admin;

import com.worthwise.client.AdminClient;
import com.worthwise.client.model.RestoreRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Fill a new cluster, or one workspace, from a backup.", footer = """

                Run the same command again to continue a restore that has failed.
                - A restore point without writes is refused. So is --take-over without --at by a drill cluster
                  that lacks later writes.
                - A restore does not keep its restore point from expiring.
                - If the newest manifest is damaged, delete it, and the one before it counts.
                - Each partition gets the embedder that it had, so run reembed again after a restore point from
                  during a change of the model. A workspace that is restored into a partition of another
                  embedder is embedded again.
                - The nodes stay ready during the restore of one workspace.""")
public final class RestoreCommand extends OperationCommand {
    @Option(
            names = "--from",
            paramLabel = "URL",
            description = "s3://BUCKET/PREFIX, or file:///DIRECTORY that all nodes share.")
    private @Nullable String url;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description =
                    "Use the last restore point up to this time, such as 2027-01-09T16:30:00Z. Default: the newest.")
    private @Nullable String time;

    @Option(names = "--take-over", description = "Continue the backup in this cluster, and stop its former cluster.")
    private boolean takeOver;

    @Option(names = "--skip-vectors", description = "Embed every chunk again, such as for another model.")
    private boolean skipVectors;

    @Option(
            names = {"-w", "--workspace"},
            paramLabel = "ID",
            description = "Restore only this workspace, into any cluster.")
    private @Nullable String workspaceId;

    @Option(names = "--as", paramLabel = "NEW_ID", description = "Give the workspace this ID.")
    private @Nullable String targetWorkspaceId;

    @Option(names = "--overwrite", description = "Replace a workspace that exists or was deleted.")
    private boolean overwrite;

    @Option(
            names = "--cancel",
            description = "End the unfinished restore of the workspace, and delete what it has written.")
    private boolean cancel;

    @Override
    String startOperation(AdminClient admin) {
        if (url == null && !cancel) {
            throw createUsageError("give the backup's URL with --from");
        }
        return admin.startRestore(new RestoreRequest(
                url, time, takeOver, skipVectors, workspaceId, targetWorkspaceId, overwrite, cancel));
    }
}
