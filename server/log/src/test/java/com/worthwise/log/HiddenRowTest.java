package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.log.erasure.OrphanEraser;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.write.PreparedWrite;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rows of a deleted workspace differ between replicas until each has purged them. */
final class HiddenRowTest {
    private static final List<ByteString> KEYS = IntStream.range(0, 60)
            .mapToObj(index -> Operations.createKey(0, "page" + index))
            .toList();

    private final Disk disk = TestReplica.createSimulatedDisk();
    private final TestReplica leader = TestReplica.createInitialized(disk);

    @Test
    void followerRemovesAHiddenRowThatIsOlderThanTheLeaders() {
        TestReplica follower = new TestReplica(disk, "follower", Operations.PARTITION_ID);
        follower.change(Operations.createInitialization());
        ByteString key = KEYS.getFirst();
        PreparedWrite put = leader.prepareWrite(List.of(Operations.createPut(key, "old text")));
        leader.applyWrite(put, follower);
        leader.write(Operations.createDelete(key));
        deleteAndReopenWorkspace();
        assertThat(follower.copyBatch(leader)).isTrue();

        PreparedWrite delete = leader.prepareWrite(List.of(Operations.createDelete(key)));
        leader.applyWrite(delete, follower);
        List.of(leader, follower).forEach(TestReplica::finishPurging);

        assertThat(follower.countRows("texts")).isZero();
        assertThat(follower.dumpRows()).isEqualTo(leader.dumpRows());
    }

    @Test
    void erasureRemovesOrphansAndKeepsWhatCurrentRowsReferTo() {
        leader.write(Operations.createPut(Operations.createKey(1, "other"), "other text"));
        KEYS.forEach(key -> leader.write(Operations.createPut(key, "old text")));
        WriteBatch orphans = copyTextsAndIndex();
        KEYS.forEach(key -> orphans.put(LogTables.TEXTS, TextDeltas.createRowKey(key.toByteArray()), new byte[8]));
        deleteAndReopenWorkspace();
        leader.finishPurging();
        leader.database.write(orphans);
        KEYS.subList(0, 20).forEach(key -> leader.write(Operations.createPut(key, "new text")));
        KEYS.subList(20, 40).forEach(key -> leader.write(Operations.createDelete(key)));
        TestReplica copy = new TestReplica(disk, "copy", Operations.PARTITION_ID);
        assertThat(copy.copyBatch(leader)).isTrue();
        copy.finishPurging();
        assertThat(leader.countRows("texts")).isEqualTo(121);

        for (ByteString nextKey = ByteString.EMPTY; nextKey != null; ) {
            ByteString startKey = nextKey;
            OrphanEraser.Step step =
                    leader.state.readSnapshot(_ -> {}, reader -> OrphanEraser.prepareStep(reader, startKey));
            OrphanEraser.commitStep(leader.database, step);
            nextKey = step.nextKey();
        }

        assertThat(leader.countRows("texts")).isEqualTo(21);
        assertThat(leader.dumpRows()).isEqualTo(copy.dumpRows());
    }

    private void deleteAndReopenWorkspace() {
        leader.write(Operations.createWorkspaceDeletion(0));
        leader.write(Operations.createReopening(0, leader.getAppliedVersion()));
    }

    private WriteBatch copyTextsAndIndex() {
        WriteBatch batch = new WriteBatch();
        for (Table table : LogTables.ALL) {
            if (List.of("texts", "changes").contains(table.name())) {
                try (DatabaseReader.Cursor rows = leader.database.openCursor(table, new byte[0], new byte[0])) {
                    while (rows.advance()) {
                        batch.put(table, rows.getKey(), rows.getValue());
                    }
                }
            }
        }
        return batch;
    }
}
