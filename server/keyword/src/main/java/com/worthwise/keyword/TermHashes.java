package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.ChunkTerms;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import java.nio.ByteBuffer;

/** The hashes of the terms of a search, followed by those of its required terms. Immutable. */
public final class TermHashes {
    /** Nearly every other term misses a bitmap of this many low bits of the hashes. */
    private static final int FILTER_BITS = 11;

    private final long[] hashes;
    private final long[] filter = new long[(1 << FILTER_BITS) / Long.SIZE];

    public TermHashes(SearchKeywordsRequest request) {
        hashes = new long[request.getTermsCount() + request.getRequiredTermsCount()];
        for (int index = 0; index < hashes.length; index++) {
            int requiredIndex = index - request.getTermsCount();
            ByteString term = requiredIndex < 0 ? request.getTerms(index) : request.getRequiredTerms(requiredIndex);
            hashes[index] = ChunkTerms.hashTerm(term.toByteArray());
            filter[getWordIndex(hashes[index])] |= 1L << hashes[index];
        }
    }

    int getCount() {
        return hashes.length;
    }

    long getHash(int termIndex) {
        return hashes[termIndex];
    }

    /** Returns the first index of {@code hash} from {@code startIndex} on, or -1. */
    int findTerm(long hash, int startIndex) {
        if ((filter[getWordIndex(hash)] >>> hash & 1) == 0) {
            return -1;
        }
        for (int index = startIndex; index < hashes.length; index++) {
            if (hashes[index] == hash) {
                return index;
            }
        }
        return -1;
    }

    /** Returns true if the {@link ChunkTerms} from {@code start} to {@code end} of {@code bytes} have one of the hashes. */
    public boolean matchesAnyTerm(ByteBuffer bytes, int start, int end) {
        for (int offset = start + ChunkTerms.HEADER_BYTES; offset < end; offset += ChunkTerms.TERM_BYTES) {
            if (findTerm(ChunkTerms.readHash(bytes, offset), 0) >= 0) {
                return true;
            }
        }
        return false;
    }

    private static int getWordIndex(long hash) {
        return ((int) hash & ((1 << FILTER_BITS) - 1)) >>> 6;
    }
}
