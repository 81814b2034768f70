package com.worthwise.routing.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.worthwise.protocol.backup.BackupJournal;
import com.worthwise.protocol.backup.BackupJournals;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The record that ends at position N is element N - 1 of {@link #messages}. */
class BackupJournalTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("node:1", Settings.DEFAULTS);
    private final BackupJournals journals = new BackupJournals(node);
    private final BackupJournal journal = journals.createJournal();
    private final List<ByteString> messages = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(1);

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readerHasExactlyTheRequestedRecordsOrIsRefused(long seed) {
        random = new SplittableRandom(seed);
        BackupJournal other = journals.createJournal();
        other.startRecording();
        int exportedPosition = 0;
        int firstPosition = 0;
        for (int round = 0; round < 40; round++) {
            journal.startRecording();
            appendRecords(random.nextInt(30));
            other.appendRecord(round, round + 1, BytesValue.of(ByteString.copyFrom(new byte[70_000])));
            if (random.nextInt(10) == 0) {
                journal.stopRecording();
                appendRecords(1);
                firstPosition = messages.size();
            }
            journal.releaseRecords(exportedPosition);
            int throughPosition = Math.max(exportedPosition, messages.size() - random.nextInt(2));
            var reader = journal.openReader(exportedPosition, throughPosition);
            assertThat(reader.isPresent())
                    .isEqualTo(exportedPosition >= firstPosition || exportedPosition == throughPosition);
            if (reader.isPresent()) {
                assertThat(readMessages(reader.get())).isEqualTo(messages.subList(exportedPosition, throughPosition));
            }
            exportedPosition = random.nextInt(3) == 0 ? exportedPosition : throughPosition;
        }
        journal.close();
        other.close();
        waitForErasure();
        assertThat(listFiles()).isEmpty();
    }

    @Test
    void gapDiscardsTheEarlierRecords() {
        journal.startRecording();
        appendRecords(3);
        messages.add(ByteString.EMPTY);
        appendRecords(3);

        assertThat(journal.openReader(2, 7)).isEmpty();
        assertThat(readMessages(journal.openReader(4, 7).orElseThrow())).isEqualTo(messages.subList(4, 7));
    }

    @Test
    void damagedFileFailsTheExportAndStopsTheJournal() {
        journal.startRecording();
        appendRecords(50);
        simulation.runFor(Duration.ofSeconds(1));
        try (DiskFile file = node.getDisk()
                .openFile(BackupJournals.DIRECTORY + "/" + listFiles().getFirst())) {
            file.write(100, ByteBuffer.wrap(new byte[8]));
        }

        assertThatThrownBy(() -> readMessages(journal.openReader(0, 50).orElseThrow()))
                .isInstanceOf(RpcException.class)
                .hasMessageContaining("damaged");
        assertThat(journal.openReader(0, 50)).isEmpty();
    }

    @Test
    void stopsWhenTheDiskDoesNotKeepUp() {
        journal.startRecording();
        for (int position = 0; position < 20; position++) {
            journal.appendRecord(position, position + 1, BytesValue.of(ByteString.copyFrom(new byte[1 << 20])));
        }
        assertThat(journal.openReader(0, 20)).isEmpty();

        simulation.runFor(Duration.ofSeconds(1));
        journal.startRecording();
        appendRecords(3);
        assertThat(journal.openReader(0, 3)).isPresent();
    }

    @Test
    void erasureWaitsForTheNextExportAndKeepsLaterRecords() {
        journal.startRecording();
        appendRecords(50);
        journal.expireRecords();
        CompletableFuture<?> erasure = journals.eraseExpiredRecords();
        simulation.runFor(Duration.ofSeconds(10));
        List<String> expiredFiles = listFiles();
        assertThat(expiredFiles).isNotEmpty();
        assertThat(erasure).isNotDone();

        BackupJournal.Reader reader = journal.openReader(0, 50).orElseThrow();
        appendRecords(50);
        readMessages(reader);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(erasure).isCompleted();
        assertThat(listFiles()).doesNotContainAnyElementsOf(expiredFiles);
        assertThat(readMessages(journal.openReader(50, 100).orElseThrow())).isEqualTo(messages.subList(50, 100));
    }

    @Test
    void erasureDiscardsTheRecordsOfALateExport() {
        journal.startRecording();
        appendRecords(50);
        journal.expireRecords();

        waitForErasure();

        assertThat(listFiles()).isEmpty();
        assertThat(journal.openReader(0, 50)).isEmpty();
    }

    @Test
    void erasureDoesNotWaitForAJournalThatNoExportReads() {
        journal.startRecording();
        appendRecords(50);
        simulation.runFor(Duration.ofMinutes(1));
        journal.expireRecords();

        CompletableFuture<?> erasure = journals.eraseExpiredRecords();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(erasure).isCompleted();
        assertThat(listFiles()).isEmpty();
    }

    private void appendRecords(int recordCount) {
        for (int count = 0; count < recordCount; count++) {
            byte[] content = new byte[random.nextInt(random.nextInt(20) == 0 ? 200_000 : 10_000)];
            random.nextBytes(content);
            BytesValue message = BytesValue.of(ByteString.copyFrom(content));
            messages.add(message.toByteString());
            journal.appendRecord(messages.size() - 1, messages.size(), message);
            simulation.runFor(Duration.ofMillis(random.nextInt(2)));
        }
    }

    private List<ByteString> readMessages(BackupJournal.Reader reader) {
        List<ByteString> read = new ArrayList<>();
        try (reader) {
            while (read.addAll(reader.readMessages(random.nextInt(1, 100_000)))) {
                simulation.runFor(Duration.ofMillis(random.nextInt(2)));
            }
        }
        return read;
    }

    private void waitForErasure() {
        simulation.runUntil("the erasure", Duration.ofSeconds(31), journals.eraseExpiredRecords()::isDone);
    }

    private List<String> listFiles() {
        return node.getDisk().listDirectory(BackupJournals.DIRECTORY);
    }
}
