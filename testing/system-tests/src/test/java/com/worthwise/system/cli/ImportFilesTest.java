package com.worthwise.system.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource({"NFC, NFD", "NFD, NFC"})
    void nameInAnotherNormalFormUpdatesTheStoredPage(Form storedForm, Form importedForm) throws IOException {
        String storedId = Normalizer.normalize("été/café.md", storedForm);
        client.putDocument(workspaceId, storedId, DocumentWrite.ofText("old").withReaders(List.of("hr")));

        importArchive(Map.of(Normalizer.normalize(storedId, importedForm), "new".getBytes(UTF_8)))
                .requireOutput();

        assertThat(listDocumentIds()).containsExactly(storedId);
        assertThat(client.getDocument(workspaceId, storedId).orElseThrow())
                .extracting(Document::text, Document::readers)
                .containsExactly("new", List.of("hr"));
    }

    @Test
    void recordsInAnyLayoutNeverBecomeAPublicPage() throws IOException {
        List<String> layouts = List.of(
                " " + RECORD,
                "1 | " + RECORD,
                RECORD.replace(", ", ",\n  "),
                RECORD.replace("\"", "\"\""),
                RECORD.replace("\"", "\\\""),
                RECORD.replace('"', '\''),
                "~~~~~~\n" + RECORD);
        for (int index = 0; index < layouts.size(); index++) {
            for (String extension : List.of(".txt", ".md")) {
                Files.writeString(directory.resolve(index + extension), "Export\n" + layouts.get(index));
            }
        }
        Files.writeString(directory.resolve("ruled.txt"), "~~~~\n" + RECORD + "~~~~\n");
        Files.writeString(directory.resolve("manual.md"), "Write `" + RECORD.strip() + "` on each line.");

        assertThat(importPath(directory).exitCode()).isEqualTo(1);
        assertThat(listDocumentIds()).containsExactly("manual.md");
    }

    @ParameterizedTest
    @CsvSource({"NFC, NFD", "NFD, NFC"})
    void deletedPageKeepsItsReadersInAnotherNormalForm(Form storedForm, Form importedForm) throws IOException {
        String storedId = Normalizer.normalize("café.md", storedForm);
        String importedId = Normalizer.normalize(storedId, importedForm);
        client.putDocument(workspaceId, storedId, DocumentWrite.ofText("old").withReaders(List.of("hr")));
        client.deleteDocument(workspaceId, storedId);
        client.deleteDocument(workspaceId, importedId);

        importArchive(Map.of(importedId, "new".getBytes(UTF_8))).requireOutput();

        assertThat(listDocumentIds()).containsExactly(storedId);
        assertThat(client.getDocument(workspaceId, storedId).orElseThrow().readers())
                .containsExactly("hr");
    }

    @Test
    void pageThatIsStoredInTwoNormalFormsIsReported() throws IOException {
        String decomposedId = Normalizer.normalize("café.md", Form.NFD);
        client.putDocument(workspaceId, "café.md", DocumentWrite.ofText("old"));
        client.putDocument(workspaceId, decomposedId, DocumentWrite.ofText("older"));

        assertThat(importArchive(Map.of("café.md", "new".getBytes(UTF_8))).errors())
                .contains("delete \"" + decomposedId + "\"");
        assertThat(client.getDocument(workspaceId, "café.md").orElseThrow().text())
                .isEqualTo("new");
    }

    @Test
    void pathThatTwoInnerArchivesHaveIsReported() throws IOException {
        byte[] legal = createArchive(Map.of("README.md", "legal".getBytes(UTF_8)));
        byte[] sales = createArchive(Map.of("README.md", "sales".getBytes(UTF_8)));

        CommandResult result = importArchive(Map.of("a.zip", legal, "b.zip", sales, "copy.zip", legal));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors())
                .containsPattern("b.zip/README.md: .*a.zip/README.md")
                .doesNotContain("copy.zip");
        assertThat(client.getDocument(workspaceId, "README.md").orElseThrow().text())
                .isEqualTo("legal");
    }

    @Test
    void damagedInnerArchiveFailsAlone() throws IOException {
        byte[] archive = createArchive(Map.of(
                "a.zip",
                createArchive(Map.of("first.md", new byte[0])),
                "b.zip",
                createArchive(Map.of("second.md", new byte[0]))));
        archive[new String(archive, ISO_8859_1).indexOf("first.md")] ^= 1;

        CommandResult result = importPath(Files.write(directory.resolve("input.zip"), archive));

        assertThat(result.errors()).contains("input.zip/a.zip: cannot read the zip archive");
        assertThat(listDocumentIds()).containsExactly("second.md");
    }

    @Test
    void newFileNeedsReadersInAWorkspaceWithARestrictedPage() throws IOException {
        client.putDocument(workspaceId, "pay.md", DocumentWrite.ofText("old").withReaders(List.of("hr")));
        Files.writeString(directory.resolve("pay.md"), "new");
        Files.writeString(directory.resolve("renamed.md"), "old");

        CommandResult result = importPath(directory);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("renamed.md: the workspace has restricted pages");
        assertThat(listDocumentIds()).containsExactly("pay.md");

        assertThat(importPath(directory, "--reader", "ann").requireOutput())
                .contains("Stored pages kept their readers");
        assertThat(client.getDocument(workspaceId, "renamed.md").orElseThrow().readers())
                .containsExactly("ann");
        assertThat(client.getDocument(workspaceId, "pay.md").orElseThrow())
                .extracting(Document::text, Document::readers)
                .containsExactly("new", List.of("hr"));
    }

    @ParameterizedTest
    @CsvSource({"*, true, 0", "hr, true, 1", "*, false, 1"})
    void workspaceWithoutARestrictedCountIsScanned(String reader, boolean mayRead, int expectedExitCode)
            throws IOException {
        client.putDocument(workspaceId, "pay.md", DocumentWrite.ofText("old").withReaders(List.of(reader)));
        client.deleteDocument(workspaceId, "pay.md");
        ScriptedProxy.Interceptor withoutCount = (request, forwarder) -> request.startsWith("GET ") && !mayRead
                ? new ScriptedProxy.Reply(403, "text/plain", "forbidden")
                : new ScriptedProxy.Reply(
                        200, "application/json", forwarder.get().body().replace("restricted_count", "unknown"));

        CommandResult result = ScriptedProxy.runCommand(
                cluster,
                directory,
                withoutCount,
                "import",
                "--workspace",
                workspaceId,
                Files.writeString(directory.resolve("renamed.md"), "old").toString());

        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(listDocumentIds()).hasSize(1 - expectedExitCode);
    }

    @ParameterizedTest
    @CsvSource({
        "--concurrency=1, 1, old, *",
        "--overwrite, 1, old, *",
        "--reader=hr, 1, old, *",
        "--reader=*, 0, secret, *",
        "--reader=hr --overwrite, 0, secret, hr"
    })
    void fileReplacesAPublicPageBesideARestrictedOneOnlyWithReaders(
            String options, int expectedExitCode, String expectedText, String expectedReader) throws IOException {
        Path file = Files.writeString(directory.resolve("notes.md"), "old");
        importPath(file).requireOutput();
        client.putDocument(workspaceId, "pay.md", DocumentWrite.ofText("secret").withReaders(List.of("hr")));
        assertThat(importPath(file).requireOutput()).contains("1 unchanged");

        CommandResult result = importPath(Files.writeString(file, "secret"), options.split(" ", -1));

        assertThat(client.getDocument(workspaceId, "notes.md").orElseThrow())
                .extracting(Document::text, Document::readers)
                .containsExactly(expectedText, List.of(expectedReader));
        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    }

    @Test
    void waitNamesTheImportedPagesWithRejectedChunks() throws IOException {
        client.putDocument(workspaceId, "other", DocumentWrite.ofText("text"));
        String workspace = """
        {"freshness": {"searchable_version": 9007199254740991, "rejected_chunk_count": 3},
         "rejected_documents": [{"document_id": "a.md", "chunk_count": 1}, {"document_id": "other", "chunk_count": 2}]}
        """;

        CommandResult result = ScriptedProxy.runCommand(
                cluster,
                directory,
                (request, forwarder) -> request.startsWith("GET ") && !request.contains("/documents/")
                        ? new ScriptedProxy.Reply(200, "application/json", workspace)
                        : forwarder.get(),
                "import",
                "--wait",
                "--workspace",
                workspaceId,
                Files.writeString(directory.resolve("a.md"), "text").toString());

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).hasLineCount(1).contains("document \"a.md\"", "rejected 1 chunk");
    }

    @Test
    void filesKeepAttributesAndReportWhatTheyReplace() throws IOException {
        client.putDocument(
                workspaceId, "wiki/a.md", new DocumentWrite("edited", "Edited", null, Map.of("team", "hr"), null));
        client.putDocument(workspaceId, "wiki/b.md", DocumentWrite.ofText("text"));
        client.deleteDocument(workspaceId, "wiki/b.md");
        Files.writeString(directory.resolve("a.md"), "text");
        Files.writeString(directory.resolve("b.md"), "text");

        assertThat(importPath(directory, "--id-prefix", "wiki/").requireOutput())
                .contains(
                        "Replaced the text of 1 page: wiki/a.md",
                        "Replaced the title of 1 page: wiki/a.md",
                        "Undid the deletion of 1 page: wiki/b.md");
        assertThat(importPath(directory, "--id-prefix", "wiki/").requireOutput())
                .contains("2 unchanged");
        assertThat(client.getDocument(workspaceId, "wiki/a.md").orElseThrow().attributes())
                .containsEntry("team", "hr");
        assertThat(importPath(directory, "--id-prefix", "wiki/", "--overwrite").requireOutput())
                .contains("Replaced the attributes of 1 page: wiki/a.md");
    }

    @Test
    void keywordSearchFindsTheNameOfAFileThatStartsWithAHeading() throws IOException {
        String fileName = "Garden irrigation " + "0a".repeat(16) + ".MD";
        importPath(Files.writeString(directory.resolve(fileName), "# Overview\n\nWater twice a week."), "--wait")
                .requireOutput();

        assertThat(CommandResult.runOnCluster(
                                cluster, "search", "--workspace", workspaceId, "--mode", "keyword", "irrigation")
                        .requireOutput())
                .contains(fileName + "  \"Overview\"");
    }

    /** Returns an archive without compression, with its entries in the order of their names. */
    private static byte[] createArchive(Map<String, byte[]> contentsByName) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream archive = new ZipOutputStream(bytes)) {
            archive.setLevel(Deflater.NO_COMPRESSION);
            for (String name : new TreeSet<>(contentsByName.keySet())) {
                archive.putNextEntry(new ZipEntry(name));
                archive.write(contentsByName.get(name));
            }
        }
        return bytes.toByteArray();
    }

    private CommandResult importArchive(Map<String, byte[]> contentsByName) throws IOException {
        return importPath(Files.write(directory.resolve("input.zip"), createArchive(contentsByName)));
    }

    private CommandResult importPath(Path path, String... options) {
        return CommandResult.runOnCluster(
                cluster,
                Stream.concat(Stream.of("import", "--workspace", workspaceId, path.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    private List<String> listDocumentIds() {
        return client.listDocuments(workspaceId, 100, null).documents().stream()
                .map(DocumentPage.Entry::documentId)
                .toList();
    }
}
