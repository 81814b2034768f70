package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.node.NodeProcess;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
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
        String key = NodeProcess.loadSecret(settings).deriveAdministratorKey(settings);
        printResult(Map.of("key", key), () -> key);
        return 0;
    }
}
