package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.copy.BackupDocuments;
import com.worthwise.log.erasure.BaseTextEraser;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.query.PartitionQueries;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.AttributeList;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FieldSource;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.Restriction;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.simulator.KnownFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes with source versions give one document, in whatever order and however often they arrive. */
final class SourceOrderTest {
    private final TestReplica replica = TestReplica.createInitialized(TestReplica.createSimulatedDisk());

    static LongStream listSeeds() {
        return LongStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void anyOrderEqualsTheUnversionedWritesInSourceOrder(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 100; round++) {
            List<WriteOperation> operations = new ArrayList<>();
            ByteString referenceKey = Operations.createKey(0, "reference " + round);
            boolean live = false;
            for (int count = 2 + random.nextInt(6); count > 0; count--) {
                WriteOperation.Builder operation = createRandomOperation(random, referenceKey, live);
                live = !operation.hasDelete();
                replica.write(operation.build());
                operations.add(addSourceVersion(operation.build(), operations.size()));
            }
            for (int order = 0; order < 8; order++) {
                ByteString key = Operations.createKey(0, round + " " + order);
                deliverInRandomOrder(random, key, operations);
                assertThat(readContent(key)).as("%s", operations).isEqualTo(readContent(referenceKey));
                long version = replica.getAppliedVersion();
                deliverInRandomOrder(random, key, operations);
                assertThat(replica.getAppliedVersion())
                        .as("version after redelivery")
                        .isEqualTo(version);
            }
        }
    }

    @Test
    void delayedPutDoesNotUndoAnUnversionedPatchThatFollowedAHigherOne() {
        ByteString key = Operations.createKey(0, "page");
        replica.write(addSourceVersion(Operations.createPut(key, "new"), 3));
        replica.write(WriteOperation.newBuilder()
                .setKey(key)
                .setPatch(PatchDocument.newBuilder().setReaders(createReaders("hr")))
                .build());

        assertThat(replica.write(createPublicPut(key, 2)).getOutcome()).isEqualTo(Outcome.STALE_SOURCE_VERSION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreFromABackupKeepsTheSourceVersionOfARestriction(boolean restoresEarlierRow) {
        ByteString restoredKey = Operations.createKey(0, "restored");
        if (restoresEarlierRow) {
            replica.write(createRestoreOfRestriction(1, restoredKey));
        }
        replica.write(createRestoreOfRestriction(5, restoredKey));

        replica.write(createPublicPut(restoredKey, 2));

        assertThat(readRow(restoredKey).getReaders()).isEqualTo(createReaders("hr"));
    }

    @Test
    void unversionedPatchKeepsTheSourceVersionOfARestriction() {
        ByteString key = Operations.createKey(0, "restored");
        replica.write(createRestoreOfRestriction(10, key));
        replica.write(createPublicPut(key, 1));
        replica.write(WriteOperation.newBuilder()
                .setKey(key)
                .setPatch(PatchDocument.newBuilder().setReaders(createReaders("ann")))
                .build());
        assertThat(readRow(key).getReaders()).isEqualTo(createReaders("ann"));

        replica.write(createPublicPut(key, 5));

        assertThat(readRow(key).getReaders()).isEqualTo(createReaders("hr"));
    }

    /** With more than four restrictions, a page may have fewer readers than in source order, but never more. */
    @ParameterizedTest
    @ValueSource(ints = {4, 9})
    void anyOrderOfPutsAndRestrictionsGivesTheReadersOfTheSourceOrder(int restrictionCount) {
        SplittableRandom random = new SplittableRandom(restrictionCount);
        for (int round = 0; round < 200; round++) {
            List<WriteOperation.Builder> operations = new ArrayList<>();
            for (int version = 1; version <= restrictionCount; version++) {
                StringList readers = StringList.newBuilder()
                        .addAllValues(Stream.of("a", "b", "c", "d", "e", "f")
                                .filter(_ -> random.nextInt(5) > 0)
                                .toList())
                        .build();
                operations.add(WriteOperation.newBuilder()
                        .setPatch(PatchDocument.newBuilder().setReaders(readers))
                        .setRestriction(Restriction.newBuilder().setSourceVersion(2L * version)));
                if (version == 1 || random.nextInt(3) == 0) {
                    operations.add(createPublicPut(ByteString.EMPTY, 2 * version + 1).toBuilder());
                }
            }
            ByteString referenceKey = Operations.createKey(0, "reference " + round);
            operations.forEach(
                    operation -> replica.write(operation.setKey(referenceKey).build()));
            ByteString key = Operations.createKey(0, "shuffled " + round);
            Collections.shuffle(operations, random);
            operations.forEach(operation -> replica.write(operation.setKey(key).build()));

            List<String> expected = readRow(referenceKey).getReaders().getValuesList();
            List<String> readers = readRow(key).getReaders().getValuesList();
            if (restrictionCount == 4) {
                assertThat(readers).as("%s", operations).isEqualTo(expected);
            } else {
                assertThat(expected.contains("*") || expected.containsAll(readers))
                        .as("%s", operations)
                        .isTrue();
            }
        }
    }

    private WriteOperation createRestoreOfRestriction(long sourceVersion, ByteString restoredKey) {
        ByteString key = Operations.createKey(0, "page");
        replica.write(WriteOperation.newBuilder()
                .setKey(key)
                .setPatch(PatchDocument.newBuilder().setReaders(createReaders("hr")))
                .setRestriction(Restriction.newBuilder().setSourceVersion(sourceVersion))
                .build());
        return BackupDocuments.createRestoreOperation(
                CopyBatch.Document.newBuilder().setKey(key).setRow(readRow(key)).build(), restoredKey);
    }

    private DocumentRow readRow(ByteString key) {
        return LogTables.decodeDocument(replica.state.readStoredRow(key));
    }

    @Test
    void entryWithoutFieldOrderReplaysWithItsOriginalOutcome() {
        ByteString key = Operations.createKey(0, "page");
        List<WriteOperation> operations =
                List.of(addSourceVersion(Operations.createPut(key, "new"), 3), createPublicPut(key, 2));

        assertThat(replica.writeLegacyEntry(operations, 1).getLast().getOutcome())
                .isEqualTo(Outcome.STALE_SOURCE_VERSION);
    }

    @Test
    void repeatOfAnOperationThatAnUnversionedWriteUndidIsStale() {
        ByteString key = Operations.createKey(0, "page");
        WriteOperation put = addSourceVersion(Operations.createPut(key, "first"), 5);
        WriteResult first = replica.write(put);
        replica.write(Operations.createPatch(key, "title"));
        assertThat(replica.write(put)).isEqualTo(first);

        for (WriteOperation later : List.of(Operations.createPut(key, "second"), Operations.createDelete(key))) {
            replica.write(later);
            assertThat(replica.write(put).getOutcome()).isEqualTo(Outcome.STALE_SOURCE_VERSION);
        }
    }

    @Test
    void repeatOfAnUndoneRestrictionIsStaleBelowAnotherFieldsSourceVersion() {
        assertThat(replica.write(writeAndUndoRestriction()).getOutcome()).isEqualTo(Outcome.STALE_SOURCE_VERSION);
    }

    @Test
    @ExpectedToFail(
            value = "A row of an earlier release does not record that a write without a source version set its readers",
            withExceptions = KnownFailure.class)
    void repeatOfARestrictionThatWasUndoneBeforeTheUpgradeIsStale() {
        WriteOperation restriction = writeAndUndoRestriction();
        ByteString value = replica.state.readStoredRow(restriction.getKey());
        ByteString oldValue = value.substring(0, Long.BYTES)
                .concat(LogTables.decodeDocument(value).toBuilder()
                        .clearReadersUnversioned()
                        .build()
                        .toByteString());
        WriteBatch batch = new WriteBatch();
        batch.put(LogTables.ALL.getFirst(), restriction.getKey().toByteArray(), oldValue.toByteArray());
        replica.database.write(batch);

        Outcome outcome = replica.write(restriction).getOutcome();
        KnownFailure.runAssertion(() -> assertThat(outcome).isEqualTo(Outcome.STALE_SOURCE_VERSION));
    }

    private WriteOperation writeAndUndoRestriction() {
        ByteString key = Operations.createKey(0, "page");
        WriteOperation.Builder restriction = addSourceVersion(Operations.createPut(key, "text"), 1).toBuilder();
        restriction.getPutBuilder().setReaders(createReaders("hr"));
        replica.write(restriction.build());
        replica.write(addSourceVersion(Operations.createPatch(key, "title"), 2));
        replica.write(WriteOperation.newBuilder()
                .setKey(key)
                .setPatch(PatchDocument.newBuilder().setReaders(createReaders("*")))
                .build());
        return restriction.build();
    }

    @Test
    void repeatOfADeleteOrRestrictionThatARestoreUndidIsStale() {
        ByteString key = Operations.createKey(0, "page");
        WriteOperation.Builder restriction = Operations.createPut(key, "text").toBuilder();
        restriction.getPutBuilder().setReaders(createReaders("hr"));
        WriteOperation.Builder restore = Operations.createPut(key, "text").toBuilder();
        restore.getPutBuilder().setReaders(createReaders("*"));
        restore.getRestoreBuilder().setOverwrite(true);

        for (WriteOperation operation :
                List.of(addSourceVersion(restriction.build(), 1), addSourceVersion(Operations.createDelete(key), 2))) {
            replica.write(List.of(operation, restore.build()));
            assertThat(replica.write(operation).getOutcome()).isEqualTo(Outcome.STALE_SOURCE_VERSION);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overwriteLowersSourceVersionsUnlessAnEarlierReleaseLoggedIt(boolean isEarlierRelease) {
        ByteString key = Operations.createKey(0, "page");
        WriteOperation delete = addSourceVersion(Operations.createDelete(key), 2);
        WriteOperation.Builder restore = Operations.createPut(key, "text").toBuilder();
        restore.getRestoreBuilder().setOverwrite(true).setReplacesSources(!isEarlierRelease);
        replica.write(List.of(delete, restore.build()));

        assertThat(replica.write(delete).getOutcome())
                .isEqualTo(isEarlierRelease ? Outcome.STALE_SOURCE_VERSION : Outcome.APPLIED);
    }

    @Test
    void repeatOfAPatchOfReadersBelowTheLatestPutGetsItsFirstVersion() {
        ByteString key = Operations.createKey(0, "page");
        replica.write(addSourceVersion(Operations.createPut(key, "text"), 5));
        WriteOperation patch = addSourceVersion(
                WriteOperation.newBuilder()
                        .setKey(key)
                        .setPatch(PatchDocument.newBuilder().setReaders(createReaders("ann")))
                        .build(),
                3);
        WriteResult first = replica.write(patch);

        assertThat(first.getOutcome()).isEqualTo(Outcome.APPLIED);
        assertThat(replica.write(patch)).isEqualTo(first);
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 4})
    void tombstoneRetainsATitleOnlyIfADelayedPutCanNeedIt(long patchSourceVersion) {
        ByteString key = deleteBelowPatch(patchSourceVersion);

        assertThat(replica.state.readStoredRow(key).toStringUtf8().contains("confidential"))
                .isEqualTo(patchSourceVersion == 4);
        replica.write(addSourceVersion(Operations.createPut(key, "delayed"), 3).toBuilder()
                .clearOperationDigest()
                .build());
        assertThat(readContent(key).getHeader().getTitle()).isEqualTo(patchSourceVersion == 4 ? "confidential" : "");
    }

    @Test
    void erasureRemovesTheUnusableTitleOfATombstoneOfFormatVersion2() {
        ByteString key = deleteBelowPatch(3);
        ByteString expected = replica.state.readStoredRow(key);
        DocumentRow retained = DocumentRow.newBuilder()
                .setRetainedFields(DocumentHeader.newBuilder().setTitle("confidential"))
                .build();
        WriteBatch batch = new WriteBatch();
        batch.put(
                LogTables.ALL.getFirst(),
                key.toByteArray(),
                expected.concat(retained.toByteString()).toByteArray());
        replica.database.write(batch);

        new BaseTextEraser(replica.database)
                .commitStep(replica.read(reader -> BaseTextEraser.prepareStep(reader, ByteString.EMPTY, 0)));

        assertThat(replica.state.readStoredRow(key)).isEqualTo(expected);
    }

    @Test
    void restoresOfAnEarlierReleaseCompareTheUnusableTitleOfATombstone() {
        ByteString key = Operations.createKey(0, "page");
        List<WriteOperation> operations = new ArrayList<>(List.of(
                addSourceVersion(Operations.createPut(key, "text"), 1),
                addSourceVersion(Operations.createPatch(key, "first"), 3),
                addSourceVersion(Operations.createDelete(key), 2)));
        for (String title : List.of("first", "second", "second", "")) {
            operations.add(createTombstoneRestore(key, title));
        }

        assertThat(operations.stream()
                        .map(operation -> replica.writeLegacyEntry(List.of(operation), 2)
                                .getFirst()
                                .getVersion()))
                .containsExactly(1L, 2L, 3L, 3L, 4L, 4L, 5L);
    }

    @Test
    void copiedReplicaReplaysARestoreOfAnEarlierReleaseAsItsSourceDoes() {
        ByteString key = Operations.createKey(0, "page");
        LogCommand restore = replica.createLegacyCommand(List.of(createTombstoneRestore(key, "title")), 2);
        replica.writeLegacyEntry(
                List.of(
                        addSourceVersion(Operations.createPut(key, "text"), 1),
                        addSourceVersion(Operations.createPatch(key, "title"), 3),
                        addSourceVersion(Operations.createDelete(key), 2)),
                2);
        TestReplica copy = new TestReplica(TestReplica.createSimulatedDisk(), "copy", Operations.PARTITION_ID);
        assertThat(copy.copyBatch(replica)).isTrue();

        assertThat(copy.applyLegacyCommand(restore)).isEqualTo(replica.applyLegacyCommand(restore));
    }

    private static WriteOperation createTombstoneRestore(ByteString key, String title) {
        WriteOperation.Builder restore = Operations.createDelete(key).toBuilder();
        restore.getRestoreBuilder()
                .setOverwrite(true)
                .getTombstoneBuilder()
                .getHeaderBuilder()
                .setTitle(title);
        LongStream.of(2, 3, 0, 2)
                .forEach(sourceVersion -> restore.getRestoreBuilder()
                        .addSources(
                                sourceVersion == 0
                                        ? FieldSource.newBuilder()
                                        : FieldSource.newBuilder().setSourceVersion(sourceVersion)));
        return restore.build();
    }

    private ByteString deleteBelowPatch(long patchSourceVersion) {
        ByteString key = Operations.createKey(0, "page");
        replica.write(addSourceVersion(Operations.createPut(key, "text"), 1));
        replica.write(addSourceVersion(Operations.createPatch(key, "confidential"), patchSourceVersion));
        replica.write(addSourceVersion(Operations.createDelete(key), 2));
        return key;
    }

    private void deliverInRandomOrder(SplittableRandom random, ByteString key, List<WriteOperation> operations) {
        List<WriteOperation> pending = new ArrayList<>(operations);
        pending.add(operations.get(random.nextInt(operations.size())));
        for (int attempt = 0; attempt < 2; attempt++) {
            Collections.shuffle(pending, random);
            pending.removeIf(operation ->
                    replica.write(operation.toBuilder().setKey(key).build()).getOutcome() != Outcome.NOT_FOUND);
        }
    }

    private Change readContent(ByteString key) {

        Change document = replica.read(reader -> PartitionQueries.getDocument(reader, key))
                .getDocument();
        return LogModel.normalizeChange(document).toBuilder()
                .clearKey()
                .clearVersion()
                .build();
    }

    private static WriteOperation.Builder createRandomOperation(SplittableRandom random, ByteString key, boolean live) {
        String value = "value" + random.nextInt(3);
        Attribute attribute = Attribute.newBuilder().setName(value).build();
        if (random.nextInt(5) == 0) {
            return Operations.createDelete(key).toBuilder();
        }
        PatchDocument.Builder fields = PatchDocument.newBuilder();
        if (random.nextBoolean()) {
            fields.setTitle(value);
        }
        if (random.nextBoolean()) {
            fields.setAttributes(AttributeList.newBuilder().addAttributes(attribute));
        }
        if (random.nextBoolean()) {
            fields.setReaders(createReaders(random.nextBoolean() ? "*" : value));
        }
        if (live && random.nextBoolean()) {
            return WriteOperation.newBuilder().setKey(key).setPatch(fields);
        }
        WriteOperation.Builder put = Operations.createPut(key, value).toBuilder();
        put.getPutBuilder()
                .getHeaderBuilder()
                .setTitle(fields.getTitle())
                .addAllAttributes(fields.getAttributes().getAttributesList());
        if (fields.hasReaders()) {
            put.getPutBuilder().setReaders(fields.getReaders());
        }
        return put;
    }

    private static WriteOperation createPublicPut(ByteString key, long sourceVersion) {
        WriteOperation.Builder put = Operations.createPut(key, "old").toBuilder();
        put.getPutBuilder().setReaders(createReaders("*"));
        return addSourceVersion(put.build(), sourceVersion);
    }

    private static WriteOperation addSourceVersion(WriteOperation operation, long sourceVersion) {
        return operation.toBuilder()
                .setSourceVersion(sourceVersion)
                .setOperationDigest(ByteString.copyFromUtf8("digest " + sourceVersion))
                .build();
    }

    private static StringList createReaders(String reader) {
        return StringList.newBuilder().addValues(reader).build();
    }
}
