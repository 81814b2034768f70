package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.state.Changes;
import com.worthwise.log.state.LogTables;
import com.worthwise.log.state.PartitionQueries;
import com.worthwise.log.write.ConditionRecorder;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica that has lost an entry applies the later ones in a forced recovery. */
final class SalvagedWritesTest {
    private static final ByteString KEY = Operations.createKey(0, "page");
    private static final ByteString OTHER_KEY = Operations.createKey(0, "other");
    private static final String LONG_TEXT = "a".repeat(100) + " " + "b".repeat(100) + " " + "c".repeat(100);

    private final TestReplica original = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final TestReplica recovered = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    private final ConditionRecorder conditions = new ConditionRecorder(original.state);

    private record Proposal(PreparedWrite write, CompletableFuture<Boolean> applied) {}

    static IntStream listSeeds() {
        return IntStream.range(0, 100);
    }

    /** With a concurrency of 1, each conditional write that applied must also pass its condition again. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void refusedConditionalWritesNeverApply(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int concurrency = 1 + seed % 5;
        int gapStart = random.nextInt(10);
        int gapEnd = gapStart + random.nextInt(3);
        List<PreparedWrite> prepared = new ArrayList<>();
        List<Proposal> proposals = new ArrayList<>();
        for (int index = 0; index < 60; ) {
            int step = random.nextInt(3);
            if (step == 0 && prepared.size() + proposals.size() < concurrency) {
                prepared.add(original.prepareWrite(IntStream.rangeClosed(0, random.nextInt(Math.min(2, concurrency)))
                        .mapToObj(_ -> createRandomOperation(random))
                        .toList()));
            } else if (step == 1 && !prepared.isEmpty()) {
                CompletableFuture<Boolean> applied = new CompletableFuture<>();
                proposals.add(
                        new Proposal(proposeWrite(prepared.remove(random.nextInt(prepared.size())), applied), applied));
            } else if (step == 2 && !proposals.isEmpty()) {
                Proposal proposal = proposals.removeFirst();
                List<WriteResult> results = original.applyWrite(proposal.write());
                proposal.applied().complete(true);
                if (index < gapStart) {
                    recovered.applyWrite(proposal.write());
                } else if (index == gapEnd) {
                    applyCommand(LogCommand.newBuilder().setSkipVersions(true));
                } else if (index > gapEnd) {
                    checkSalvagedOutcomes(proposal.write(), results, concurrency == 1);
                }
                index++;
            }
        }
    }

    private void checkSalvagedOutcomes(PreparedWrite write, List<WriteResult> results, boolean isSerial) {
        DocumentRow before = readRow();
        WriteResponse response = applySalvagedWrite(write);
        for (int index = 0; index < results.size(); index++) {
            WriteOperation operation = write.operations().get(index);
            Outcome expected = results.get(index).getOutcome();
            if (expected == Outcome.VERSION_MISMATCH) {
                assertThat(write.hints().get(index).getConditionHolds()).isFalse();
            } else if (isSerial && expected == Outcome.APPLIED && !operation.hasPutWorkspace()) {
                assertThat(response.getResults(index).getOutcome()).isNotEqualTo(Outcome.VERSION_MISMATCH);
            }
        }
        // A hint can repeat a deletion of the workspace that was lost or dropped.
        if (readWorkspace(original).getDeletedVersion() == 0
                && results.stream().allMatch(result -> result.getOutcome() == Outcome.VERSION_MISMATCH)) {
            assertThat(readRow().getHeader()).isEqualTo(before.getHeader());
            assertThat(readRow().getReaders().getValuesList())
                    .isSubsetOf(before.getReaders().getValuesList());
        }
        if (readWorkspace(original).getDeletedVersion() == 0) {
            assertThat(readWorkspace(recovered).getDeletedVersion()).isZero();
        }
    }

    private WriteOperation createRandomOperation(SplittableRandom random) {
        WorkspaceRow workspace = readWorkspace(original);
        if (Changes.isDeleted(workspace)) {
            return Operations.createReopening(0, workspace.getDeletedVersion());
        }
        long version = Math.max(1, original.getAppliedVersion() - random.nextInt(3));
        WriteOperation edit = createPlainPut(LONG_TEXT + " " + random.nextInt());
        return switch (random.nextInt(14)) {
            case 0 -> Operations.createPut(OTHER_KEY, "text");
            case 1 -> Operations.createPut(Operations.createKey(1, "page"), "text");
            case 2, 3 ->
                createReadersPatch(IntStream.range(0, 200)
                        .mapToObj(index -> "r".repeat(100) + index)
                        .toArray(String[]::new));
            case 4 -> addIfVersion(Operations.createWorkspaceDeletion(0), version);
            case 5 -> addIfVersion(Operations.createDelete(KEY), version);
            case 6 -> addIfVersion(createReadersPatch("alice"), version);
            case 7 -> addIfVersion(edit, version);
            case 8 ->
                Operations.createDelete(KEY).toBuilder()
                        .setRestore(Restore.newBuilder().setIfUnchangedSince(version))
                        .build();
            default -> edit;
        };
    }

    private static WorkspaceRow readWorkspace(TestReplica replica) {
        return LogTables.parseMessage(
                WorkspaceRow.parser(), replica.state.readStoredWorkspace(Keys.getWorkspaceKey(KEY)));
    }

    @Test
    void conditionIsUnknownWhileAnExpiredProposalCanApply() {
        long version = original.write(Operations.createPut(KEY, "text")).getVersion();
        PreparedWrite edit = original.prepareWrite(List.of(Operations.createPut(KEY, "edit")));
        PreparedWrite deletion =
                original.prepareWrite(List.of(addIfVersion(Operations.createWorkspaceDeletion(0), version)));
        CompletableFuture<Boolean> applied = CompletableFuture.completedFuture(true);

        proposeWrite(edit, CompletableFuture.failedFuture(new IllegalStateException("expired")));

        assertThat(proposeWrite(deletion, applied).hints().getFirst().hasConditionHolds())
                .isFalse();
        assertThat(proposeWrite(deletion, applied).hints().getFirst().getConditionHolds())
                .isTrue();
    }

    @Test
    void deleteWithAnUnknownOutcomeOnlyRemovesTheReaders() {
        salvageDeleteAfterARefusedWrite(CompletableFuture.failedFuture(new IllegalStateException("expired")));

        assertThat(readText()).isEqualTo("text");
        assertThat(readRow().getReaders().getValuesList()).isEmpty();
    }

    @Test
    void conditionalDeleteAfterAConcurrentRefusedWriteIsKept() {
        salvageDeleteAfterARefusedWrite(CompletableFuture.completedFuture(true));

        assertThat(readRow().hasHeader()).isFalse();
    }

    @Test
    void refusedDeleteAfterAConcurrentWriteKeepsTheReaders() {
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = salvageWrite(Operations.createPut(KEY, "text"));
        salvageWrite(createReadersPatch("alice"), addIfVersion(Operations.createDelete(KEY), version));

        assertThat(readRow().getReaders().getValuesList()).containsExactly("alice");
    }

    @Test
    @ExpectedToFail("The leader predicts no condition past an unapplied change of the workspace")
    void conditionalRestoreAfterAConcurrentReopeningIsKept() {
        writeBeforeTheGap(Operations.createWorkspaceDeletion(0));
        loseWrite(Operations.createPut(Operations.createKey(1, "page"), "lost"));

        salvageWrite(
                Operations.createReopening(0, 1),
                Operations.createPut(KEY, "text").toBuilder()
                        .setRestore(Restore.newBuilder().setIfUnchangedSince(1))
                        .build());
    }

    private void salvageDeleteAfterARefusedWrite(CompletableFuture<?> previousProposal) {
        loseWrite(Operations.createPut(OTHER_KEY, "lost"));
        long version = salvageWrite(Operations.createPut(KEY, "text"));
        proposeWrite(original.prepareWrite(List.of()), previousProposal);
        salvageWrite(
                addIfVersion(Operations.createPut(KEY, "refused"), version - 1),
                addIfVersion(Operations.createDelete(KEY), version));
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

        // A large row has no hint.
        assertThat(readRow().getReaders().getValuesList()).isEqualTo(readerCount == 1 ? readers : List.of());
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
    void conditionalWritesOfARowWithoutAHintHaveTheirOriginalOutcomes() {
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
    void patchDoesNotTakeTheReadersOfALostTextFromItsHint() {
        writeBeforeTheGap(Operations.createPut(KEY, "secret"), createReadersPatch("alice"));
        loseWrite(Operations.createPut(KEY, "redacted"));
        original.write(createReadersPatch("*"));

        salvageWrite(Operations.createPatch(KEY, "title"));

        assertThat(readRow().getReaders().getValuesList()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hintRestoresALostWorkspaceDeletion(boolean reopeningLost) {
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

        PreparedWrite write = original.prepareWrite(List.of(createPlainPut(LONG_TEXT + " edited")));
        original.applyWrite(write);

        assertThat(applySalvagedWrite(write).getResults(0).getOutcome()).isEqualTo(Outcome.BASE_REPLACED);
        assertThat(readText()).isEqualTo(earlierText);
    }

    /** The leader encodes such a put as a delta if it can. */
    private static WriteOperation createPlainPut(String text) {
        WriteOperation.Builder operation = Operations.createPut(KEY, text).toBuilder();
        operation.getPutBuilder().setPlainText(ByteString.copyFromUtf8(text));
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
        return recovered.read(reader -> reader.readDocument(KEY));
    }

    private void loseWrite(WriteOperation operation) {
        original.write(operation);
        applyCommand(LogCommand.newBuilder().setSkipVersions(true));
    }

    /** Applies {@code operations} as one entry, and returns the original version of the last. */
    private long salvageWrite(WriteOperation... operations) {
        return salvagePreparedWrite(original.prepareWrite(List.of(operations)));
    }

    private long salvagePreparedWrite(PreparedWrite prepared) {
        PreparedWrite write = proposeWrite(prepared, CompletableFuture.completedFuture(true));
        List<WriteResult> results = original.applyWrite(write);
        WriteResponse response = applySalvagedWrite(write);

        assertThat(response.getResultsList())
                .extracting(WriteResult::getOutcome)
                .isEqualTo(results.stream().map(WriteResult::getOutcome).toList());
        return results.getLast().getVersion();
    }

    private PreparedWrite proposeWrite(PreparedWrite write, CompletableFuture<?> proposal) {
        conditions.startEntry();
        List<RowHint> hints = new ArrayList<>();
        for (WriteOperation operation : write.operations()) {
            hints.add(conditions.recordOperation(operation, write.hints().get(hints.size()), write.hintVersion()));
        }
        conditions.finishEntry(proposal);
        return new PreparedWrite(write.operations(), hints, write.hintVersion(), write.rowSizes());
    }

    private WriteResponse applySalvagedWrite(PreparedWrite write) {
        return applyCommand(LogCommand.newBuilder()
                .setSalvaged(true)
                .setOrdersFields(true)
                .setLogTimeMillis(original.state.getApplied().position().getLogTimeMillis())
                .setHintVersion(write.hintVersion())
                .addAllHints(write.hints())
                .addAllOperations(write.operations().stream()
                        .map(WriteOperation::toByteString)
                        .toList()));
    }

    private WriteResponse applyCommand(LogCommand.Builder command) {
        return recovered.state.applyWrites(
                original.state.getApplied().position().getAppliedIndex(), command.build());
    }
}
