package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WorkspaceLimits;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class TenantCommandsTest {
    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    @TempDir
    Path directory;

    TenantCommandsTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @Test
    void setsLimitsAndListsTheRefusedWorkspace() {
        runCommand("limits", "set", "-w", workspaceId, "--max-chunks", "0").requireOutput();
        assertThat(runCommand("limits", "get", "-w", workspaceId).requireOutput())
                .containsPattern("max_chunks +0")
                .containsPattern("writes_per_second +unlimited");
        assertThatThrownBy(() -> putPublicPage("page")).hasMessageContaining("max_chunks=0");

        assertThat(runCommand("top", "--by", "refusals", "--limit", "1000").requireOutput())
                .containsPattern(workspaceId + " +0\\.016667");
        assertThat(runCommand("top", "--by", "size").exitCode()).isNotZero();
    }

    @Test
    void importRestrictsReadersAboveTheQuotaAndCanBeRepeated() throws IOException {
        putPublicPage("page");
        putPublicPage("deleted");
        client.getAdmin().putLimits(workspaceId, new WorkspaceLimits(null, null, 1L));
        Path file = writeLines();

        CommandResult refused = runCommand("import", "-w", workspaceId, file.toString());

        assertThat(refused.exitCode()).isEqualTo(1);
        assertThat(refused.errors()).contains("in.jsonl:1", "quota_exceeded");
        assertThat(readPage().readers()).containsExactly("hr");
        assertThat(readPage().text()).isEqualTo("old");
        assertThat(client.getDocument(workspaceId, "deleted")).isEmpty();

        client.getAdmin().putLimits(workspaceId, new WorkspaceLimits(null, null, null));
        runCommand("import", "-w", workspaceId, file.toString()).requireOutput();
        assertThat(readPage().text()).startsWith("new");
    }

    @Test
    void importRestrictsReadersWhileItWaitsForTheRate() throws Exception {
        putPublicPage("page");
        client.getAdmin().putLimits(workspaceId, new WorkspaceLimits(null, 0L, null));
        Path file = writeLines();

        CompletableFuture<CommandResult> running =
                CompletableFuture.supplyAsync(() -> runCommand("import", "-w", workspaceId, file.toString()));
        while (readPage().readers().contains("*")) {
            assertThat(running).isNotDone();
            Thread.sleep(50);
        }

        assertThat(readPage().text()).isEqualTo("old");
        client.getAdmin().putLimits(workspaceId, new WorkspaceLimits(null, null, null));
        running.get().requireOutput();
        assertThat(readPage().text()).startsWith("new");
    }

    private Path writeLines() throws IOException {
        String lines = """
                {'document_id': 'page', 'text': '%s', 'readers': ['hr'], 'source_version': 2}
                {'document_id': 'deleted', 'deleted': true, 'source_version': 2}
                """.formatted("new text ".repeat(1000));
        return Files.writeString(directory.resolve("in.jsonl"), lines.replace('\'', '"'));
    }

    private void putPublicPage(String documentId) {
        client.putDocument(workspaceId, documentId, DocumentWrite.ofText("old").withSourceVersion(1));
    }

    private Document readPage() {
        return client.getDocument(workspaceId, "page").orElseThrow();
    }

    private CommandResult runCommand(String... arguments) {
        return CommandResult.runOnCluster(cluster, arguments);
    }
}
