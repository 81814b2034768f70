package com.worthwise.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class WalReadsTest {
    private static final long LOG_ID = 7;

    @Test
    void unreadableBlockCostsOnlyItsRecords() {
        DiskFile file =
                new Simulation(1).startNode("a:1", Settings.DEFAULTS).getDisk().openFile("segment");
        SegmentFile written = new SegmentFile(file, 1, 1, ByteBuffer.allocate(8192), true);
        written.writeHeader();
        for (int index = 1; index <= 10; index++) {
            written.appendRecord(WalRecord.newBuilder()
                    .setLogId(LOG_ID)
                    .setEntry(Entry.newBuilder().setIndex(index).setCommand(ByteString.copyFromUtf8("c".repeat(1500))))
                    .build());
        }
        written.seal();
        SalvageScan scan = new SalvageScan();
        SalvagedLog log = scan.addLog(LOG_ID);

        try (SegmentFile segment = new SegmentFile(failSecondBlock(file), 1, 1, ByteBuffer.allocate(0), true)) {
            assertThat(segment.salvageAllRecords(scan)).isTrue();
        }

        assertThat(log.listEntriesAfter(LogPosition.getDefaultInstance()))
                .extracting(Entry::getIndex)
                .containsExactly(1L, 2L, 7L, 8L, 9L, 10L);
    }

    @Test
    void readErrorIsThrownOnANodeWithoutPeers() {
        DiskFile file =
                new Simulation(1).startNode("a:1", Settings.DEFAULTS).getDisk().openFile("segment");
        file.write(0, ByteBuffer.allocate(8192));

        assertThatThrownBy(() -> WalReads.readOrZeroFill(failSecondBlock(file), false, 0, ByteBuffer.allocate(8192)))
                .hasMessage("Input/output error");
    }

    private static DiskFile failSecondBlock(DiskFile file) {
        return (DiskFile) Proxy.newProxyInstance(
                DiskFile.class.getClassLoader(), new Class<?>[] {DiskFile.class}, (_, method, arguments) -> {
                    if (method.getName().equals("read")
                            && (long) arguments[0] < 8192
                            && (long) arguments[0] + ((ByteBuffer) arguments[1]).remaining() > 4096) {
                        throw new DiskException(DiskException.Kind.CORRUPT, "Input/output error", null);
                    }
                    return method.invoke(file, arguments);
                });
    }
}
