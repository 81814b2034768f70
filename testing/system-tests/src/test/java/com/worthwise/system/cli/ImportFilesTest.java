package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which documents an import makes of its files. */
@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class ImportFilesTest {
    private static final String RECORD =
            "{\"document_id\": \"pay\", \"text\": \"Salaries\", \"readers\": [\"hr\"]}\r\n";

    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    @TempDir
    Path directory;

    ImportFilesTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\uFEFF\r\n \t\r\n", "\n\uFEFF\n\uFEFF"})
    void textFileOfJsonLinesKeepsItsReadersAfterBlankLines(String prefix) throws IOException {
        importPath(Files.writeString(directory.resolve("pages.TXT"), prefix + RECORD))
                .requireOutput();

        assertThat(listDocumentIds()).containsExactly("pay");
        assertThat(client.getDocument(workspaceId, "pay").orElseThrow().readers())
                .containsExactly("hr");
    }

    @Test
    void recordsNeverBecomeAPublicPage() throws IOException {
        Files.writeString(directory.resolve("lines.txt"), RECORD);
        Files.writeString(directory.resolve("titled.txt"), "Export of Monday\n" + RECORD);
        Files.writeString(directory.resolve("array.txt"), "[\n" + RECORD.replace("{", "{\n") + "]");
        Files.writeString(directory.resolve("manual.md"), "# Import\n```json\n" + RECORD + "```\n");

        CommandResult result = importPath(directory);

        assertThat(listDocumentIds()).containsExactly("manual.md");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors())
                .contains(
                        "lines.txt: the file holds JSON records",
                        "array.txt: the file holds",
                        "titled.txt: line 2 is a JSON record");
    }

    private CommandResult importPath(Path path) {
        return CommandResult.runOnCluster(cluster, "import", "--workspace", workspaceId, path.toString());
    }

    private List<String> listDocumentIds() {
        return client.listDocuments(workspaceId, 100, null).documents().stream()
                .map(DocumentPage.Entry::documentId)
                .toList();
    }
}
