package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.protocol.message.MetadataRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.SmallFloat;

/** Scores documents for one query by analyzing their text. For use by one thread. */
public final class TextScan {
    private final QueryTerms terms;
    private final DocumentMatcher matcher;
    private final List<Match> matches = new ArrayList<>();
    private final long[] matchCounts;
    private long chunkCount;
    private long termCount;

    // Of the current chunk.
    private final int[] frequencies;
    private final int[] matchedTermIndexes;
    private int matchedTermCount;

    /** {@code occurrences} alternates the index of a term and its frequency. */
    private record Match(ByteString documentKey, long version, ByteString hash, byte norm, char[] occurrences) {}

    private record ScoredMatch(Match match, float score) {}

    public TextScan(QueryTerms terms, DocumentFilter filter) {
        this.terms = terms;
        matcher = new DocumentMatcher(filter);
        matchCounts = new long[terms.getTerms().size()];
        frequencies = new int[matchCounts.length];
        matchedTermIndexes = new int[matchCounts.length];
    }

    /**
     * Adds the chunks of {@code document} until {@code mustStop} is true. Returns false if that omitted any. A document that does not
     * pass the filter still counts for the statistics, as it does in postings.
     */
    public boolean addChunks(KeywordDocument document, BooleanSupplier mustStop) {
        MetadataRow metadata = document.metadata();
        boolean visible = matcher.matchesDocument(
                metadata.getReadersList(), metadata.getHeader().getAttributesList());
        for (KeywordDocument.Chunk chunk : document.listChunks()) {
            if (mustStop.getAsBoolean()) {
                return false;
            }
            long previousTermCount = termCount;
            chunk.visitTexts(text -> TextAnalyzer.visitHashes(text, (hash, _, _, _) -> countTerm(hash)));
            chunkCount++;
            char[] occurrences = takeOccurrences();
            if (visible && occurrences.length > 0) {
                byte norm = SmallFloat.intToByte4((int) (termCount - previousTermCount));
                matches.add(new Match(document.key(), document.version(), chunk.hash(), norm, occurrences));
            }
        }
        return true;
    }

    public KeywordStatistics getStatistics() {
        KeywordStatistics.Builder statistics =
                KeywordStatistics.newBuilder().setChunkCount(chunkCount).setTermCount(termCount);
        Arrays.stream(matchCounts).forEach(statistics::addMatchCounts);
        return statistics.build();
    }

    /** Returns the best {@code count} chunks that pass the filter and have a term, in descending score. */
    public List<Candidate> findCandidates(KeywordStatistics statistics, Set<ByteString> excludedKeys, int count) {
        Bm25 bm25 = new Bm25(statistics);
        List<Similarity.SimScorer> scorers = IntStream.range(0, matchCounts.length)
                .mapToObj(bm25::createScorer)
                .toList();
        return matches.stream()
                .filter(match -> !excludedKeys.contains(match.documentKey))
                .map(match -> new ScoredMatch(match, computeScore(match, scorers)))
                .sorted((left, right) -> Float.compare(right.score, left.score))
                .limit(count)
                .map(scored -> Candidate.newBuilder()
                        .setDocumentKey(scored.match.documentKey)
                        .setVersion(scored.match.version)
                        .setChunkHash(scored.match.hash)
                        .setScore(bm25.normalizeScore(scored.score))
                        .build())
                .toList();
    }

    private void countTerm(long hash) {
        termCount++;
        int termIndex = terms.findTerm(hash);
        if (termIndex >= 0 && frequencies[termIndex]++ == 0) {
            matchedTermIndexes[matchedTermCount++] = termIndex;
            matchCounts[termIndex]++;
        }
    }

    private char[] takeOccurrences() {
        char[] occurrences = new char[2 * matchedTermCount];
        for (int index = 0; index < matchedTermCount; index++) {
            int termIndex = matchedTermIndexes[index];
            occurrences[2 * index] = (char) termIndex;
            occurrences[2 * index + 1] = (char) Math.min(frequencies[termIndex], ChunkTerms.MAX_FREQUENCY);
            frequencies[termIndex] = 0;
        }
        matchedTermCount = 0;
        return occurrences;
    }

    private static float computeScore(Match match, List<Similarity.SimScorer> scorers) {
        double score = 0;
        for (int index = 0; index < match.occurrences.length; index += 2) {
            score += scorers.get(match.occurrences[index]).score(match.occurrences[index + 1], match.norm);
        }
        return (float) score;
    }
}
