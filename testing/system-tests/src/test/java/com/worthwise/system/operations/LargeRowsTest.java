package com.worthwise.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.TemporaryCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A small log entry can touch more row bytes than the heap of a log node has. */
@Timeout(600)
final class LargeRowsTest {
    private static final int DOCUMENT_COUNT = 500;

    @Test
    void logNodeWithASmallHeapAppliesAndReplaysPatchesOfManyLargeRows() {
        List<String> readers = IntStream.range(1000, 2000)
                .mapToObj(index -> "r".repeat(252) + index)
                .toList();
        ClusterSpec spec =
                ClusterSpec.parseNodes("log+gateway=1,text+metadata+vector=1").withJavaOptions(List.of("-Xmx256m"));
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(spec);
                WorthwiseClient client = temporary.getCluster().createClient()) {
            LocalCluster cluster = temporary.getCluster();
            Map<Boolean, String> namesByLogRole = cluster.readClusterFile().nodes().stream()
                    .filter(node -> node.roles().size() > 1)
                    .collect(Collectors.toMap(node -> node.roles().contains("log"), ClusterFile.Node::name));
            cluster.stopNode(namesByLogRole.get(false));
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                client.putDocument(
                        "w", "d" + index, DocumentWrite.ofText("text").withReaders(readers));
            }

            client.writeBatch(IntStream.range(0, DOCUMENT_COUNT)
                    .mapToObj(index -> WriteOperation.patch("w", "d" + index, DocumentWrite.EMPTY.withTitle("patched")))
                    .toList());
            cluster.killNode(namesByLogRole.get(true));
            cluster.startNode(namesByLogRole.get(true));

            assertThat(cluster.waitUntilReady(namesByLogRole.get(true), Duration.ofMinutes(1)))
                    .isTrue();
            for (int index = 0; index < DOCUMENT_COUNT; index += 10) {
                assertThat(client.getDocument("w", "d" + index).orElseThrow().title())
                        .isEqualTo("patched");
            }
        }
    }
}
