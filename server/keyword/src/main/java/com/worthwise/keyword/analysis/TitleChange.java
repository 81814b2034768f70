package com.worthwise.keyword.analysis;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a new title changes in the terms of each chunk of its document. It has the format of {@link ChunkTerms}, with the length 0 and
 * with signed frequencies, which are added to those of a chunk.
 */
public record TitleChange(ByteBuffer terms) {
    /** Bounds the memory of a merge, which holds a posting for each changed term of each chunk. */
    private static final int MAX_TITLE_TERM_COUNT = 32;

    /** The change applies to the chunks of a run from {@code startOrdinal} up to {@code endOrdinal}. */
    public record Range(TitleChange change, int startOrdinal, int endOrdinal) {}

    /** Both arguments are results of {@link KeywordDocument#analyzeTitle}. Returns null if one has too many terms. */
    static @Nullable TitleChange compareTitles(ByteBuffer previousTerms, ByteBuffer nextTerms) {
        if (Math.max(ChunkTerms.getTermCount(previousTerms), ChunkTerms.getTermCount(nextTerms))
                > MAX_TITLE_TERM_COUNT) {
            return null;
        }
        TermCounter counter = TermCounter.takeCounter();
        counter.addTerms(previousTerms, -1);
        counter.addTerms(nextTerms, 1);
        return new TitleChange(ByteBuffer.wrap(counter.encodeTerms()));
    }

    /** Returns the change that has the effect of all {@code changes}, of which there is at least one. */
    public static TitleChange combineChanges(List<TitleChange> changes) {
        if (changes.size() == 1) {
            return changes.getFirst();
        }
        TermCounter counter = TermCounter.takeCounter();
        changes.forEach(change -> counter.addTerms(change.terms, 1));
        return new TitleChange(ByteBuffer.wrap(counter.encodeTerms()));
    }

    public boolean isEmpty() {
        return getTermCount() == 0;
    }

    /** Returns the {@link ChunkTerms} that {@code chunkTerms} have with the new title. */
    public byte[] applyToTerms(ByteBuffer chunkTerms) {
        TermCounter counter = TermCounter.takeCounter();
        counter.addTerms(chunkTerms, 1);
        counter.addTerms(terms, 1);
        return counter.encodeTerms();
    }

    /** The same for a result of {@link ChunkTerms#computeDigest}. */
    public long applyToDigest(long digest) {
        long sum = digest;
        for (int index = 0; index < getTermCount(); index++) {
            sum += ChunkTerms.digestTerm(getHash(index), getDifference(index));
        }
        return sum;
    }

    public int getTermCount() {
        return ChunkTerms.getTermCount(terms);
    }

    public long getHash(int termIndex) {
        return ChunkTerms.getHash(ChunkTerms.getTerm(terms, termIndex));
    }

    public int getDifference(int termIndex) {
        return (byte) ChunkTerms.getFrequency(ChunkTerms.getTerm(terms, termIndex));
    }

    /** Returns what the change adds to the frequency of the term with {@code hash}. */
    public int findDifference(long hash) {
        for (int index = 0; index < getTermCount(); index++) {
            if (getHash(index) == hash) {
                return getDifference(index);
            }
        }
        return 0;
    }
}
