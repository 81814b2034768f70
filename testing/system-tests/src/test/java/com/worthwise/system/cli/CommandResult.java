package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.cli.WorthwiseMain;
import com.worthwise.client.Json;
import com.worthwise.launcher.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** The outcome of a command, run in this JVM or as a process. */
public record CommandResult(int exitCode, String output, String errors) {
    static CommandResult runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = WorthwiseMain.runCommand(new PrintWriter(output), new PrintWriter(errors), arguments);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    /** Appends {@code --data-dir} to {@code arguments}. */
    public static CommandResult runOnCluster(LocalCluster cluster, String... arguments) {
        return runCommand(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--data-dir", cluster.getDirectory().toString()))
                .toArray(String[]::new));
    }

    public static CommandResult runProcess(Path workingDirectory, Map<String, String> environment, String... command)
            throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).directory(workingDirectory.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            process.getOutputStream().close();
            Future<String> output =
                    readers.submit(() -> new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
            Future<String> errors =
                    readers.submit(() -> new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8));
            try {
                return new CommandResult(process.waitFor(), output.get(), errors.get());
            } catch (ExecutionException e) {
                throw new IOException(e);
            } finally {
                process.descendants().forEach(ProcessHandle::destroy);
                process.destroy();
            }
        }
    }

    /** Returns the output of a command that must have succeeded. */
    public String requireOutput() {
        assertThat(exitCode).as("exit code, with output:%n%s%s", output, errors).isZero();
        return output;
    }

    public JsonNode requireJson() throws IOException {
        return Json.MAPPER.readTree(requireOutput());
    }
}
