package com.worthwise.keyword;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.keyword.analysis.ChunkTerms;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PostingCodeTest {
    private static final int MAX_CHUNK_COUNT = (1 << PackedPostings.ORDINAL_BITS) - 1;

    /** A changed digest means that stored postings would be misread, so {@code StoredFormat.KEYWORD_POSTINGS} must be raised. */
    @Test
    void everySymbolOfEveryContextDecodesAndKeepsItsStoredCode() {
        SplittableRandom random = new SplittableRandom(1);
        long digest = 0;
        for (int context = 0;
                context <= PostingCode.getFirstContext(MAX_CHUNK_COUNT, 1) + PostingCode.LATER_CONTEXT;
                context++) {
            for (int skipLength = 0; skipLength <= PackedPostings.ORDINAL_BITS; skipLength++) {
                for (int frequency : new int[] {1, 2, 3, 4, 5, 9, 17, 33, 65, 128, 129, ChunkTerms.MAX_FREQUENCY}) {
                    int skippedCount = random.nextInt(1 << skipLength >>> 1, 1 << skipLength);
                    long code = PostingCode.encodePosting(context, skippedCount, frequency);
                    int bitCount = (int) code & 0xFF;
                    long bits = code >>> Byte.SIZE | random.nextLong() << bitCount;
                    int decoding = PostingCode.findDecoding(context, bits);

                    assertThat(bitCount).isLessThanOrEqualTo(46).isEqualTo(PostingCode.getBitCount(decoding));
                    assertThat(PostingCode.decodeSkippedCount(decoding, bits)).isEqualTo(skippedCount);
                    assertThat(PostingCode.decodeFrequency(decoding, bits)).isEqualTo(frequency);
                    digest = HashCommon.murmurHash3(digest + code);
                }
            }
        }
        assertThat(digest).isEqualTo(-6039311228063306088L);
    }
}
