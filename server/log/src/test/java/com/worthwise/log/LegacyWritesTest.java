package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.LogCommand;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Applies random entries in the formats of earlier releases, with a forced recovery past a lost entry in the middle. */
final class LegacyWritesTest {
    private static final int SEED_COUNT = 20;
    private static final int ENTRY_COUNT = 200;

    /** The state machine of release bf7e083 gave the results and rows behind each checksum. A replica that differs would renumber later writes. */
    @ParameterizedTest
    @CsvSource({"1, 4182497364", "2, 1024949662", "3, 757087739"})
    void entriesHaveTheResultsAndRowsOfTheLastRelease(int formatVersion, long expectedChecksum) {
        CRC32 checksum = new CRC32();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            TestReplica replica = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
            for (LogCommand command : createCommands(seed, formatVersion)) {
                List<WriteResult> results = replica.applyLegacyCommand(command);
                // Nobody waits for the results of a salvaged entry.
                if (!command.getSalvaged()) {
                    results.forEach(result ->
                            checksum.update(selectReleasedFields(result).toByteArray()));
                }
                for (ByteString key : RandomOperations.listDocumentKeys()) {
                    checksum.update(replica.readStoredRow(key).toByteArray());
                    checksum.update(
                            replica.readStoredRow(Keys.getWorkspaceKey(key)).toByteArray());
                }
            }
        }

        assertThat(checksum.getValue()).isEqualTo(expectedChecksum);
    }

    @Test
    void lateReopeningOfTheFirstOfTwoRestoredDeletionsIsRefused() {
        TestReplica replica = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
        for (long version : new long[] {30, 1L << 40}) {
            WriteOperation.Builder deletion = Operations.createWorkspaceDeletion(0).toBuilder();
            deletion.getDeleteWorkspaceBuilder().setExportedVersion(version).setTimeMillis(1);
            replica.writeLegacyEntry(List.of(deletion.build(), Operations.createReopening(0, version)), 3);
        }
        for (long version = replica.getAppliedVersion(); version < 29; version++) {
            replica.write(Operations.createPut(Operations.createKey(0, "page"), "text"));
        }
        WriteOperation.Builder deletion = Operations.createWorkspaceDeletion(0).toBuilder();
        deletion.getDeleteWorkspaceBuilder().setReservesVersion(true);
        replica.write(deletion.build());

        WriteResult refusal = replica.write(Operations.createReopening(0, 30));
        assertThat(refusal.getOutcome()).isEqualTo(Outcome.WORKSPACE_DELETED);
        assertThat(replica.write(Operations.createReopening(0, refusal.getVersion()))
                        .getOutcome())
                .isEqualTo(Outcome.APPLIED);

        // The row has reserved versions now, and its older ones are still unrecorded.
        long acknowledgedVersion = replica.write(deletion.build()).getVersion();
        assertThat(replica.write(Operations.createReopening(0, acknowledgedVersion))
                        .getOutcome())
                .isEqualTo(Outcome.WORKSPACE_DELETED);
    }

    /** Returns {@code result} without the fields that were added after bf7e083. */
    static WriteResult selectReleasedFields(WriteResult result) {
        return result.toBuilder()
                .clearStoredSourceVersion()
                .clearStoredVersion()
                .clearReplaced()
                .clearRestricted()
                .clearRestrictedCount()
                .build();
    }

    private static List<LogCommand> createCommands(int seed, int formatVersion) {
        SplittableRandom random = new SplittableRandom(seed);
        RandomOperations operations = new RandomOperations(random, true);
        TestReplica leader = TestReplica.createInitialized(TestReplica.createSimulatedDisk());
        List<LogCommand> commands = new ArrayList<>();
        Deque<LogCommand> prepared = new ArrayDeque<>();
        for (int index = 0; index < ENTRY_COUNT; index++) {
            // The hints of a second entry are read before the first one applies.
            for (int concurrency = 1 + random.nextInt(2); prepared.size() < concurrency; ) {
                prepared.add(leader.createLegacyCommand(operations.createRequest(leader), formatVersion));
            }
            LogCommand.Builder command = prepared.removeFirst().toBuilder().setLogTimeMillis(index + 2);
            List<WriteResult> results = leader.applyLegacyCommand(command.build());
            for (int hintIndex = 0; hintIndex < command.getHintsCount(); hintIndex++) {
                if (formatVersion == 3 && random.nextInt(10) > 0) {
                    command.getHintsBuilder(hintIndex)
                            .setConditionHolds(results.get(hintIndex).getOutcome() != Outcome.VERSION_MISMATCH);
                }
            }
            commands.add(
                    index == ENTRY_COUNT / 2
                            ? LogCommand.newBuilder().setSkipVersions(true).build()
                            : command.setSalvaged(index > ENTRY_COUNT / 2).build());
        }
        return commands;
    }
}
