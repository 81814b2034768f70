package com.worthwise.cli.admin;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.ProgressBar;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.AdminClient;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.Operation;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts an operation and follows it to its end. Interrupting the command does not stop the operation. */
public abstract class OperationCommand extends ClientCommand {
    private static final Duration UNLIMITED = Duration.ofDays(36_500);

    @Option(names = "--no-wait", description = "Print the operation ID and return.")
    private boolean noWait;

    /** Returns the operation ID. */
    abstract String startOperation(AdminClient admin);

    @Override
    protected final int runWithClient(WorthwiseClient client) throws InterruptedException {
        String operationId = startOperation(client.getAdmin());
        if (noWait) {
            printResult(Map.of("operation_id", operationId), () -> "Started operation " + operationId + ".");
            return 0;
        }
        Operation operation;
        try (ProgressBar progress = new ProgressBar(getErrors())) {
            operation = waitForOperation(
                    client.getAdmin(),
                    operationId,
                    running -> progress.updateProgress(running.progress(), formatProgress(running)));
        }
        printResult(operation, () -> formatOperation(operation));
        return operation.isSucceeded()
                        && (operation.result() == null || operation.result().countDifferences() == 0)
                ? 0
                : 1;
    }

    Operation waitForOperation(AdminClient admin, String operationId, Consumer<Operation> listener)
            throws InterruptedException {
        return admin.waitForOperation(operationId, UNLIMITED, listener);
    }

    /** An operation that a change of the controller's leader ends, and that the same request continues. */
    abstract static class Resumable extends OperationCommand {
        @Override
        Operation waitForOperation(AdminClient admin, String operationId, Consumer<Operation> listener)
                throws InterruptedException {
            try {
                return super.waitForOperation(admin, operationId, listener);
            } catch (WorthwiseException e) {
                if (!e.getProblem().code().equals("not_found")) {
                    throw e;
                }
                return waitForOperation(admin, startOperation(admin), listener);
            }
        }
    }

    /** Returns the detail of a running operation, after its remaining time if it has an estimate. */
    static String formatProgress(Operation operation) {
        Long seconds = operation.remainingSeconds();
        return (seconds == null
                        ? ""
                        : String.format(
                                Locale.ROOT, "%d:%02d:%02d left, ", seconds / 3600, seconds / 60 % 60, seconds % 60))
                + Objects.toString(operation.detail(), "");
    }

    /** Returns the outcome of an operation that has ended. */
    public static String formatOperation(Operation operation) {
        Operation.Verification result = operation.result();
        String detail = TerminalText.escapeLine(Objects.toString(operation.detail(), ""));
        if (result == null || !operation.isSucceeded()) {
            return "The " + Objects.toString(operation.kind(), "operation").replace('_', ' ') + " " + operation.state()
                    + (detail.isEmpty() ? "." : ": " + detail);
        }
        return "Checked " + TerminalText.formatCount(result.checkedDocumentCount(), "document") + ": "
                + result.missingCount() + " missing, " + result.orphanedCount() + " orphaned, "
                + result.mismatchedCount() + " mismatched." + formatRejections(result)
                + (result.countDifferences() == 0 && !detail.contains("not compared") ? "" : "\n" + detail);
    }

    private static String formatRejections(Operation.Verification result) {
        if (result.rejectedChunkCount() == 0) {
            return "";
        }
        StringBuilder text = new StringBuilder(
                "\nThe embedder rejects " + TerminalText.formatCount(result.rejectedChunkCount(), "chunk") + ":");
        long unlistedCount = result.rejectedChunkCount();
        for (Operation.RejectedDocument document : result.rejectedDocuments()) {
            text.append("\n  ")
                    .append(TerminalText.escapeLine(document.chunkCount() + " in workspace " + document.workspaceId()
                            + ", document " + document.documentId()));
            unlistedCount -= document.chunkCount();
        }
        return text + (unlistedCount == 0 ? "" : "\n  " + unlistedCount + " in other documents");
    }

    @Command(name = "split", description = "Split a workspace's largest shard of one store.")
    public static final class Split extends OperationCommand {
        @Option(
                names = {"-w", "--workspace"},
                required = true,
                paramLabel = "ID",
                description = "Workspace ID.")
        private String workspaceId = "";

        @Option(
                names = "--store",
                required = true,
                paramLabel = "STORE",
                description = "log, text, metadata or vector.")
        private String store = "";

        @Override
        String startOperation(AdminClient admin) {
            return admin.startSplit(store, workspaceId);
        }
    }

    @Command(
            name = "verify",
            description =
                    "Compare every store replica with the log. Exits with 1 on any difference or damaged document.")
    public static final class Verify extends OperationCommand {
        @Option(
                names = {"-w", "--workspace"},
                paramLabel = "ID",
                description = "Workspace ID. Default: all.")
        private @Nullable String workspaceId;

        @Override
        String startOperation(AdminClient admin) {
            return admin.startVerification(workspaceId);
        }
    }

    @Command(name = "compact", description = "Erase deleted and replaced content from every replica now.")
    public static final class Compact extends OperationCommand {
        @Option(
                names = {"-w", "--workspace"},
                paramLabel = "ID",
                description = "Workspace ID. Default: all.")
        private @Nullable String workspaceId;

        @Override
        String startOperation(AdminClient admin) {
            return admin.startCompaction(workspaceId);
        }
    }

    @Command(name = "drain", description = "Move every replica off a node and remove it from the cluster.")
    public static final class Drain extends OperationCommand {
        @Parameters(paramLabel = "NODE", description = "Name, address or host of the node.")
        private String nodeName = "";

        @Override
        String startOperation(AdminClient admin) {
            return admin.startDrain(nodeName);
        }
    }

    @Command(name = "reembed", description = "Change the embedding model while the cluster serves.", footer = """

                    docs/embedders.md has the steps.
                    - Keep --max-chunks-per-second above the rate of edited chunks, which count too until their
                      partition has switched.
                    - A node holds both indexes of a large workspace until its switch. That workspace's searches are
                      slower if the node's memory fits only one.
                    - A partition with rejected chunks retries them for 2 minutes, and then switches.
                    - The metrics of the new model have a pool such as NAME/documents.
                    - Older restore points keep the old vectors until they expire.""")
    public static final class Reembed extends OperationCommand {
        @Option(
                names = "--embedder",
                paramLabel = "NAME",
                description = "default, or a NAME of the settings embedders.NAME.*.")
        private @Nullable String embedder;

        @Option(
                names = "--cancel",
                description = "End the running change, and return its partitions to the previous embedder.")
        private boolean cancel;

        @Option(
                names = "--max-chunks-per-second",
                paramLabel = "N",
                description = "For the whole cluster. Repeat the command to change it. Default: no limit.")
        private @Nullable Integer maxChunksPerSecond;

        @Override
        String startOperation(AdminClient admin) {
            if ((embedder != null) == cancel) {
                throw new IllegalArgumentException("give exactly one of --embedder and --cancel");
            }
            return embedder != null
                    ? admin.startReembedding(embedder, maxChunksPerSecond)
                    : admin.cancelReembedding(maxChunksPerSecond);
        }
    }
}
