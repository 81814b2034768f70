package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.cli.WorthwiseMain;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WorkspaceDeletion;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.system.ClusterExtension;
import com.worthwise.system.cli.ScriptedProxy.Interceptor;
import com.worthwise.system.cli.ScriptedProxy.Reply;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Import and export while requests are lost or delayed, and while other clients write. */
@ExtendWith(ClusterExtension.class)
@Timeout(300)
final class TransferFaultTest {
    private static final String RESTORE = "\"restore\"";
    private static final String PAGE_LINE = "{'document_id': 'page', 'text': 'imported'}\n";
    private static final Interceptor FORWARD_ALL = (_, forwarder) -> forwarder.get();

    private final String workspaceId = ClusterExtension.createWorkspaceId();
    private final String sourceId = ClusterExtension.createWorkspaceId();
    private final List<Supplier<Reply>> abandonedRequests = new CopyOnWriteArrayList<>();
    private final LocalCluster cluster;
    private final WorthwiseClient client;

    @TempDir
    Path directory;

    TransferFaultTest(LocalCluster cluster, WorthwiseClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    @Test
    void abandonedRestoreDoesNotUndoALaterLine() throws IOException {
        importLines(PAGE_LINE + "{'document_id': 'page', 'deleted': true}", abandonFirst(RESTORE, () -> {}))
                .requireOutput();
        deliverAbandonedRequest();

        assertThat(client.getDocument(workspaceId, "page")).isEmpty();
    }

    @Test
    void resendDoesNotOverwriteALaterEdit() throws IOException {
        CommandResult result = importLines(PAGE_LINE, abandonFirst(RESTORE, () -> {
            deliverAbandonedRequest();
            putPage(workspaceId, "edited");
        }));

        assertThat(readPage()).isEqualTo("edited");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains(":1: an attempt without a response", "412 version_mismatch");
    }

    @Test
    void resendDoesNotApplyAfterAReopening() throws IOException {
        CommandResult result = importLines(PAGE_LINE, abandonFirst(RESTORE, () -> {
            deliverAbandonedRequest();
            deleteAndReopen(workspaceId);
        }));

        assertThat(client.getDocument(workspaceId, "page")).isEmpty();
        assertThat(result.exitCode()).isEqualTo(1);
    }

    @Test
    void importDoesNotContinueAfterAReopening() throws IOException {
        AtomicBoolean reopened = new AtomicBoolean();
        String lines = "{'document_id': 'page', 'text': 'first', 'readers': ['ann']}\n" + PAGE_LINE;
        CommandResult result = importLines(lines, (request, forwarder) -> {
            if (request.contains("imported") && !reopened.getAndSet(true)) {
                deleteAndReopen(workspaceId);
            }
            return forwarder.get();
        });

        assertThat(client.getDocument(workspaceId, "page")).isEmpty();
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("workspace_reopened");

        importLines(lines, FORWARD_ALL).requireOutput();
        assertThat(readPage()).isEqualTo("imported");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "patch"})
    void readersOfAStaleLineDoNotApplyAfterAReopening(String operationName) throws IOException {
        client.putDocument(workspaceId, "page", DocumentWrite.ofText("two").withSourceVersion(2));
        String line = "{'document_id': 'page', 'text': 'one', 'source_version': 1, 'readers': ['ann']"
                + (operationName.equals("patch") ? ", 'field_sources': {'text': 'none'}}" : "}");
        CommandResult result = importLines(
                line,
                abandonFirst(
                        "\"op\":\"" + operationName + "\",\"workspace_id\":\"" + workspaceId
                                + "\",\"document_id\":\"page\"",
                        () -> {
                            deleteAndReopen(workspaceId);
                            putPage(workspaceId, "new");
                        }));
        deliverAbandonedRequest();

        assertThat(client.getDocument(workspaceId, "page").orElseThrow().readers())
                .containsExactly("*");
        assertThat(result.errors()).contains("workspace_reopened");
    }

    @Test
    void reopenedLineKeepsThePagesThatClientsAddedAfterAnImport() throws IOException {
        deleteAndReopen(sourceId);
        importLines(PAGE_LINE, FORWARD_ALL).requireOutput();
        client.putDocument(workspaceId, "later", DocumentWrite.ofText("kept"));

        CommandResult result = importLines(exportSource(() -> {}), FORWARD_ALL, "--overwrite");

        assertThat(client.getDocument(workspaceId, "later")).isPresent();
        assertThat(result.exitCode()).isEqualTo(1);
    }

    @Test
    void differentDeletionsWithoutTimesAreReported() throws IOException {
        String line =
                "{'workspace_id': '" + workspaceId + "', 'deleted': false, 'reopened': true, 'deleted_version': 9}\n";
        importLines(line + PAGE_LINE, FORWARD_ALL).requireOutput();
        importLines(line, FORWARD_ALL).requireOutput();

        CommandResult result = importLines(line.replace(": 9}", ": 20}"), FORWARD_ALL, "--overwrite");

        assertThat(result.errors()).contains("but not here");
        assertThat(readPage()).isEqualTo("imported");
    }

    @Test
    void firstAttemptReplacesAnEditThatPrecedesIt() throws IOException {
        AtomicBoolean edited = new AtomicBoolean();
        importLines(PAGE_LINE, (request, forwarder) -> {
                    if (request.contains(RESTORE) && !edited.getAndSet(true)) {
                        putPage(workspaceId, "edited");
                    }
                    return forwarder.get();
                })
                .requireOutput();

        assertThat(readPage()).isEqualTo("imported");
    }

    @Test
    void importWaitsForItsRetryTimeoutsBehindAProxy() throws IOException {
        putPage(workspaceId, "outdated");
        AtomicInteger restoreCount = new AtomicInteger();
        Interceptor outage = (request, forwarder) ->
                request.contains(RESTORE) && restoreCount.incrementAndGet() <= 6 ? Reply.BAD_GATEWAY : forwarder.get();

        importLines(PAGE_LINE, outage, "--retry-timeout", "60s").requireOutput();

        assertThat(readPage()).isEqualTo("imported");
    }

    @Test
    void importStopsAfterItsRetryTimeoutsBehindAProxy() throws IOException {
        assertThat(importLines(PAGE_LINE, (_, _) -> Reply.BAD_GATEWAY, "--retry-timeout", "10ms")
                        .errors())
                .contains("the import stopped", "answered 502");
    }

    @Test
    void restoredWorkspaceRemembersItsDeletion() throws IOException {
        deleteAndReopen(sourceId);
        putPage(sourceId, "new");
        String lines = exportSource(() -> {});

        importLines(lines, abandonFirst("DELETE ", () -> {})).requireOutput();

        assertThat(deliverAbandonedRequest().status()).isEqualTo(412);
        assertThat(readPage()).isEqualTo("new");
        assertThat(importLines(lines, FORWARD_ALL).requireOutput()).contains("0 applied, 2 unchanged");
        ScriptedProxy.runCommand(
                cluster,
                directory,
                abandonFirst("if_deleted_version=0", () -> {}),
                "put",
                "late",
                "--text",
                "secret",
                "--source-version",
                "1",
                "--workspace",
                workspaceId,
                "--retry-timeout",
                "1ms");
        assertThat(deliverAbandonedRequest().body()).contains("workspace_reopened");
    }

    @Test
    void reopenedLineNeverEmptiesALiveWorkspace() throws IOException {
        deleteAndReopen(sourceId);
        putPage(workspaceId, "kept");

        CommandResult result = importLines(exportSource(() -> {}), FORWARD_ALL, "--overwrite");

        assertThat(result.errors()).contains("was deleted and reopened before the export");
        assertThat(readPage()).isEqualTo("kept");
    }

    @Test
    void workspaceThatIsDeletedDuringTheExportIsRestoredAsDeleted() throws IOException {
        fillTwoListings();

        importLines(exportSource(() -> client.deleteWorkspace(sourceId)), FORWARD_ALL, "--wait")
                .requireOutput();

        assertThatThrownBy(() -> client.getWorkspace(workspaceId)).hasMessageContaining("410 workspace_deleted");
    }

    @Test
    void workspaceThatIsReopenedDuringTheExportIsRestoredWithoutItsDeletedPages() throws IOException {
        fillTwoListings();
        String lines = exportSource(() -> {
            deleteAndReopen(sourceId);
            putPage(sourceId, "new");
        });

        importLines(lines, FORWARD_ALL).requireOutput();

        assertThat(client.listDocuments(workspaceId, 10, null).documents())
                .extracting(DocumentPage.Entry::documentId)
                .containsExactly("page");
    }

    @Test
    void repeatedImportSkipsTheLinesThatTheBackupCancels() throws IOException {
        String lines = createCancelledLines();
        importLines(lines, FORWARD_ALL).requireOutput();

        assertThat(importLines(lines, FORWARD_ALL).requireOutput()).contains("0 applied");
        assertThat(client.getDocument(workspaceId, "old")).isEmpty();

        client.putDocument(workspaceId, "later", DocumentWrite.ofText("kept"));
        importLines(lines, FORWARD_ALL, "--overwrite");
        assertThat(client.getDocument(workspaceId, "later")).isPresent();
    }

    @Test
    void repeatedImportFromAPipeSkipsTheLinesThatTheBackupCancels() throws Exception {
        importLines(createCancelledLines(), FORWARD_ALL).requireOutput();
        repeatImportFromPipe(directory).requireOutput();

        assertThat(client.getDocument(workspaceId, "old")).isEmpty();
    }

    @Test
    void cancellingLineFromAPipeWithoutTemporarySpaceIsReportedAndDeletesNoLaterPage() throws Exception {
        importLines(createCancelledLines(), FORWARD_ALL).requireOutput();
        client.putDocument(workspaceId, "later", DocumentWrite.ofText("kept"));

        assertThat(repeatImportFromPipe(directory.resolve("absent")).errors()).contains("from a file, not a pipe");
        assertThat(client.getDocument(workspaceId, "later")).isPresent();
    }

    @Test
    void pipeWithoutTemporarySpaceWritesNoCancelledPage() throws Exception {
        importLines(createCancelledLines(), FORWARD_ALL).requireOutput();
        repeatImportFromPipe(directory.resolve("absent"));

        assertThat(client.getDocument(workspaceId, "old")).isEmpty();
    }

    @Test
    void pipeWithoutWorkspaceIdsNeedsNoTemporarySpace() throws Exception {
        Files.writeString(directory.resolve("input.jsonl"), "\n".repeat(65_530) + PAGE_LINE.replace('\'', '"'));

        repeatImportFromPipe(directory.resolve("absent")).requireOutput();

        assertThat(readPage()).isEqualTo("imported");
    }

    @Test
    void reopeningThatACopyMissedIsReported() throws IOException {
        CommandResult result = copyBeforeAndAfterAReopening();

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("but not here", "--overwrite empties it");
        assertThat(readPage()).isEqualTo("deleted");
    }

    @Test
    void overwriteAppliesAReopeningThatACopyMissed() throws IOException {
        assertThat(copyBeforeAndAfterAReopening("--overwrite").exitCode()).isZero();

        assertThat(client.getDocument(workspaceId, "page")).isEmpty();
    }

    @Test
    void backupOfAReopenedWorkspaceImportsIntoItsOrigin() throws IOException {
        deleteAndReopen(sourceId);
        Path backup = Files.writeString(
                directory.resolve("backup.jsonl"), exportSource(() -> {}).replace(workspaceId, sourceId));
        putPage(sourceId, "later");

        CommandResult.runOnCluster(cluster, "import", "--overwrite", backup.toString())
                .requireOutput();

        assertThat(client.getDocument(sourceId, "page")).isPresent();
    }

    @Test
    void restoredDeletionHasNoVersionThatAnOlderDeletionCouldHave() throws IOException {
        long exportedVersion = 1L << 52;
        importReopenedWorkspace(exportedVersion);

        assertThat(readDeletedVersion(workspaceId)).isGreaterThanOrEqualTo(exportedVersion);
    }

    @Test
    void deletionAfterARestoreHasNoVersionThatAnOlderDeletionCouldHave() throws IOException {
        long exportedVersion = 1L << 52;
        importReopenedWorkspace(exportedVersion);

        deleteAndReopen(workspaceId);

        assertThat(readDeletedVersion(workspaceId)).isGreaterThan(exportedVersion);
    }

    private void importReopenedWorkspace(long exportedVersion) throws IOException {
        importLines(
                        "{'workspace_id': '%s', 'deleted': false, 'reopened': true, 'deleted_version': %s}"
                                .formatted(workspaceId, exportedVersion),
                        FORWARD_ALL)
                .requireOutput();
    }

    @Test
    void deletionAfterARestoreReturnsAVersionOfItsClusterThatAdmitsNoLateWrite() throws IOException {
        long exportedVersion = 1L << 52;
        client.restoreDeletion(workspaceId, new WorkspaceDeletion(exportedVersion, 1), null);
        client.reopenWorkspace(workspaceId, exportedVersion);

        for (int deletionCount = 1; deletionCount <= 2; deletionCount++) {
            long version = client.deleteWorkspace(workspaceId).version();
            assertThat(client.deleteWorkspace(workspaceId).version()).isEqualTo(version);
            assertThat(importLines("{'workspace_id': '%s', 'deleted': true}".formatted(workspaceId), FORWARD_ALL)
                            .requireOutput())
                    .contains("0 applied");
            assertThat(client.reopenWorkspace(workspaceId, deletionCount == 1 ? version : exportedVersion + 2)
                            .version())
                    .isGreaterThan(version);

            assertThat(sendLatePut(version)).isEqualTo(412);
            assertThat(sendLatePut(exportedVersion + deletionCount - 1)).isEqualTo(412);
            assertThat(sendLatePut(readDeletedVersion(workspaceId))).isEqualTo(200);
        }
    }

    @Test
    void updatedCopyLosesAPublicPageThatWasDeletedWithoutASourceVersion() throws IOException {
        client.putDocument(sourceId, "page", DocumentWrite.ofText("text"));
        importLines(exportSource(() -> {}), FORWARD_ALL).requireOutput();
        client.deleteDocument(sourceId, "page");

        importLines(exportSource(() -> {}), FORWARD_ALL, "--overwrite").requireOutput();

        assertThat(client.getDocument(workspaceId, "page")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyRefusesTheRepeatOfAnUndoneRestriction(boolean hasOlderCopy) throws IOException {
        DocumentWrite restriction =
                DocumentWrite.ofText("text").withReaders(List.of("hr")).withSourceVersion(1);
        DocumentWrite publicReaders = DocumentWrite.EMPTY.withReaders(List.of("*"));
        List<String> documentIds = List.of("unversioned", "versioned");
        documentIds.forEach(id -> client.putDocument(sourceId, id, restriction));
        if (hasOlderCopy) {
            importLines(exportSource(() -> {}), FORWARD_ALL).requireOutput();
        }
        client.patchDocument(
                sourceId, "unversioned", DocumentWrite.EMPTY.withTitle("Title").withSourceVersion(2));
        client.patchDocument(sourceId, "unversioned", publicReaders);
        client.patchDocument(sourceId, "versioned", publicReaders.withSourceVersion(2));

        importLines(exportSource(() -> {}), FORWARD_ALL).requireOutput();

        for (String id : List.of(sourceId, workspaceId)) {
            assertThat(client.writeBatch(documentIds.stream()
                            .map(documentId -> WriteOperation.put(id, documentId, restriction))
                            .toList()))
                    .extracting(BatchResult::status)
                    .containsExactly(409, 200);
        }
        assertThat(client.listIntactRecords(workspaceId, 10, null).records())
                .isEqualTo(client.listIntactRecords(sourceId, 10, null).records());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredWorkspaceAcceptsOnlyWritesFromAfterItsLastDeletion(boolean reopenedBeforeExport) throws IOException {
        deleteAndReopen(sourceId);
        long olderVersion = readDeletedVersion(sourceId);
        long lastVersion = client.deleteWorkspace(sourceId).version();
        if (reopenedBeforeExport) {
            client.reopenWorkspace(sourceId, lastVersion);
        }

        importLines(exportSource(() -> {}), FORWARD_ALL).requireOutput();
        client.reopenWorkspace(workspaceId, lastVersion);

        assertThat(sendLatePut(olderVersion)).isEqualTo(412);
        assertThat(sendLatePut(lastVersion)).isEqualTo(200);
        deleteAndReopen(workspaceId);
        assertThat(sendLatePut(lastVersion)).isEqualTo(412);
    }

    @Test
    void overwriteAppliesAFirstReopeningOnlyOnce() throws IOException {
        putPage(sourceId, "deleted");
        String olderLines = exportSource(() -> {});
        deleteAndReopen(sourceId);
        String newerLines = exportSource(() -> {});
        importLines(olderLines, FORWARD_ALL).requireOutput();

        CommandResult result = importLines(newerLines, abandonFirst("overwrite=1", () -> {}), "--overwrite");
        result.requireOutput();
        assertThat(result.errors()).contains("the documents that it had here are deleted");
        assertThat(client.getDocument(workspaceId, "page")).isEmpty();

        putPage(workspaceId, "kept");
        assertThat(deliverAbandonedRequest().status()).isEqualTo(200);
        importLines(newerLines, FORWARD_ALL, "--overwrite").requireOutput();
        assertThat(readPage()).isEqualTo("kept");
    }

    @Test
    void reopeningThatPrecedesTheLatestDeletionEmptiesNothing() throws IOException {
        String line =
                "{'workspace_id': '%s', 'deleted': false, 'reopened': true, 'deleted_version': 9, 'deleted_time_ms': %s}"
                        .formatted(workspaceId, 1L << 50);
        importLines(line, FORWARD_ALL).requireOutput();
        deleteAndReopen(workspaceId);
        putPage(workspaceId, "kept");

        importLines(line, FORWARD_ALL, "--overwrite").requireOutput();

        assertThat(readPage()).isEqualTo("kept");
    }

    @Test
    void reopenedLineDeletesNoDocumentOfTheSameImport() throws IOException {
        deleteAndReopen(sourceId);

        CommandResult result = importLines(PAGE_LINE + exportSource(() -> {}), FORWARD_ALL, "--overwrite");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(readPage()).isEqualTo("imported");
    }

    @Test
    void linesOfWorkspacesNeedNoReadScope() throws IOException {
        Interceptor writeOnly = (request, forwarder) ->
                request.startsWith("GET ") ? new Reply(403, "text/plain", "forbidden") : forwarder.get();
        client.createWorkspace(sourceId);
        importLines(exportSource(() -> {}), writeOnly).requireOutput();
        deleteAndReopen(sourceId);
        importLines(exportSource(() -> {}), writeOnly, "--overwrite").requireOutput();
        assertThat(readDeletedVersion(workspaceId)).isEqualTo(readDeletedVersion(sourceId));
        client.deleteWorkspace(sourceId);
        importLines(exportSource(() -> {}), writeOnly, "--overwrite").requireOutput();

        assertThatThrownBy(() -> client.getWorkspace(workspaceId)).hasMessageContaining("410 workspace_deleted");
    }

    /** Returns the status. A client would replace a wrong {@code ifDeletedVersion}. */
    private int sendLatePut(long ifDeletedVersion) throws IOException {
        return ScriptedProxy.forwardRequest(HttpRequest.newBuilder(
                                URI.create(cluster.readClusterFile().gateways().getFirst() + "/v1/workspaces/"
                                        + workspaceId + "/documents/late?if_deleted_version=" + ifDeletedVersion))
                        .header(
                                "Authorization",
                                "Bearer "
                                        + Files.readString(
                                                        cluster.getDirectory().resolve("api-key"))
                                                .strip())
                        .PUT(HttpRequest.BodyPublishers.ofString("{\"text\": \"late\"}"))
                        .build())
                .status();
    }

    private CommandResult repeatImportFromPipe(Path temporaryDirectory) throws IOException, InterruptedException {
        String pipe = directory.resolve("pipe").toString();
        assertThat(new ProcessBuilder("mkfifo", pipe).start().waitFor()).isZero();
        Process writer =
                new ProcessBuilder("cp", directory.resolve("input.jsonl").toString(), pipe).start();
        try {
            return CommandResult.runProcess(
                    directory,
                    Map.of("TMPDIR", temporaryDirectory.toString()),
                    System.getProperty("java.home") + "/bin/java",
                    "-cp",
                    System.getProperty("java.class.path"),
                    WorthwiseMain.class.getName(),
                    "import",
                    "--overwrite",
                    "--workspace",
                    workspaceId,
                    "--data-dir",
                    cluster.getDirectory().toString(),
                    pipe);
        } finally {
            writer.destroy();
        }
    }

    private CommandResult copyBeforeAndAfterAReopening(String... options) throws IOException {
        deleteAndReopen(sourceId);
        putPage(sourceId, "deleted");
        importLines(exportSource(() -> {}), FORWARD_ALL).requireOutput();
        do {
            deleteAndReopen(sourceId);
        } while (readDeletedVersion(sourceId) == readDeletedVersion(workspaceId));
        return importLines(exportSource(() -> {}), FORWARD_ALL, options);
    }

    private long readDeletedVersion(String id) {
        return client.listIntactRecords(id, 1, null).deletedVersion();
    }

    private String createCancelledLines() {
        return """
                {'document_id': 'old', 'text': 'deleted'}
                {'workspace_id': '%s', 'deleted': true, 'reopened': true}
                {'workspace_id': '%s', 'deleted': false, 'reopened': true}
                """.formatted(workspaceId, workspaceId) + PAGE_LINE;
    }

    /** Keeps the first request that contains {@code marker} undelivered, runs {@code action}, and answers 502. */
    private Interceptor abandonFirst(String marker, Runnable action) {
        AtomicBoolean abandoned = new AtomicBoolean();
        return (request, forwarder) -> {
            if (!request.contains(marker) || abandoned.getAndSet(true)) {
                return forwarder.get();
            }
            abandonedRequests.add(forwarder);
            action.run();
            return Reply.BAD_GATEWAY;
        };
    }

    private Reply deliverAbandonedRequest() {
        return abandonedRequests.removeFirst().get();
    }

    private CommandResult importLines(String lines, Interceptor interceptor, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("input.jsonl"), lines.replace('\'', '"'));
        return ScriptedProxy.runCommand(
                cluster,
                directory,
                interceptor,
                Stream.concat(Stream.of("import", "--workspace", workspaceId, file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    /** Returns a backup of the source workspace alone, renamed to the target. {@code action} precedes its second listing. */
    private String exportSource(Runnable action) throws IOException {
        AtomicBoolean acted = new AtomicBoolean();
        Interceptor interceptor = (request, forwarder) -> {
            if (request.startsWith("GET /v1/workspaces?")) {
                return new Reply(
                        200, "application/json", "{\"workspaces\": [{\"workspace_id\": \"" + sourceId + "\"}]}");
            }
            if (request.contains("cursor=") && !acted.getAndSet(true)) {
                action.run();
            }
            return forwarder.get();
        };
        return ScriptedProxy.runCommand(cluster, directory, interceptor, "export", "--all-workspaces")
                .requireOutput()
                .replace(sourceId, workspaceId);
    }

    private void fillTwoListings() {
        assertThat(client.writeBatch(IntStream.range(0, 1100)
                        .mapToObj(index -> WriteOperation.put(sourceId, "old" + index, DocumentWrite.ofText("")))
                        .toList()))
                .allMatch(BatchResult::isAcknowledged);
    }

    private void deleteAndReopen(String id) {
        client.reopenWorkspace(id, client.deleteWorkspace(id).version());
    }

    private void putPage(String id, String text) {
        client.putDocument(id, "page", DocumentWrite.ofText(text));
    }

    private String readPage() {
        return client.getDocument(workspaceId, "page").orElseThrow().text();
    }
}
