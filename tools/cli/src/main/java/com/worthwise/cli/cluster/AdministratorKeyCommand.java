package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.node.NodeProcess;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "administrator",
        description =
                "Print the administrator key, which is derived from the cluster secret. Creates the secret if it is missing.")
public final class AdministratorKeyCommand extends PrintingCommand {
    @Mixin
    private SettingOptions settingOptions = new SettingOptions();

    @Override
    public Integer call() throws IOException {
        Settings settings = new Settings(settingOptions.loadSettings());
        Path secretFile = NodeProcess.resolveSecretFile(settings);
        boolean created = !Files.exists(secretFile);
        String key = NodeProcess.loadSecret(settings).deriveAdministratorKey(settings);
        if (created) {
            printWarning("Created the new cluster secret " + secretFile.toAbsolutePath()
                    + ". For the key of an existing cluster, replace that file by the cluster's secret.");
        }
        printResult(Map.of("key", key), () -> key);
        return 0;
    }
}
