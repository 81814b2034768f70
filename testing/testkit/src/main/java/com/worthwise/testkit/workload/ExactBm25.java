package com.worthwise.testkit.workload;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.DocumentTerms;
import com.worthwise.keyword.analysis.QueryTerms;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.SmallFloat;

/**
 * Computes the BM25 scores of some queries in one workspace, from the statistics of exactly its live chunks. It shares only
 * the analyzer with the server. Add every chunk before creating a scorer. Thread-safe.
 */
public final class ExactBm25 {
    private static final double SATURATION = 1.2;
    private static final double LENGTH_WEIGHT = 0.75;
    private static final int TITLE_WEIGHT = 2;

    private final Long2IntOpenHashMap indexesByTerm = new Long2IntOpenHashMap();
    private final AtomicLongArray matchCounts;
    private final LongAdder chunkCount = new LongAdder();
    private final LongAdder termCount = new LongAdder();

    /** The length of a chunk in terms, and its frequency of each term that some query has. */
    public static final class ChunkTerms {
        private final Int2IntOpenHashMap frequenciesByTermIndex = new Int2IntOpenHashMap();
        private int length;
    }

    public ExactBm25(List<String> queries) {
        queries.forEach(query -> listTerms(query)
                .forEach(term -> indexesByTerm.putIfAbsent(DocumentTerms.hashTerm(term), indexesByTerm.size())));
        matchCounts = new AtomicLongArray(indexesByTerm.size());
    }

    public ChunkTerms analyzeChunk(String title, byte[] text) {
        ChunkTerms chunk = new ChunkTerms();
        if (!indexesByTerm.isEmpty()) {
            countTerms(text, 1, chunk);
            countTerms(title.getBytes(StandardCharsets.UTF_8), TITLE_WEIGHT, chunk);
        }
        return chunk;
    }

    public void addChunk(ChunkTerms chunk) {
        chunkCount.increment();
        termCount.add(chunk.length);
        chunk.frequenciesByTermIndex.keySet().intStream().forEach(matchCounts::incrementAndGet);
    }

    /** A score is a share of the highest possible one, and 0 for a chunk without any term of {@code query}. */
    public ToDoubleFunction<ChunkTerms> createScorer(String query) {
        int[] termIndexes = listTerms(query).stream()
                .mapToInt(term -> indexesByTerm.getOrDefault(DocumentTerms.hashTerm(term), -1))
                .filter(index -> index >= 0 && matchCounts.get(index) > 0)
                .toArray();
        double[] weights = Arrays.stream(termIndexes)
                .mapToDouble(index -> Math.log((chunkCount.sum() + 1) / (matchCounts.get(index) + 0.5)))
                .toArray();
        double maxScore = Arrays.stream(weights).sum();
        double meanLength = (double) termCount.sum() / chunkCount.sum();
        return chunk -> {
            // The product's BM25 is Lucene's, which rounds a length to four significant bits.
            int length = SmallFloat.byte4ToInt(SmallFloat.intToByte4(chunk.length));
            double damping = SATURATION * (1 - LENGTH_WEIGHT + LENGTH_WEIGHT * length / meanLength);
            double score = 0;
            for (int index = 0; index < termIndexes.length; index++) {
                int frequency = chunk.frequenciesByTermIndex.get(termIndexes[index]);
                if (frequency > 0) {
                    score += weights[index] / maxScore * frequency / (frequency + damping);
                }
            }
            return score;
        };
    }

    private void countTerms(byte[] text, int weight, ChunkTerms chunk) {
        LongConsumer counter = hash -> {
            int index = indexesByTerm.getOrDefault(hash, -1);
            if (index >= 0) {
                chunk.frequenciesByTermIndex.addTo(index, weight);
            }
        };
        // A title does not count for the length.
        DocumentTerms.visitHashes(text, counter.andThen(_ -> chunk.length += weight == TITLE_WEIGHT ? 0 : 1), counter);
    }

    private static List<ByteString> listTerms(String query) {
        return QueryTerms.analyzeQuery(ByteString.copyFromUtf8(query)).getTerms();
    }
}
