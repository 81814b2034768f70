package com.worthwise.cli.cluster;

import com.worthwise.launcher.ClusterSpec;
import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;

/** Prints the JVM options of a node's memory plan. It takes the arguments of {@code bin/worthwise node}. */
public final class MemoryOptionsMain {
    private MemoryOptionsMain() {}

    /** The options of a node that the plan depends on. */
    private static final class PlanOptions {
        @CommandLine.Mixin
        final SettingOptions settings = new SettingOptions();

        @CommandLine.Option(names = "--roles")
        String roles = "all";
    }

    public static void main(String[] arguments) {
        PlanOptions options = new PlanOptions();
        Settings settings = Settings.DEFAULTS;
        boolean vectorOnly = false;
        try {
            new CommandLine(options)
                    .setUnmatchedArgumentsAllowed(true)
                    .setExpandAtFiles(false)
                    .parseArgs(arguments);
            settings = new Settings(options.settings.loadSettings());
            vectorOnly = ClusterSpec.parseRoles(options.roles).equals(List.of("vector"));
        } catch (IOException | RuntimeException _) {
            // The node reads the same arguments next, and reports the error.
        }
        System.out.println(String.join(
                " ",
                MemoryPlan.computeJavaOptions(
                        MemoryPlan.resolveTotalBytes(settings),
                        ProcessResources.getMachineMemoryBytes(),
                        Runtime.getRuntime().availableProcessors(),
                        vectorOnly)));
    }
}
