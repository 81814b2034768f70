package com.worthwise.cli.terminal;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.launcher.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that uses the HTTP API. The API key is never an option, because other users can read a command line. */
public abstract class ClientCommand extends PrintingCommand {
    /** Leaves time for a retry after the 503 of a gateway that is cut off, which takes 10 s. */
    private static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(15);
    /** The client waits for the whole request timeout of 30 s before it sends a conditional write to another gateway. */
    private static final Duration CONDITIONAL_RETRY_TIMEOUT = DEFAULT_RETRY_TIMEOUT.plusSeconds(30);

    @Option(names = "--data-dir", paramLabel = "DIR", description = "Directory of a local cluster.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "Gateway URLs, with the key in WORTHWISE_API_KEY. Default: WORTHWISE_URL.")
    private List<String> gatewayUrls = new ArrayList<>();

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "PEM certificates to trust. Default: WORTHWISE_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--retry-timeout",
            paramLabel = "DURATION",
            description = "How long to retry a request. Default: 15s, or 45s with only --if-version.")
    private @Nullable Duration retryTimeout;

    /** Returns the exit code. */
    protected abstract int runWithClient(WorthwiseClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        WorthwiseClient.Builder builder =
                dataDirectory == null ? configureRemoteClient() : configureLocalClient(dataDirectory);
        if (caFile != null) {
            builder.setCaFile(caFile);
        }
        try (WorthwiseClient client =
                builder.setRetryTimeout(getRetryTimeout()).keepNumberNotation().build()) {
            return runWithClient(client);
        }
    }

    /** Returns false if that is unknown, because a refused read must not prevent the command. */
    protected static boolean isWorkspaceAbsent(WorthwiseClient client, String workspaceId) {
        try {
            client.listDocuments(workspaceId, 1, null);
            return false;
        } catch (WorthwiseException e) {
            return e.getProblem().code().equals("not_found");
        }
    }

    /** A key or a limit may precede its workspace, so a mistyped ID cannot be refused. */
    protected final void warnIfWorkspaceAbsent(WorthwiseClient client, String workspaceId) {
        if (isWorkspaceAbsent(client, workspaceId)) {
            printWarning("warning: workspace \"" + workspaceId + "\" does not exist yet. Check its ID.");
        }
    }

    protected final Duration getRetryTimeout() {
        if (retryTimeout != null) {
            return retryTimeout;
        }
        return isConditionalWrite() ? CONDITIONAL_RETRY_TIMEOUT : DEFAULT_RETRY_TIMEOUT;
    }

    /** Returns true if the resend of the command's write would be refused after its first attempt has applied. */
    protected boolean isConditionalWrite() {
        return false;
    }

    private WorthwiseClient.Builder configureLocalClient(Path directory) {
        if (!gatewayUrls.isEmpty()) {
            throw createUsageError("give either --data-dir or --url, not both");
        }
        return ClusterFile.readFrom(directory).createClientBuilder();
    }

    private WorthwiseClient.Builder configureRemoteClient() {
        List<String> urls = !gatewayUrls.isEmpty()
                ? gatewayUrls
                : List.of(readVariable("WORTHWISE_URL")
                        .orElseThrow(() -> createUsageError("give --data-dir DIR for a local cluster, or --url URL"))
                        .split(","));
        return WorthwiseClient.builder()
                .setGateways(urls)
                .setApiKey(readVariable("WORTHWISE_API_KEY")
                        .orElseThrow(() -> createUsageError("set the environment variable WORTHWISE_API_KEY")))
                .setCaFile(readVariable("WORTHWISE_CA_FILE").map(Path::of).orElse(null));
    }

    private static Optional<String> readVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
    }
}
