package com.worthwise.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SeedAddressesTest {
    @TempDir
    Path directory;

    @Test
    void startsANodeWithTheOtherLogNodesOnceASeedIsRemoved() {
        ClusterLayout layout = ClusterLayout.createLayout(ClusterSpec.parseNodes("all=1"), 7400)
                .addNode(List.of("log"))
                .addNode(List.of("log"))
                .addNode(List.of("vector"));
        assertThat(listArguments(layout, "vector-1")).containsSequence("--seeds", "127.0.0.1:7400");

        layout = layout.updateNode("node-1", ClusterLayout.Node::markRemoved);

        assertThat(listArguments(layout, "vector-1")).containsSequence("--seeds", "127.0.0.1:7401,127.0.0.1:7402");
        assertThat(listArguments(layout, "log-1")).containsSequence("--seeds", "127.0.0.1:7402");
    }

    private List<String> listArguments(ClusterLayout layout, String name) {
        return new ProcessCommands(directory, layout).prepareCommand(name).arguments();
    }
}
