package com.worthwise.cli.cluster;

import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import picocli.CommandLine;

/** Prints the JVM options of a node's memory plan. It takes the arguments of {@code bin/worthwise node}. */
public final class MemoryOptionsMain {
    private MemoryOptionsMain() {}

    public static void main(String[] arguments) {
        long totalBytes = MemoryPlan.resolveTotalBytes(readSettings(arguments));
        System.out.println(String.join(
                " ",
                MemoryPlan.computeJavaOptions(
                        totalBytes,
                        ProcessResources.getMachineMemoryBytes(),
                        Runtime.getRuntime().availableProcessors())));
    }

    private static Settings readSettings(String[] arguments) {
        SettingOptions options = new SettingOptions();
        try {
            new CommandLine(options)
                    .setUnmatchedArgumentsAllowed(true)
                    .setExpandAtFiles(false)
                    .parseArgs(arguments);
            return new Settings(options.loadSettings());
        } catch (IOException | RuntimeException _) {
            // The node reads the same arguments next, and reports the error.
            return Settings.DEFAULTS;
        }
    }
}
