package com.worthwise.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.cli.terminal.ProgressBar;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ImportSourceTest {
    private static final String TEXT = "# Café 𐀀\r\n\r\nMenu\0\n";

    private final Map<String, DocumentWrite> documents = new TreeMap<>();
    private final StringWriter errors = new StringWriter();
    private final ImportReport report = new ImportReport(new ProgressBar(new PrintWriter(errors)), 0);

    @TempDir
    Path directory;

    @Test
    void readsEveryEncodingThatHasByteOrderMark() throws IOException {
        Files.createDirectory(directory.resolve("sub dir"));
        Files.writeString(directory.resolve("sub dir/plain.MD"), TEXT);
        for (String encoding : List.of("UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE")) {
            Files.writeString(directory.resolve(encoding + ".txt"), "\uFEFF" + TEXT, Charset.forName(encoding));
        }
        readSource(new DirectorySource(directory, StandardCharsets.UTF_8, "w", ""));
        assertThat(documents).hasSize(5).containsKey("sub dir/plain.MD");
        assertThat(documents.values()).containsOnly(DocumentWrite.ofText(TEXT).withTitle("Café 𐀀"));
    }

    @Test
    void reportsUnreadableFilesAndContinues() throws IOException {
        Files.writeString(directory.resolve("latin.txt"), "one\ncafé", StandardCharsets.ISO_8859_1);
        Files.writeString(directory.resolve("wide.txt"), "no mark", StandardCharsets.UTF_16LE);
        Files.writeString(directory.resolve("large.md"), "x".repeat((4 << 20) + 1));
        Files.createSymbolicLink(directory.resolve("broken.md"), directory.resolve("absent"));
        Files.createSymbolicLink(directory.resolve("loop"), directory);
        Files.writeString(directory.resolve("image.png"), "");
        Files.writeString(directory.resolve("empty.md"), "");
        readSource(new DirectorySource(directory, StandardCharsets.UTF_8, "w", ""));
        assertThat(documents)
                .isEqualTo(Map.of("empty.md", DocumentWrite.ofText("").withTitle("empty")));
        assertThat(report.getSummary()).isEqualTo(new ImportReport.Summary(0, 0, 0, 0, 4, 2, 0, 0, Map.of()));
        assertThat(errors.toString())
                .contains(
                        "latin.txt: line 2 is not valid UTF-8",
                        "wide.txt: over a third",
                        "large.md: the text exceeds",
                        "broken.md: no such file");
    }

    @Test
    void readsGivenEncoding() throws IOException {
        Path file = Files.writeString(directory.resolve("price.txt"), "5 €", Charset.forName("windows-1252"));
        readSource(new DirectorySource(file, Charset.forName("windows-1252"), "w", ""));
        assertThat(documents.get("price.txt").text()).isEqualTo("5 €");
    }

    @Test
    void reportsInvalidLinesByNumberAndContinues() throws IOException {
        String lines = """
                {"document_id": 1, "text": "first", "title": null, "source_version": 7.0}

                {"document_id": "a", "text": "café"}
                {"document_id": "b", "text": "x", "reader": ["ann"]}
                {"document_id": "c", "text": "x", "readers": null}
                {"document_id": "d", "text": "x", "text": "y"}
                {"document_id": "e", "text": "x"} {"document_id": "f", "text": "x"}
                {"document_id": "g"}
                {"document_id": "h", "text": "truncated
                {"document_id": "last", "text": "", "readers": []}""";
        Path file = Files.writeString(
                directory.resolve("in.jsonl"), lines.replace("\n", "\r\n"), StandardCharsets.ISO_8859_1);
        readSource(new JsonLinesSource(file, StandardCharsets.UTF_8, "w", false));
        assertThat(documents)
                .isEqualTo(Map.of(
                        "1",
                        DocumentWrite.ofText("first").withSourceVersion(7),
                        "last",
                        DocumentWrite.ofText("").withReaders(List.of())));
        assertThat(errors.toString())
                .hasLineCount(7)
                .contains(
                        ":3: the line is not valid UTF-8",
                        ":4: unknown field \"reader\"",
                        ":5: field \"readers\"",
                        ":6: the line has invalid JSON",
                        ":7: the line has invalid JSON",
                        ":8: field \"text\" is missing",
                        ":9: the line has invalid JSON");
    }

    @Test
    void explainsJsonArray() throws IOException {
        readSource(new JsonLinesSource(
                Files.writeString(directory.resolve("in.json"), "[\n  {\n  }\n]"), StandardCharsets.UTF_8, "w", false));
        assertThat(errors.toString()).hasLineCount(1).contains("jq -c '.[]'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ---;title: Plan;---;# Heading                     | Plan
            --- ;Title: "A \\"b\\": c" # note;...;            | A "b": c
            ---;title: >;  two;  lines;---                    | two lines
            ---;title: 2027-01-08;---;                        | 2027-01-08
            ---;title: Plan: 2027;---;                        | Plan: 2027
            ---;tags: [a;title: 'Plan';---;                   | Plan
            ---;title:;book:;  title: Other;---;;# Heading    | Heading
            ---;tags: a;---;text;---;# Later                  | Café
            ---;---;# Heading                                 | Heading
            Heading;=======;text                              | Heading
            ## Heading;text                                   | Heading
            +++;title = "A \\"b\\"" # note;+++;# Heading        | A "b"
            +++;[extra];title = 'Other';+++;;# Heading        | Heading
            text;title: No;# Later                            | Café
            """)
    void findsTitle(String lines, String expectedTitle) {
        for (String lineEnding : List.of("\n", "\r\n")) {
            assertThat(PageTitles.findTitle(lines.replace(";", lineEnding), "Cafe\u0301 " + "0a".repeat(16) + ".md"))
                    .isEqualTo(expectedTitle);
        }
    }

    @Test
    void omitsTheRootDirectoryOfANotionExport() throws IOException {
        Path root = Files.createDirectory(directory.resolve("Export-11111111-aaaa-4aaa-8aaa-111111111111"));
        Files.writeString(root.resolve("page.md"), TEXT);

        readSource(new DirectorySource(directory, UTF_8, "w", ""));

        assertThat(documents).containsOnlyKeys("page.md");
    }

    @Test
    void refusesALineThatReliesOnReadersInSingleQuotes() throws IOException {
        Path file = Files.writeString(directory.resolve("in.jsonl"), """
                {'document_id': 'a', 'text': 'x', 'readers': ['hr']}
                {"document_id": "a", "text": "y"}
                """);

        readSource(new JsonLinesSource(file, UTF_8, "w", false));

        assertThat(errors.toString()).contains("in.jsonl:2: not imported, because it has no \"readers\"");
    }

    @Test
    void givesLongPathsDistinctValidIds() throws IOException {
        for (String name : List.of("a", "b")) {
            Path parent = Files.createDirectories(
                    directory.resolve("語".repeat(60)).resolve(name).resolve("😀".repeat(40)));
            Files.writeString(parent.resolve("page.md"), name);
        }
        Files.writeString(directory.resolve("line\nbreak.md"), "");

        readSource(new DirectorySource(directory, StandardCharsets.UTF_8, "w", ""));

        assertThat(documents.keySet())
                .hasSize(3)
                .allMatch(id -> id.getBytes(UTF_8).length <= 256 && id.matches("[^\\n\uFFFD]+\\.md"));
    }

    @Test
    void readsNestedArchivesOfMacOsAndWindows() throws IOException {
        byte[] text = TEXT.getBytes(UTF_8);
        String undeclaredUtf8 = new String("mac/café.md".getBytes(UTF_8), StandardCharsets.ISO_8859_1);
        byte[] archive = createArchive(
                UTF_8,
                Map.of(
                        "Part-1.zip",
                                createArchive(
                                        StandardCharsets.ISO_8859_1,
                                        Map.of(undeclaredUtf8, text, "__MACOSX/mac/._a.md", text, "mac/", new byte[0])),
                        "Part-2.zip",
                                createArchive(
                                        Charset.forName("IBM437"),
                                        Map.of("windows\\café.md", text, "windows\\.trash\\a.md", text)),
                        "Part-3.zip", createArchive(UTF_8, Map.of("./語.md", text, "attachment.zip", text))));

        readSource(new ZipSource(Files.write(directory.resolve("export.zip"), archive), UTF_8, "w", ""));

        assertThat(documents).containsOnlyKeys("mac/café.md", "windows/café.md", "語.md");
        assertThat(documents.values()).containsOnly(DocumentWrite.ofText(TEXT).withTitle("Café 𐀀"));
        assertThat(report.getSummary()).isEqualTo(new ImportReport.Summary(0, 0, 0, 0, 0, 3, 2, 0, Map.of()));
    }

    @Test
    void reportsTruncatedArchiveAndOtherBinaryFileOnce() throws IOException {
        Path file = Files.write(
                directory.resolve("cut.zip"),
                Arrays.copyOf(createArchive(UTF_8, Map.of("a\nb\nc.md", new byte[9])), 60));

        readSource(new ZipSource(file, UTF_8, "w", ""));
        readSource(new JsonLinesSource(file, UTF_8, "w", false));

        assertThat(errors.toString()).hasLineCount(2).contains("cannot read the zip archive", "the file is not text");
    }

    @Test
    void reportsEntryThatIsCompressedWithXz() throws IOException {
        byte[] archive = createArchive(UTF_8, Map.of("a.md", new byte[9]));
        int methodOffset = new String(archive, StandardCharsets.ISO_8859_1).indexOf("PK\1\2") + 10;
        archive[methodOffset] = 95;

        readSource(new ZipSource(Files.write(directory.resolve("xz.zip"), archive), UTF_8, "w", ""));

        assertThat(errors.toString()).contains("xz.zip/a.md: ", "XZ is not supported");
    }

    @Test
    void deletionCancelsTheLinesOfAWorkspaceWhoseIdIsAFieldName() throws IOException {
        Path file = Files.writeString(directory.resolve("backup.jsonl"), """
                {"workspace_id": "document_id", "document_id": "a", "text": "cancelled"}
                {"workspace_id": "document_id", "deleted": true, "deleted_version": 0}
                """);
        List<ImportRecord> records = new ArrayList<>();

        new JsonLinesSource(file, UTF_8, null, false).readRecords(records::add, report);

        assertThat(records).singleElement().isInstanceOf(ImportRecord.OfWorkspace.class);
    }

    @Test
    void deleteWithoutADocumentIdInAFeedDeletesNoWorkspace() throws IOException {
        Path file = Files.writeString(directory.resolve("feed.jsonl"), """
                {"workspace_id":"acme","document_id":"a","text":"secret","readers":["hr"]}
                {"workspace_id":"acme","deleted":true}
                """);

        readSource(new JsonLinesSource(file, UTF_8, null, false));

        assertThat(documents).containsOnlyKeys("a");
        assertThat(errors.toString()).contains("feed.jsonl:2: field \"document_id\" is missing");
    }

    private static byte[] createArchive(Charset nameEncoding, Map<String, byte[]> contentsByName) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream archive = new ZipOutputStream(bytes, nameEncoding)) {
            for (Map.Entry<String, byte[]> entry : contentsByName.entrySet()) {
                archive.putNextEntry(new ZipEntry(entry.getKey()));
                archive.write(entry.getValue());
            }
        }
        return bytes.toByteArray();
    }

    private void readSource(ImportSource source) throws IOException {
        source.readRecords(
                record -> {
                    DocumentRecord document = ((ImportRecord.OfDocument) record).document();
                    documents.put(
                            document.documentId(),
                            new DocumentWrite(
                                    document.text(),
                                    document.title(),
                                    document.readers(),
                                    document.attributes(),
                                    document.sourceVersion()));
                },
                report);
    }
}
