package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Keeps the definitions in {@code bin/test-mutations} in step with the source. */
final class MutationScriptTest {
    @Test
    void everyMutationStillApplies() throws IOException, InterruptedException {
        String script = Path.of("../../bin/test-mutations").toAbsolutePath().toString();

        assertThat(CommandResult.runProcess(Path.of("."), Map.of(), script, "--check")
                        .requireOutput())
                .contains("version-check", "start-position-guard", "pending-row-check", "fsync", "restart-rule");
    }
}
