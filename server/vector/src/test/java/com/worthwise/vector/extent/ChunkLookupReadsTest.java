package com.worthwise.vector.extent;

import static com.worthwise.vector.extent.ModeledDatabase.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkLookupReadsTest {
    private static final int SEGMENT_COUNT = 7;
    private static final int DOCUMENTS_PER_SEGMENT = 300;

    /** It has no cache, so each section that a lookup uses is a read, and no merges run. */
    private final ModeledDatabase replica = new ModeledDatabase(createCountingDisk(), _ -> {}, 0, 8 << 20);

    private int batchCount;

    @Test
    void lookupReadsOnlyTheSegmentsOfItsDocument() {
        for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
            IntStream.range(segment * DOCUMENTS_PER_SEGMENT, (segment + 1) * DOCUMENTS_PER_SEGMENT)
                    .forEach(index -> {
                        replica.putDocument(createKey("w", index), "*", IntStream.of(index));
                        replica.storeVectors(createKey("w", index));
                    });
            writeSegment();
        }
        replica.putDocument(createKey("w", 100), "*", IntStream.of());
        writeSegment();
        assertThat(readChunks(50)).hasSize(1);
        assertThat(replica.metrics.extentReads.count()).isGreaterThan(SEGMENT_COUNT);
        double previousCount = replica.metrics.extentReads.count();

        assertThat(IntStream.range(1000, 1200))
                .allMatch(index -> readChunks(index).size() == 1);

        // The document section and the record.
        assertThat((replica.metrics.extentReads.count() - previousCount) / 200).isBetween(2.0, 2.2);
        assertThat(readChunks(100)).isEmpty();
    }

    /** A late follower pulls one or two vectors from each of many workspaces. */
    @Test
    void readsByKeyOfManyWorkspacesShareTheirBatches() {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> expectedValues = new ArrayList<>();
        for (int seed = 0; seed < 900; seed++) {
            ByteString key = createKey("w" + random.nextInt(150), seed);
            replica.putDocument(key, "*", IntStream.of(seed));
            replica.storeVectors(key);
            boolean deleted = seed % 7 == 0;
            if (deleted) {
                replica.deleteDocument(key);
            }
            keys.add(VectorRows.createKey(key, ModeledDatabase.createHash(seed)));
            expectedValues.add(deleted ? null : ModeledDatabase.createValue(seed));
            if (seed % 160 == 159) {
                writeSegment();
            }
        }
        batchCount = 0;

        assertThat(replica.database.getValues(VectorTables.VECTORS, keys)).containsExactlyElementsOf(expectedValues);

        assertThat(batchCount).isBetween(3, 9);
    }

    private Disk createCountingDisk() {
        Disk disk = new Simulation(1).startNode("node:1", Settings.DEFAULTS).getDisk();
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    batchCount += method.getName().equals("readBatch") ? 1 : 0;
                    return method.invoke(disk, arguments);
                });
    }

    /** The second flush finds the replica idle, and writes its buffer as a segment. */
    private void writeSegment() {
        replica.database.flush();
        replica.database.flush();
    }

    private List<StoredChunk> readChunks(int index) {
        return replica.database.readChunks(
                ModeledDatabase.createWorkspaceKey("w"),
                new long[] {ChunkReader.getDocumentHash(createKey("w", index))},
                new int[] {ChunkReader.getChunkTag(ModeledDatabase.createHash(index))},
                0,
                1);
    }
}
