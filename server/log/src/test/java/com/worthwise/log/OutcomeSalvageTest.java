package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that has lost an entry applies the later ones in a forced recovery. */
final class OutcomeSalvageTest {
    private static final ByteString KEY = Operations.createKey(0, "page");
    private static final ByteString OTHER_KEY = Operations.createKey(0, "other");
    private static final String LONG_TEXT = "a".repeat(100) + " " + "b".repeat(100) + " " + "c".repeat(100);

    private final TestReplica original = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final TestReplica recovered = TestReplica.createInitialized(TestReplica.createSimulatedDisk());

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void changedDocumentsEqualTheOriginalsUnlessTheirTextIsLost(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RandomOperations operations = new RandomOperations(random, true);
        skipVersions();
        for (int index = 0; index < 80; index++) {
            List<ByteString> keys = RandomOperations.listDocumentKeys();
            List<DocumentRow> originalRows =
                    keys.stream().map(key -> readRow(original, key)).toList();
            List<DocumentRow> recoveredRows =
                    keys.stream().map(key -> readRow(recovered, key)).toList();
            PreparedWrite write = original.prepareWrite(operations.createRequest(original));
            if (random.nextInt(10) == 0) {
                original.applyWrite(write);
                continue;
            }
            salvagePreparedWrite(write);
            for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
                checkDocument(keys.get(keyIndex), originalRows.get(keyIndex), recoveredRows.get(keyIndex));
            }
        }
    }

    private void checkDocument(ByteString key, DocumentRow originalBefore, DocumentRow recoveredBefore) {
        DocumentRow expected = readRow(original, key);
        DocumentRow actual = readRow(recovered, key);
        boolean hadEqualText = originalBefore
                .getHeader()
                .getChunkList()
                .equals(recoveredBefore.getHeader().getChunkList());
        if (expected.equals(originalBefore)) {
            // The entry can repeat a lost deletion of the workspace.
            assertThat(actual).isIn(recoveredBefore, DocumentRow.getDefaultInstance());
        } else if (actual.getHeader().equals(expected.getHeader())) {
            assertThat(actual.getReaders()).isEqualTo(expected.getReaders());
        } else {
            assertThat(expected.hasHeader()).isTrue();
            assertThat(expected.hasDelta() || expected.getTextVersion() == originalBefore.getTextVersion())
                    .isTrue();
            assertThat(hadEqualText && actual.hasHeader()).isFalse();
            assertThat(actual.getReaders().getValuesList())
                    .isSubsetOf(expected.getReaders().getValuesList());
        }
        if (actual.hasHeader()) {
            Change document = recovered.read(reader -> reader.readChange(key, actual, true));
            assertThat(DocumentText.fromChange(document).matchesChunkHashes()).isTrue();
        }
        ByteString workspaceKey = Keys.getWorkspaceKey(key);
        if (original.read(reader -> reader.readWorkspace(workspaceKey)).getDeletedVersion() == 0) {
            assertThat(recovered
                            .read(reader -> reader.readWorkspace(workspaceKey))
                            .getDeletedVersion())
                    .isZero();
        }
    }

    @Test
    void conditionalDeleteAfterAConcurrentRefusedWriteIsKept() {
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = salvageWrite(Operations.createPut(KEY, "text"));

        salvageWrite(
                addIfVersion(Operations.createPut(KEY, "refused"), version - 1),
                addIfVersion(Operations.createDelete(KEY), version));

        assertThat(readRow().hasHeader()).isFalse();
    }

    @Test
    void patchThatRacedWithAnIntactPutAddsItsReaders() {
        writeBeforeTheGap(Operations.createPut(KEY, "text"), createReadersPatch("alice"));
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        PreparedWrite patch = original.prepareWrite(List.of(createReadersPatch("alice", "bob")));

        salvageWrite(Operations.createPut(KEY, "edited"));
        salvagePreparedWrite(patch);

        assertThat(readRow().getReaders().getValuesList()).containsExactly("alice", "bob");
    }

    @Test
    void lostWritesApplyWhenTheirSourceSendsThemAgain() {
        WriteOperation put =
                Operations.createPut(KEY, "new").toBuilder().setSourceVersion(2).build();
        WriteOperation patch =
                createReadersPatch("bob").toBuilder().setSourceVersion(3).build();
        writeBeforeTheGap(Operations.createPut(KEY, "old"));
        loseWrite(put);
        salvageWrite(patch);

        recovered.write(List.of(put, patch));

        assertThat(readText()).isEqualTo("new");
        assertThat(readRow().getReaders().getValuesList()).containsExactly("bob");
    }

    @Test
    void retryOfASalvagedWriteReturnsItsNewVersion() {
        WriteOperation put = Operations.createPut(KEY, "text").toBuilder()
                .setSourceVersion(2)
                .build();
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        salvageWrite(put);
        long version = readRow().getVersion();
        salvageWrite(Operations.createPatch(KEY, "title"));

        assertThat(recovered.write(put).getVersion()).isEqualTo(version);
    }

    @Test
    void smallEditAfterALostSmallEditIsKept() {
        writeBeforeTheGap(Operations.createPut(KEY, LONG_TEXT));
        loseWrite(createPlainPut(LONG_TEXT + " lost"));

        salvageWrite(createPlainPut(LONG_TEXT + " lost kept"));

        assertThat(readText()).isEqualTo(LONG_TEXT + " lost kept");
    }

    @Test
    void refusedDeleteAfterAConcurrentWriteKeepsTheReaders() {
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = salvageWrite(Operations.createPut(KEY, "text"));
        salvageWrite(createReadersPatch("alice"), addIfVersion(Operations.createDelete(KEY), version));

        assertThat(readRow().getReaders().getValuesList()).containsExactly("alice");
    }

    @Test
    void conditionalRestoreAfterAConcurrentReopeningIsKept() {
        writeBeforeTheGap(Operations.createWorkspaceDeletion(0));
        loseWrite(Operations.createPut(Operations.createKey(1, "page"), "lost"));

        salvageWrite(
                Operations.createReopening(0, 1),
                Operations.createPut(KEY, "text").toBuilder()
                        .setRestore(Restore.newBuilder().setIfUnchangedSince(1))
                        .build());

        assertThat(readText()).isEqualTo("text");
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 1000"})
    void editDoesNotWidenTheReadersThatTheLostEntrySet(boolean wasPublic, int readerCount) {
        if (wasPublic) {
            original.write(Operations.createPut(KEY, "public"));
            recovered.write(Operations.createPut(KEY, "public"));
        }
        List<String> readers = IntStream.range(0, readerCount)
                .mapToObj(index -> "r".repeat(100) + index)
                .toList();
        WriteOperation.Builder restriction = Operations.createPut(KEY, "secret").toBuilder();
        restriction.getPutBuilder().getReadersBuilder().addAllValues(readers);
        loseWrite(restriction.build());

        salvageWrite(Operations.createPut(KEY, "edited secret"));

        assertThat(readRow().getReaders().getValuesList()).isEqualTo(readers);
        assertThat(recovered.countRows("changes")).isEqualTo(1);
    }

    @Test
    void conditionalWritesHaveTheirOriginalOutcomes() {
        loseWrite(Operations.createPut(KEY, "lost").toBuilder()
                .setSourceVersion(5)
                .build());

        salvageWrite(Operations.createPut(KEY, "stale").toBuilder()
                .setSourceVersion(4)
                .build());
        long version = salvageWrite(Operations.createPut(KEY, "text"));
        salvageWrite(Operations.createDelete(KEY).toBuilder()
                .setIfVersion(version - 1)
                .build());
        salvageWrite(
                Operations.createDelete(KEY).toBuilder().setIfVersion(version).build());

        assertThat(readRow().hasHeader()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void conditionalWorkspaceDeletionsHaveTheirOriginalOutcomes(boolean isWrittenAfterTheGap) {
        writeBeforeTheGap(Operations.createPut(KEY, "text"));
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = isWrittenAfterTheGap ? salvageWrite(Operations.createPut(KEY, "new")) : 2;

        salvageWrite(addIfVersion(Operations.createWorkspaceDeletion(0), version - 1));
        salvageWrite(addIfVersion(Operations.createWorkspaceDeletion(0), version));

        assertThat(readRow().hasHeader()).isFalse();
    }

    @Test
    void workspaceDeletionThatAConcurrentWriteOvertookStaysRefused() {
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        PreparedWrite unrelated =
                original.prepareWrite(List.of(Operations.createPut(Operations.createKey(1, "page"), "text")));
        PreparedWrite put = original.prepareWrite(List.of(Operations.createPut(KEY, "text")));
        salvagePreparedWrite(unrelated);
        long version = salvagePreparedWrite(put);
        PreparedWrite deletion =
                original.prepareWrite(List.of(addIfVersion(Operations.createWorkspaceDeletion(0), version)));

        salvagePreparedWrite(put);
        salvagePreparedWrite(deletion);

        assertThat(readRow().hasHeader()).isTrue();
    }

    @Test
    void conditionalWritesOfALargeRowHaveTheirOriginalOutcomes() {
        WriteOperation.Builder put = Operations.createPut(KEY, "text").toBuilder();
        IntStream.range(0, 1000)
                .forEach(index -> put.getPutBuilder().getReadersBuilder().addValues("r".repeat(100) + index));
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = salvageWrite(put.build(), put.build());

        for (long ifVersion : List.of(version - 1, version + 1, version)) {
            salvageWrite(addIfVersion(Operations.createDelete(KEY), ifVersion));
        }

        assertThat(readRow().hasHeader()).isFalse();
    }

    @Test
    void conditionalRestoresHaveTheirOriginalOutcomes() {
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = salvageWrite(Operations.createPut(KEY, "text"));

        for (long ifUnchangedSince : List.of(version - 1, version)) {
            salvageWrite(Operations.createDelete(KEY).toBuilder()
                    .setRestore(Restore.newBuilder().setIfUnchangedSince(ifUnchangedSince))
                    .build());
        }

        assertThat(readRow().hasHeader()).isFalse();
    }

    @Test
    void repeatedDeleteLeavesATombstoneWithoutReaders() {
        writeBeforeTheGap(Operations.createDelete(KEY));
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));

        salvageWrite(Operations.createDelete(KEY));
        salvageWrite(Operations.createPut(KEY, "text"));

        assertThat(readRow().getReaders().getValuesList()).containsExactly("*");
    }

    @Test
    void batchThatReplacesTheReadersAndThenEditsKeepsThem() {
        writeBeforeTheGap(Operations.createPut(KEY, "text"));
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));

        salvageWrite(createReadersPatch("alice"), Operations.createPut(KEY, "edited"));

        assertThat(readRow().getReaders().getValuesList()).containsExactly("alice");
    }

    @Test
    void patchAddsNoReaderToATextThatTheLostEntryReplaced() {
        writeBeforeTheGap(Operations.createPut(KEY, "secret"), createReadersPatch("alice"));
        loseWrite(Operations.createPut(KEY, "redacted"));

        salvageWrite(Operations.createPatch(KEY, "title"), createReadersPatch("alice", "*"));
        assertThat(readRow().getReaders().getValuesList()).containsExactly("alice");

        salvageWrite(Operations.createPut(KEY, "public"), createReadersPatch("*"));
        assertThat(readRow().getReaders().getValuesList()).containsExactly("*");
    }

    @Test
    void restoreWithoutReadersKeepsALostRestriction() {
        writeBeforeTheGap(Operations.createPut(KEY, "public"));
        loseWrite(createReadersPatch("alice"));

        salvageWrite(Operations.createPut(KEY, "secret").toBuilder()
                .setRestore(Restore.getDefaultInstance())
                .build());

        assertThat(readRow().getReaders().getValuesList()).containsExactly("alice");
    }

    @Test
    void patchDoesNotGiveAnOutdatedTextTheReadersOfALostOne() {
        writeBeforeTheGap(Operations.createPut(KEY, "secret"), createReadersPatch("alice"));
        loseWrite(Operations.createPut(KEY, "redacted"));
        original.write(createReadersPatch("*"));

        salvageWrite(Operations.createPatch(KEY, "title"));

        assertThat(readRow().getReaders().getValuesList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterEntryRestoresALostWorkspaceDeletion(boolean reopeningLost) {
        writeBeforeTheGap(Operations.createPut(KEY, "deleted"));
        WriteOperation reopening = Operations.createReopening(0, 2);
        loseWrite(Operations.createWorkspaceDeletion(0));
        if (reopeningLost) {
            original.write(reopening);
        } else {
            salvageWrite(Operations.createPut(KEY, "refused"));
            salvageWrite(reopening);
        }

        salvageWrite(Operations.createPut(OTHER_KEY, "new").toBuilder()
                .setIfDeletedVersion(2)
                .build());
        salvageWrite(Operations.createPatch(OTHER_KEY, "title"));

        assertThat(readRow().hasHeader()).isFalse();
    }

    @Test
    void smallEditsOfATextFromAfterTheGapAreKept() {
        loseWrite(Operations.createPut(KEY, "lost"));
        salvageWrite(createPlainPut(LONG_TEXT));

        for (String text : List.of(LONG_TEXT + " first", "second  " + LONG_TEXT)) {
            salvageWrite(createPlainPut(text));

            assertThat(readRow().hasDelta()).isTrue();
            assertThat(readText()).isEqualTo(text);
        }
    }

    @Test
    void smallEditOfALostTextIsNotAppliedToAnEarlierOne() {
        String earlierText = LONG_TEXT.replace('a', 'x').replace('b', 'y');
        writeBeforeTheGap(Operations.createPut(KEY, earlierText));
        loseWrite(Operations.createPut(KEY, LONG_TEXT));

        salvageWrite(createPlainPut(LONG_TEXT + " edited"));

        assertThat(readText()).isEqualTo(earlierText);
    }

    /** The leader encodes such a put as a delta if it can. */
    private static WriteOperation createPlainPut(String text) {
        WriteOperation.Builder operation = Operations.createPut(KEY, text).toBuilder();
        operation.getPutBuilder().setEditedText(PageText.compressText(text.getBytes(StandardCharsets.UTF_8)));
        return operation.build();
    }

    private static WriteOperation addIfVersion(WriteOperation operation, long version) {
        return operation.toBuilder().setIfVersion(version).build();
    }

    private String readText() {
        Change document = recovered
                .read(reader -> PartitionQueries.getDocument(reader, KEY))
                .getDocument();
        return new String(DocumentText.fromChange(document).readText(), StandardCharsets.UTF_8);
    }

    private static WriteOperation createReadersPatch(String... readers) {
        WriteOperation.Builder patch = WriteOperation.newBuilder().setKey(KEY);
        patch.getPatchBuilder().getReadersBuilder().addAllValues(List.of(readers));
        return patch.build();
    }

    private void writeBeforeTheGap(WriteOperation... operations) {
        original.write(List.of(operations));
        recovered.write(List.of(operations));
    }

    private DocumentRow readRow() {
        return readRow(recovered, KEY);
    }

    private static DocumentRow readRow(TestReplica replica, ByteString key) {
        return replica.read(reader -> reader.readDocument(key));
    }

    private void loseWrite(WriteOperation operation) {
        original.write(operation);
        skipVersions();
    }

    private void skipVersions() {
        recovered.applyCommand(LogCommand.newBuilder().setSkipVersions(true).build());
    }

    /** Applies {@code operations} as one entry, and returns the original version of the last. */
    private long salvageWrite(WriteOperation... operations) {
        return salvagePreparedWrite(original.prepareWrite(List.of(operations)));
    }

    /** Also checks that the recovery changes the same documents in the same order, unless the entry deletes their workspace. */
    private long salvagePreparedWrite(PreparedWrite write) {
        TestReplica.EvaluatedWrite entry = original.evaluateWrite(write);

        List<ByteString> expectedKeys = applyAndListChangedKeys(original, entry.command());
        assertThat(applyAndListChangedKeys(
                        recovered, entry.command().toBuilder().setSalvaged(true).build()))
                .isEqualTo(expectedKeys);

        return entry.results().getLast().getVersion();
    }

    private static List<ByteString> applyAndListChangedKeys(TestReplica replica, LogCommand command) {
        long previousVersion = replica.getAppliedVersion();
        replica.applyCommand(command);
        return replica
                .fetch(Operations.createFetch(Operations.PARTITION_ID, KeyRanges.ALL_KEYS, previousVersion)
                        .setIncludeText(false))
                .getChangesList()
                .stream()
                .filter(change -> change.getVersion()
                        > replica.read(reader -> reader.readWorkspace(Keys.getWorkspaceKey(change.getKey())))
                                .getDeletedVersion())
                .map(Change::getKey)
                .toList();
    }
}
