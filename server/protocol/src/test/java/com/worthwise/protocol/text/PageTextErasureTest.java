package com.worthwise.protocol.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PageTextErasureTest {
    @Test
    void retainedRangesEqualACompressionOfTheTextWithZeros() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            byte[] text = new byte[pickOffset(random, 5 * PageText.BLOCK_BYTES)];
            for (int index = 0; index < text.length; index++) {
                text[index] = (byte) random.nextInt('a', 'h');
            }
            byte[] expected = new byte[text.length];
            long[] ranges = new long[random.nextInt(8)];
            for (int index = 0; index < ranges.length; index++) {
                int start = pickOffset(random, text.length);
                int end = Math.max(start, pickOffset(random, text.length));
                ranges[index] = ((long) start << Integer.SIZE) | end;
                System.arraycopy(text, start, expected, start, end - start);
            }
            Arrays.sort(ranges);
            PageText page = new PageText(PageText.compressText(text));

            ByteString erased = page.retainRanges(ranges);

            // First, while the thread's buffer still has the last block with zeros.
            assertThat(page.readRange(text.length / 8 * 7, text.length / 8))
                    .isEqualTo(Arrays.copyOfRange(text, text.length / 8 * 7, text.length / 8 * 8));
            assertThat(erased).isEqualTo(PageText.compressText(expected));
            assertThat(new PageText(erased).retainRanges(ranges)).isSameAs(erased);
        }
    }

    /** Prefers the boundaries of blocks. */
    private static int pickOffset(SplittableRandom random, int maxOffset) {
        int offset = random.nextInt(maxOffset + 1);
        return switch (random.nextInt(4)) {
            case 0 -> offset - offset % PageText.BLOCK_BYTES;
            case 1 -> maxOffset;
            default -> offset;
        };
    }
}
