package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.worthwise.cli.WorthwiseMain;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.runtime.SystemCalls;
import com.worthwise.system.cli.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class RestrictedHostTest {
    @Test
    void nodeServesWithoutAvx2UnderAFilterThatKillsOnEveryOptionalCall(@TempDir Path directory) throws Exception {
        String log = runNode(
                directory,
                List.copyOf(EnumSet.complementOf(EnumSet.copyOf(SystemCalls.REQUIRED_CALLS))),
                "-XX:UseAVX=1");
        assertThat(log).contains("simdKernels=[]", "calls=[sched_setattr]");
    }

    @Test
    void nodeNamesARequiredCallThatItsFilterForbids(@TempDir Path directory) {
        assertThatThrownBy(() -> runNode(directory, List.of(SystemCalls.Call.FADVISE64), "-XX:UseAVX=1"))
                .hasMessageContaining("forbids the system calls [fadvise64]");
    }

    @Test
    void nodeNamesTheRemedyForATemporaryDirectoryWithoutExecution(@TempDir Path directory) throws Exception {
        Path mountPoint = Files.createDirectory(directory.resolve("tmp"));
        List<String> command = new ArrayList<>(List.of(
                "unshare",
                "-rm",
                "sh",
                "-c",
                "mount -t tmpfs -o noexec tmpfs \"$0\" && exec \"$@\"",
                mountPoint.toString()));
        assumeTrue(new ProcessBuilder(command).start().waitFor() == 0, "this user cannot create a mount namespace");
        command.addAll(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--add-modules=jdk.incubator.vector",
                "-Djava.io.tmpdir=" + mountPoint,
                "-Duser.home=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                WorthwiseMain.class.getName(),
                "node",
                "--roles=log",
                "--seeds=127.0.0.1:1",
                "--data-dir=" + directory.resolve("data")));

        Process node = new ProcessBuilder(command).redirectErrorStream(true).start();
        if (!node.waitFor(Duration.ofMinutes(1))) {
            node.toHandle().destroyForcibly();
        }

        assertThat(node.inputReader().readAllAsString()).contains("noexec", "WORTHWISE_JAVA_OPTIONS=-Djava.io.tmpdir=");
        assertThat(node.waitFor()).isEqualTo(1);
    }

    /** Writes, compacts and searches, and returns the node's log. */
    private static String runNode(Path directory, List<SystemCalls.Call> forbiddenCalls, String javaOption)
            throws Exception {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", SeccompAgent.class.getName());
        Path agent = directory.resolve("agent.jar");
        new JarOutputStream(Files.newOutputStream(agent), manifest).close();
        String numbers = forbiddenCalls.stream()
                .map(call -> Long.toString(call.getNumber()))
                .collect(Collectors.joining(","));
        ClusterSpec spec = ClusterSpec.parseNodes("all=1")
                .withSetting("node.memory", "1GiB")
                .withJavaOptions(List.of("-javaagent:" + agent + "=" + numbers, javaOption));
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec)) {
            LocalCluster cluster = temporary.getCluster();
            String version = CommandResult.runOnCluster(
                            cluster, "put", "page", "--workspace", "w", "--text", "hardened host", "--json")
                    .requireJson()
                    .required("version")
                    .asText();
            String[] search = {"search", "hardened", "--workspace", "w", "--min-version", version};
            assertThat(CommandResult.runOnCluster(cluster, search).requireOutput())
                    .contains("hardened host");
            CommandResult.runOnCluster(cluster, "compact").requireOutput();
            cluster.stopCluster();
            cluster.startCluster();
            assertThat(CommandResult.runOnCluster(cluster, search).requireOutput())
                    .contains("hardened host");
            return Files.readString(cluster.getLogFile(
                    cluster.readClusterFile().nodes().getFirst().name()));
        }
    }
}
