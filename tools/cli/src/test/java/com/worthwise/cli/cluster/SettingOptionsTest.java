package com.worthwise.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class SettingOptionsTest {
    @Test
    void rejectsARepeatedKey() {
        assertThatThrownBy(() -> loadSettings("--set", "repair.delay=1s", "--set", "repair.delay=2s"))
                .hasMessageContaining("setting repair.delay appears twice");
    }

    @Test
    void splitsAtTheFirstEqualsSign() throws IOException {
        assertThat(loadSettings("--set", "embedder.model=a=b", "--set=repair.delay=2s"))
                .isEqualTo(Map.of("embedder.model", "a=b", "repair.delay", "2s"));
        assertThatThrownBy(() -> loadSettings("--set", "repair.delay"))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContaining("KEY=VALUE");
    }

    private static Map<String, String> loadSettings(String... arguments) throws IOException {
        return CommandLine.populateCommand(new SettingOptions(), arguments).loadSettings();
    }
}
