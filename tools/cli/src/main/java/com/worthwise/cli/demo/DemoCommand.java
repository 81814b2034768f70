package com.worthwise.cli.demo;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.FakeEmbedderControl;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "demo", description = "Start a temporary cluster, show the main job, and stop it.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Option(names = "--keep-running", description = "Keep the cluster until Ctrl-C, to try requests on it.")
    private boolean keepRunning;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        output.println("Starting three nodes and a fake embedder in a temporary directory. Nothing is kept.");
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=3"));
                WorthwiseClient client = temporary.getCluster().createClient();
                FakeEmbedderControl embedder = new FakeEmbedderControl(
                        temporary.getCluster().readClusterFile().embedder())) {
            new DemoTour(client, embedder, output).runTour();
            if (keepRunning) {
                ClusterFile file = temporary.getCluster().readClusterFile();
                output.printf(
                        "%nThe cluster runs until Ctrl-C. Open %s/console, or try:%n",
                        file.gateways().getFirst());
                output.printf(
                        "  curl %s/v1/workspaces/%s/search -H \"Authorization: Bearer $(cat %s)\" --json '{\"query\": \"vacation days\"}'%n",
                        file.gateways().getFirst(), DemoTour.WORKSPACE_ID, file.apiKeyFile());
                new CountDownLatch(1).await();
            }
        }
        output.printf("%nDone. For a cluster that keeps its data, run: bin/worthwise cluster start --data-dir DIR%n");
        return 0;
    }
}
