package com.worthwise.vector.extent;

import static com.worthwise.vector.extent.ModeledDatabase.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.EstimatedChunks;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.rows.ChunkReader;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExtentScanTest {
    private static final int QUERY_COUNT = 40;

    /** The searches of both workspaces and all readers share one array of distances. */
    @ParameterizedTest
    @CsvSource({"1, 100, 0", "2, 600, 0", "3, 2000, 0", "4, 2000, 600000", "5, 2000, 100000000"})
    void candidatesAndEstimatesMatchThoseOfAnExactSearch(long seed, int documentCount, long cacheBytes) {
        SplittableRandom random = new SplittableRandom(seed);
        ModeledDatabase replica = createReplica(cacheBytes);
        replica.importDocuments("w", documentCount);
        replica.importDocuments("other", 30);
        for (int layer = 0; layer < 3; layer++) {
            writeSegment(replica);
            random.ints(documentCount / 4, 0, documentCount).forEach(index -> {
                replica.putDocument(
                        createKey("w", index),
                        random.nextInt(4) == 0 ? "ann" : "*",
                        IntStream.concat(
                                IntStream.range(8 * index, 8 * index + 6), random.ints(1, 100_000, Integer.MAX_VALUE)));
                replica.storeVectors(createKey("w", index));
            });
        }
        long candidateCount = 0;
        long estimateCount = 0;
        for (int query = -QUERY_COUNT; query < 0; query++) {
            String reader = query % 2 == 0 ? "ann" : "*";
            ScoreEstimates estimates = new ScoreEstimates(40);
            replica.searchWorkspace("other", "ann", query, 10, false);

            List<ModeledDatabase.Hit> hits = replica.searchWorkspace("w", reader, query, 10, false, estimates);

            List<ModeledDatabase.Hit> all = replica.searchWorkspace("w", reader, query, 1 << 20, true);
            List<List<Long>> allHandles =
                    all.stream().map(ExtentScanTest::createHandle).toList();
            EstimatedChunks chunks = estimates.buildMessage();
            List<List<Long>> handles = IntStream.range(0, chunks.getScoresCount())
                    .mapToObj(index -> List.of(chunks.getDocumentHashes(index), (long) chunks.getChunkTags(index)))
                    .toList();
            assertThat(hits).hasSize(10).doesNotHaveDuplicates().allMatch(all::contains);
            assertThat(handles).hasSize(40).allMatch(allHandles::contains);
            candidateCount += hits.stream().filter(all.subList(0, 10)::contains).count();
            estimateCount +=
                    allHandles.subList(0, 20).stream().filter(handles::contains).count();
        }
        assertThat(candidateCount / (10.0 * QUERY_COUNT)).isGreaterThanOrEqualTo(0.97);
        assertThat(estimateCount / (20.0 * QUERY_COUNT)).isGreaterThanOrEqualTo(0.9);
    }

    /** Both copies count toward the predicted bound, which is then above the score of every other chunk. */
    @Test
    void chunkWithLiveVectorsInTwoLayersLeavesNoCandidateMissing() {
        ModeledDatabase replica = createReplica(0);
        replica.importDocuments("w", 200);
        writeSegment(replica);
        ByteString key = createKey("w", 100);
        replica.putDocument(key, "*", IntStream.of());
        replica.putDocument(key, "*", IntStream.of(800));
        replica.storeVectors(key);

        assertThat(replica.searchWorkspace("w", "*", 800, 2, false))
                .isEqualTo(replica.searchWorkspace("w", "*", 800, 2, true));
    }

    /** No merges and no background loads run. */
    private static ModeledDatabase createReplica(long cacheBytes) {
        return new ModeledDatabase(
                new Simulation(1).startNode("node:1", Settings.DEFAULTS).getDisk(), _ -> {}, cacheBytes, 64 << 20);
    }

    /** The second flush finds the replica idle, and writes its buffer as a segment. */
    private static void writeSegment(ModeledDatabase replica) {
        replica.database.flush();
        replica.database.flush();
    }

    private static List<Long> createHandle(ModeledDatabase.Hit hit) {
        return List.of(ChunkReader.getDocumentHash(hit.documentKey()), (long)
                ChunkReader.getChunkTag(ModeledDatabase.createHash(hit.chunkSeed())));
    }
}
