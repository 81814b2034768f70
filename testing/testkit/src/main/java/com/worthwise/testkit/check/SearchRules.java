package com.worthwise.testkit.check;

import com.worthwise.embedder.fake.FakeEmbedding;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The rules for one search response that need no knowledge of the documents' writes. */
public final class SearchRules {
    public static final double SCORE_TOLERANCE = 0.01;

    private final BiConsumer<Promise, String> listener;
    private final Map<String, DocumentHits> hitsByDocumentId = new HashMap<>();
    private int remainingHitCount;
    private double previousScore = Double.POSITIVE_INFINITY;
    private long highestHitVersion;

    private record DocumentHits(long version, LongList chunkIds) {}

    /** {@code listener} receives each broken promise with a description. */
    public SearchRules(int topK, BiConsumer<Promise, String> listener) {
        this.remainingHitCount = topK;
        this.listener = listener;
    }

    /** Checks the next hit. {@code chunkId} is any value that identifies a chunk within its document. */
    public void checkHit(String documentId, long version, long chunkId, double score) {
        DocumentHits document =
                hitsByDocumentId.computeIfAbsent(documentId, _ -> new DocumentHits(version, new LongArrayList(4)));
        if (document.version != version || document.chunkIds.contains(chunkId)) {
            listener.accept(Promise.NO_DUPLICATE_HIT, "documentId=" + documentId + " repeats at version=" + version);
        }
        if (score > previousScore) {
            listener.accept(Promise.HITS_ARE_ORDERED, "score=" + score + " previousScore=" + previousScore);
        }
        if (remainingHitCount-- == 0) {
            listener.accept(Promise.HITS_ARE_LIMITED, "more hits than top_k");
        }
        document.chunkIds.add(chunkId);
        previousScore = score;
        highestHitVersion = Math.max(highestHitVersion, version);
    }

    /** Checks the {@code score} of a vector search's hit with the UTF-8 {@code text}. */
    public void checkScore(double score, float[] queryVector, byte[] text) {
        float cosineSimilarity = Vectors.computeDotProduct(
                queryVector, FakeEmbedding.embedText(text, 0, text.length, queryVector.length));
        if (!(Math.abs(score - cosineSimilarity) <= SCORE_TOLERANCE)) {
            listener.accept(Promise.SCORES_ARE_CORRECT, "score=" + score + " cosineSimilarity=" + cosineSimilarity);
        }
    }

    /** Call it after the hits. {@code observedVersion} is the workspace's highest known one when the search began. */
    public void checkFreshness(long committedVersion, long searchableVersion, long lagMillis, long observedVersion) {
        long knownVersion = Math.max(observedVersion, highestHitVersion);
        if (committedVersion < knownVersion
                || searchableVersion > committedVersion
                || (lagMillis == 0) != (searchableVersion == committedVersion)) {
            listener.accept(
                    Promise.FRESHNESS_IS_TRUTHFUL,
                    "committedVersion=%d searchableVersion=%d lagMillis=%d knownVersion=%d"
                            .formatted(committedVersion, searchableVersion, lagMillis, knownVersion));
        }
    }

    /** Returns the chunk IDs of the checked hits of one document. */
    public LongList getChunkIds(String documentId) {
        DocumentHits document = hitsByDocumentId.get(documentId);
        return document == null ? LongList.of() : document.chunkIds;
    }
}
