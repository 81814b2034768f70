package com.worthwise.system.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports that must neither lose a page silently nor widen its readers. */
@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class ImportFailureTest {
    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    @TempDir
    Path directory;

    ImportFailureTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @ParameterizedTest
    @EnumSource(names = {"Never", "Always"})
    void reportsADamagedCentralDirectory(Zip64Mode mode) throws IOException {
        Path archive = createArchive(mode, "a.md", "b.md");
        importPath(archive).requireOutput();
        byte[] bytes = Files.readAllBytes(archive);
        if (mode == Zip64Mode.Always) {
            // Leaves the entry count to the Zip64 end record.
            bytes[bytes.length - 12] = -1;
            bytes[bytes.length - 11] = -1;
            importPath(Files.write(archive, bytes)).requireOutput();
        }
        bytes[new String(bytes, ISO_8859_1).lastIndexOf("PK\1\2")] = 0;

        CommandResult result = importPath(Files.write(archive, bytes));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("central directory of the zip archive is damaged");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'attributes': {'a': [null]}",
                "'title': 7",
                "'title': 'é'",
                "'attributes': {'a': 1, 'a': 2}",
                "'title"
            })
    void refusesALineThatReliesOnTheReadersOfAFailedOne(String invalidField) throws IOException {
        String lines = """
                {'document_id': 'a', 'text': 'one', 'readers': ['hr'], %1$s}
                {'document_id': 'a', 'text': 'two'}
                {'document_id': 'b', 'text': 'one', 'readers': ['hr'], %1$s}
                {'document_id': 'b', 'text': 'two', 'readers': ['hr']}
                {'document_id': 'b', 'text': 'three'}
                """.formatted(invalidField);

        CommandResult result =
                importPath(Files.writeString(directory.resolve("in.jsonl"), lines.replace('\'', '"'), ISO_8859_1));

        assertThat(client.getDocument(workspaceId, "a")).isEmpty();
        assertThat(client.getDocument(workspaceId, "b").orElseThrow().text()).isEqualTo("three");
        assertThat(result.errors()).contains("in.jsonl:2: not imported", "in.jsonl:1 were not applied");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'attributes': {'a': {}}", "'title': 'LONG'", "'title': 7", "'title': 'é'", "'title"})
    void refusedLineRestrictsTheStoredPageAndStaysRetryable(String invalidField) throws IOException {
        client.putDocument(workspaceId, "a", new DocumentWrite("one", "", List.of("*"), Map.of(), 1L));
        String fields = "{'document_id': 'a', 'text': 'two', 'source_version': 2, 'readers': ['hr']";
        String line = fields + ", " + invalidField.replace("LONG", "x".repeat(5000)) + "}";
        Path file = Files.writeString(directory.resolve("in.jsonl"), line.replace('\'', '"'), ISO_8859_1);

        assertThat(importPath(file).exitCode()).isEqualTo(1);
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("hr");

        importPath(Files.writeString(file, fields.replace('\'', '"') + "}")).requireOutput();
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().text()).isEqualTo("two");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lineWithAFractionAsItsIdRestrictsThePageOrItsTombstone(boolean deleted) throws IOException {
        client.putDocument(workspaceId, "7", DocumentWrite.ofText("one"));
        if (deleted) {
            client.deleteDocument(workspaceId, "7");
        }
        String line = "{'document_id': 7.0, 'text': 'two', 'readers': ['hr']}".replace('\'', '"');

        assertThat(importPath(Files.writeString(directory.resolve("in.jsonl"), line))
                        .exitCode())
                .isEqualTo(1);

        client.putDocument(workspaceId, "7", DocumentWrite.ofText("three"));
        assertThat(client.getDocument(workspaceId, "7").orElseThrow().readers()).containsExactly("hr");
    }

    @Test
    void refusesALineThatReliesOnOneThatWasTruncatedBeforeItsReaders() throws IOException {
        String lines = "{'document_id': 'a', 'text': 'on\n{'document_id': 'a', 'text': 'two'}".replace('\'', '"');

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(result.errors()).contains("in.jsonl:2: not imported");
        assertThat(client.getDocument(workspaceId, "a")).isEmpty();
    }

    @Test
    void exportFromBeforeADeletionChangesNoOlderField() throws IOException {
        client.putDocument(workspaceId, "a", new DocumentWrite("deleted", "", List.of("bob"), Map.of(), 5L));
        Path export = Files.writeString(
                directory.resolve("export.jsonl"),
                CommandResult.runOnCluster(cluster, "export", "--workspace", workspaceId)
                        .requireOutput());
        client.reopenWorkspace(workspaceId, client.deleteWorkspace(workspaceId).version());
        client.putDocument(workspaceId, "a", new DocumentWrite("new", "", List.of("ann"), Map.of(), 1L));
        long version = client.patchDocument(
                        workspaceId, "a", DocumentWrite.EMPTY.withTitle("New").withSourceVersion(6))
                .version();

        assertThat(importPath(export).errors()).contains("has been deleted and reopened");

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().version()).isEqualTo(version);
    }

    @Test
    void namesADamagedLengthInAnArchive() throws IOException {
        Path archive = createArchive(Zip64Mode.Never, "a.md");
        byte[] bytes = Files.readAllBytes(archive);
        // The high byte of the name's length in the central directory.
        bytes[new String(bytes, ISO_8859_1).lastIndexOf("PK\1\2") + 29] = 100;

        assertThat(importPath(Files.write(archive, bytes)).errors()).contains("a length in it is damaged");
    }

    @Test
    void lineThatWaitsForTheBacklogRestrictsTheStoredPageFirst() throws IOException {
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("one"));
        String line = "{'document_id': 'a', 'text': 'two', 'readers': ['hr'], 'attributes': {'due': null}}";
        String refusal = "{'results': [{'status': 429, 'code': 'backlog_full', 'detail': 'full', 'retryable': true}]}";

        ScriptedProxy.runCommand(
                        cluster,
                        directory,
                        (request, forwarder) -> request.contains("\"restore\"")
                                        && client.getDocument(workspaceId, "a")
                                                .orElseThrow()
                                                .readers()
                                                .contains("*")
                                ? new ScriptedProxy.Reply(200, "application/json", refusal.replace('\'', '"'))
                                : forwarder.get(),
                        "import",
                        "--retry-timeout",
                        "100ms",
                        "--workspace",
                        workspaceId,
                        Files.writeString(directory.resolve("in.jsonl"), line.replace('\'', '"'))
                                .toString())
                .requireOutput();

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().text()).isEqualTo("two");
    }

    @Test
    void reportsATruncatedArchiveThatEndsWithAnInnerArchive() throws IOException {
        byte[] part = Files.readAllBytes(createArchive(Zip64Mode.Never, "a.md"));
        Path file = directory.resolve("parts.zip");
        try (ZipArchiveOutputStream archive = new ZipArchiveOutputStream(file)) {
            archive.setMethod(ZipArchiveOutputStream.STORED);
            for (int index = 0; index < 2; index++) {
                archive.putArchiveEntry(new ZipArchiveEntry("part" + index + ".zip"));
                archive.write(part);
                archive.closeArchiveEntry();
            }
        }
        importPath(file).requireOutput();
        String content = Files.readString(file, ISO_8859_1);

        CommandResult result =
                importPath(Files.writeString(file, content.substring(0, content.indexOf("part1.zip")), ISO_8859_1));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("truncated");
    }

    @Test
    void updatesThePageWhoseDirectoriesHaveMixedNormalForms() throws IOException {
        String storedId = "Büro/Vertra\u0308ge/a.md";
        client.putDocument(workspaceId, storedId, DocumentWrite.ofText("outdated"));

        importPath(createArchive(Zip64Mode.Never, "Büro/Verträge/a.md")).requireOutput();

        assertThat(client.listDocuments(workspaceId, 10, null).documents())
                .extracting(DocumentPage.Entry::documentId)
                .containsExactly(storedId);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, Integer.MAX_VALUE})
    void waitOutlastsAShortOutageAndReportsAfterALongOne(int failedReadCount) throws IOException {
        Path page = Files.writeString(directory.resolve("a.md"), "text");
        AtomicInteger readCount = new AtomicInteger();

        CommandResult result = ScriptedProxy.runCommand(
                cluster,
                directory,
                (request, forwarder) -> request.startsWith("GET ") && readCount.incrementAndGet() <= failedReadCount
                        ? ScriptedProxy.Reply.BAD_GATEWAY
                        : forwarder.get(),
                "import",
                "--wait",
                "--retry-timeout",
                "10ms",
                "--workspace",
                workspaceId,
                page.toString());

        assertThat(result.output()).contains("1 applied");
        assertThat(result.exitCode()).isEqualTo(failedReadCount == 3 ? 0 : 1);
    }

    @Test
    void appliesReadersThatFollowAHigherSourceVersionWithoutThem() throws IOException {
        String lines = """
                {"document_id": "a", "text": "two", "source_version": 2}
                {"document_id": "a", "text": "one", "source_version": 1, "readers": ["hr"]}
                """;

        importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("hr");
    }

    @Test
    void staleReadersNeitherReplaceNewerOnesNorAreLostAtATombstone() throws IOException {
        String lines = """
                {"document_id": "a", "text": "two", "source_version": 2, "readers": ["ann"]}
                {"document_id": "a", "text": "one", "source_version": 1, "readers": ["hr"]}
                {"document_id": "b", "deleted": true, "source_version": 2}
                {"document_id": "b", "text": "one", "source_version": 1, "readers": ["hr"], "field_sources": {"text": "none"}}
                {"document_id": "b", "text": "three", "source_version": 3}
                """;

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("ann");
        assertThat(client.getDocument(workspaceId, "b")).isEmpty();
        assertThat(result.errors()).contains("in.jsonl:5: not imported");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void exportedRestrictionNarrowsAnOlderPut(boolean precedesImport) throws IOException {
        String line = """
                {"document_id": "a", "text": "one", "source_version": 1, "readers": ["hr"], \
                "field_sources": {"restrictions": "5:{\\"restrictions\\":[[5,[\\"hr\\"]]]}"}}
                """;
        DocumentWrite olderPut =
                DocumentWrite.ofText("three").withReaders(List.of("*")).withSourceVersion(3);
        if (precedesImport) {
            client.putDocument(workspaceId, "a", olderPut);
        }

        importPath(Files.writeString(directory.resolve("in.jsonl"), line));
        if (!precedesImport) {
            client.putDocument(workspaceId, "a", olderPut);
        }

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("hr");
    }

    /** The record's readers are older than the stored ones, and its restriction is newer. */
    @ParameterizedTest
    @ValueSource(strings = {"\"text\": \"one\", \"source_version\": 1", "\"deleted\": true"})
    void refusedRecordAppliesTheListOfItsRestriction(String fields) throws IOException {
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText("five").withReaders(List.of("*")).withSourceVersion(5));
        String restrictions = "10:{'restrictions':[[10,['ann','bob']]]}".replace("'", "\\\"");
        String lines = """
                {"export": "start"}
                {"document_id": "a", %s, "readers": ["ann"], "field_sources": {"restrictions": "%s"}}
                {"export": "end", "line_count": 1}
                """.formatted(fields, restrictions);

        importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("ann", "bob");
    }

    @Test
    void olderPutUndoesNoRestrictionOfARefusedLine() throws IOException {
        DocumentWrite publicPut = DocumentWrite.ofText("one").withReaders(List.of("*"));
        client.putDocument(workspaceId, "a", publicPut.withSourceVersion(1));
        String line = """
                {"document_id": "a", "text": "five", "title": "%s", "source_version": 5, "readers": ["hr"]}
                """.formatted("x".repeat(5000));

        importPath(Files.writeString(directory.resolve("in.jsonl"), line));
        client.putDocument(workspaceId, "a", publicPut.withSourceVersion(3));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("hr");
    }

    @Test
    void tombstoneKeepsTheReadersOfAStaleLineForALaterPut() throws IOException {
        String lines = """
                {"document_id": "a", "deleted": true, "source_version": 2}
                {"document_id": "a", "text": "one", "source_version": 1, "readers": ["hr"]}
                """;

        importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a")).isEmpty();
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("three").withSourceVersion(3));
        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("hr");
    }

    @ParameterizedTest
    @CsvSource({"1, hr", "3, *"})
    void exportedReadersReplaceOnlyThoseOfALowerSourceVersion(long storedReadersVersion, String expectedReader)
            throws IOException {
        String sourceId = ClusterExtension.createWorkspaceId();
        client.putDocument(
                sourceId,
                "a",
                DocumentWrite.ofText("two").withReaders(List.of("hr")).withSourceVersion(2));
        client.putDocument(sourceId, "a", DocumentWrite.ofText("four").withSourceVersion(4));
        String lines = CommandResult.runOnCluster(cluster, "export", "--workspace", sourceId)
                .requireOutput();
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText("public").withReaders(List.of("*")).withSourceVersion(storedReadersVersion));
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("five").withSourceVersion(5));

        importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        Document document = client.getDocument(workspaceId, "a").orElseThrow();
        assertThat(document.readers()).containsExactly(expectedReader);
        assertThat(document.text()).isEqualTo("five");
    }

    @Test
    void refusesALineThatReliesOnTheReadersOfAConflictingOne() throws IOException {
        String lines = """
                {"document_id": "a", "text": "two", "source_version": 2}
                {"document_id": "a", "text": "other", "source_version": 2, "readers": ["hr"]}
                {"document_id": "a", "text": "three", "source_version": 3}
                """;

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().text()).isEqualTo("two");
        assertThat(result.errors()).contains("in.jsonl:3: not imported");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'text': 'redacted'",
                "'text': 'redacted', 'field_sources': {'attributes': 'none'}",
                "'deleted': true"
            })
    void readersOfARefusedLineNeverReadTheTextThatItReplaces(String fields) throws IOException {
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText("secret").withReaders(List.of("ann")).withSourceVersion(1));
        client.patchDocument(
                workspaceId, "a", DocumentWrite.EMPTY.withTitle("Three").withSourceVersion(3));
        String line = "{'document_id': 'a', 'source_version': 2, 'readers': ['ann', 'guest'], " + fields + "}";

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), line.replace('\'', '"')));

        Document document = client.getDocument(workspaceId, "a").orElseThrow();
        assertThat(document.readers().contains("guest"))
                .isEqualTo(document.text().equals("redacted"));
        assertThat(result.errors()).contains("409 stale_source_version");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'text': 'redacted', 'source_version': 3, 'field_sources': {'readers': '2:'}",
                "'text': 'redacted', 'source_version': 2, 'field_sources': {'text': '1:', 'title': '1:', 'attributes': '1:'}",
                "'text': 'secret', 'title': 'Redacted', 'source_version': 2, 'field_sources': {'text': '1:', 'attributes': '1:'}"
            })
    void exportedReadersNeverReadAFieldThatTheirRecordReplaces(String fields) throws IOException {
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText("secret")
                        .withTitle("Secret")
                        .withReaders(List.of("ann"))
                        .withSourceVersion(1));
        client.patchDocument(
                workspaceId,
                "a",
                DocumentWrite.EMPTY.withAttributes(Map.of("n", 3)).withSourceVersion(3));
        String line = "{'document_id': 'a', 'readers': ['ann', 'guest'], " + fields + "}";

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), line.replace('\'', '"')));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).containsExactly("ann");
        assertThat(result.errors()).contains("its readers were not applied");
    }

    @Test
    void staleTitleDoesNotHideAConflictOfTheAttributes() throws IOException {
        String sourceId = ClusterExtension.createWorkspaceId();
        for (String id : List.of(sourceId, workspaceId)) {
            client.putDocument(id, "a", new DocumentWrite("text", "Old", List.of("ann"), Map.of("salary", 9), 1L));
        }
        client.patchDocument(
                workspaceId, "a", DocumentWrite.EMPTY.withTitle("New").withSourceVersion(2));
        client.patchDocument(sourceId, "a", DocumentWrite.EMPTY.withAttributes(Map.of()));
        client.patchDocument(
                sourceId, "a", DocumentWrite.EMPTY.withReaders(List.of("guest")).withSourceVersion(3));
        String lines = CommandResult.runOnCluster(cluster, "export", "--workspace", sourceId)
                .requireOutput();

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).isEmpty();
        assertThat(result.errors()).contains("source_version_conflict", "its readers were not applied");
    }

    @Test
    void undoneDeleteDoesNotProveANewerText() throws IOException {
        String sourceId = ClusterExtension.createWorkspaceId();
        for (String id : List.of(sourceId, workspaceId)) {
            client.putDocument(id, "a", new DocumentWrite("draft", "", List.of("hr"), Map.of(), 1L));
            client.writeBatch(List.of(WriteOperation.delete(id, "a").withSourceVersion(2)));
            client.putDocument(id, "a", DocumentWrite.ofText("secret"));
        }
        client.putDocument(sourceId, "a", DocumentWrite.ofText("redacted").withSourceVersion(3));
        client.patchDocument(
                sourceId, "a", DocumentWrite.EMPTY.withReaders(List.of("guest")).withSourceVersion(5));
        client.patchDocument(
                workspaceId, "a", DocumentWrite.EMPTY.withTitle("New").withSourceVersion(6));
        String lines = CommandResult.runOnCluster(cluster, "export", "--workspace", sourceId)
                .requireOutput();

        CommandResult result = importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().readers()).isEmpty();
        assertThat(result.errors()).contains("its readers were not applied");
    }

    @Test
    void olderReadersDoNotReplaceThoseOfAnInvalidLine() throws IOException {
        String lines = """
                {"document_id": "a", "text": "two", "source_version": 2, "readers": ["*"]}
                {"document_id": "a", "text": "three", "source_version": 3, "readers": "ann"}
                {"document_id": "a", "text": "one", "source_version": 1, "readers": ["bob"]}
                {"document_id": "a", "text": "four", "source_version": 4}
                {"document_id": "b", "text": "three", "source_version": 3, "readers": "ann"}
                {"document_id": "b", "text": "three", "source_version": 3, "readers": ["ann"]}
                {"document_id": "b", "text": "four", "source_version": 4}
                """;

        importPath(Files.writeString(directory.resolve("in.jsonl"), lines));

        assertThat(client.getDocument(workspaceId, "a").orElseThrow().text()).isEqualTo("two");
        assertThat(client.getDocument(workspaceId, "b").orElseThrow().text()).isEqualTo("four");
    }

    @Test
    void refusedLineDoesNotBlockThePutWithItsSourceVersion() throws IOException {
        client.putDocument(workspaceId, "a", DocumentWrite.ofText("one").withSourceVersion(1));
        client.patchDocument(
                workspaceId, "a", DocumentWrite.EMPTY.withTitle("Five").withSourceVersion(5));
        String line = """
                {"document_id": "a", "text": "three", "source_version": 3, "readers": ["hr"]}
                """;

        importPath(Files.writeString(directory.resolve("in.jsonl"), line));
        client.putDocument(
                workspaceId,
                "a",
                DocumentWrite.ofText("three").withReaders(List.of("hr")).withSourceVersion(3));

        Document document = client.getDocument(workspaceId, "a").orElseThrow();
        assertThat(document.text()).isEqualTo("three");
        assertThat(document.title()).isEqualTo("Five");
        assertThat(document.readers()).containsExactly("hr");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.me", "c.md"})
    void reportsADamagedNameInTheCentralDirectory(String damagedName) throws IOException {
        Path archive = createArchive(Zip64Mode.Never, "a.md", "b.md");
        StringBuilder content = new StringBuilder(Files.readString(archive, ISO_8859_1));
        int nameOffset = content.lastIndexOf("b.md");
        content.replace(nameOffset, nameOffset + damagedName.length(), damagedName);

        CommandResult result = importPath(Files.writeString(archive, content, ISO_8859_1));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains(damagedName + ": the zip archive is damaged");
        assertThat(client.listDocuments(workspaceId, 10, null).documents())
                .extracting(DocumentPage.Entry::documentId)
                .containsExactly("a.md");
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, 2})
    void reportsANameLengthThatTurnsAPageIntoADirectory(byte nameLength) throws IOException {
        Path archive = createArchive(Zip64Mode.Never, "a.md", "x/b.md");
        byte[] bytes = Files.readAllBytes(archive);
        bytes[new String(bytes, ISO_8859_1).lastIndexOf("PK\1\2") + 28] = nameLength;

        CommandResult result = importPath(Files.write(archive, bytes));

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("the zip archive is damaged");
        assertThat(client.getDocument(workspaceId, "a.md")).isPresent();
    }

    @Test
    void continuesAfterAPartWithANegativeZip64Offset() throws IOException {
        byte[] damagedPart = Files.readAllBytes(createArchive(Zip64Mode.Always, "a.md"));
        damagedPart[new String(damagedPart, ISO_8859_1).lastIndexOf("PK\6\6") + 55] = Byte.MIN_VALUE;
        List<byte[]> parts = List.of(damagedPart, Files.readAllBytes(createArchive(Zip64Mode.Never, "b.md")));
        Path file = directory.resolve("parts.zip");
        try (ZipArchiveOutputStream archive = new ZipArchiveOutputStream(file)) {
            for (int index = 0; index < parts.size(); index++) {
                archive.putArchiveEntry(new ZipArchiveEntry(index + ".zip"));
                archive.write(parts.get(index));
                archive.closeArchiveEntry();
            }
        }

        CommandResult result = importPath(file);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("0.zip: cannot read the zip archive");
        assertThat(client.getDocument(workspaceId, "b.md")).isPresent();
    }

    private Path createArchive(Zip64Mode mode, String... names) throws IOException {
        Path file = directory.resolve("pages.zip");
        try (ZipArchiveOutputStream archive = new ZipArchiveOutputStream(file)) {
            archive.setUseZip64(mode);
            for (String name : names) {
                archive.putArchiveEntry(new ZipArchiveEntry(name));
                archive.write('x');
                archive.closeArchiveEntry();
            }
        }
        return file;
    }

    private CommandResult importPath(Path path) {
        return CommandResult.runOnCluster(cluster, "import", "--workspace", workspaceId, path.toString());
    }
}
