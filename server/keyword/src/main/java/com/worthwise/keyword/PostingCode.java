package com.worthwise.keyword;

import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The prefix codes of the postings in a {@link TermPage}. A <em>symbol</em> has the bit lengths of two values: the ordinals that a
 * posting skips, and its frequency less 1. Their bits below the highest one follow its code.
 *
 * <p>The code depends on a <em>context</em>: how rare the term is, and whether the posting is its first. It comes from a fixed model,
 * in which a term often recurs in the next chunks, which belong to the same document. Stored postings depend on every constant here.
 */
final class PostingCode {
    /** Added to the context of a list's first posting, it gives that of the others. */
    static final int LATER_CONTEXT = 1;

    private static final int MAX_CODE_BITS = 8;
    private static final int SYMBOL_BITS = 9;
    private static final int FREQUENCY_LENGTH_BITS = 4;
    /** Its code precedes the plain form of a symbol that has no code. No posting has this symbol. */
    private static final int ESCAPE_SYMBOL = (1 << FREQUENCY_LENGTH_BITS) - 1;

    private static final double MIN_CODED_PROBABILITY = 1.0 / 512;
    private static final int CONTEXT_COUNT = 2 * (PackedPostings.ORDINAL_BITS + 1);

    /** By context and symbol: the code in the high bits, and its length in the low byte. */
    private static final int[] CODES = new int[CONTEXT_COUNT << SYMBOL_BITS];
    /** By context and the next bits of the input: a result of {@link #createDecoding}, or the negative length of the escape code. */
    private static final int[] DECODINGS = new int[CONTEXT_COUNT << MAX_CODE_BITS];

    static {
        for (int context = 0; context < CONTEXT_COUNT; context++) {
            assignCodes(context, chooseCodeLengths(computeProbabilities(context)));
        }
    }

    private PostingCode() {}

    /** Returns the context of the first of a term's {@code postingCount} postings in a run of {@code chunkCount}. */
    static int getFirstContext(int chunkCount, int postingCount) {
        return 2 * (Integer.numberOfLeadingZeros(postingCount) - Integer.numberOfLeadingZeros(chunkCount));
    }

    /** Returns the encoded posting, of at most 46 bits, above a low byte with its bit count. */
    static long encodePosting(int context, int skippedCount, int frequency) {
        int skipLength = Integer.SIZE - Integer.numberOfLeadingZeros(skippedCount);
        int frequencyLength = Integer.SIZE - Integer.numberOfLeadingZeros(frequency - 1);
        int code = CODES[context << SYMBOL_BITS | skipLength << FREQUENCY_LENGTH_BITS | frequencyLength];
        int skipBits = countLowBits(skipLength);
        int frequencyBits = countLowBits(frequencyLength);
        long lowBits = (long) ((frequency - 1) & ((1 << frequencyBits) - 1)) << skipBits
                | (skippedCount & ((1 << skipBits) - 1));
        return (lowBits << (code & 0xFF) << Byte.SIZE) + code + skipBits + frequencyBits;
    }

    /** Returns the argument of the next three methods for the posting at the start of {@code bits}. */
    static int findDecoding(int context, long bits) {
        int decoding = DECODINGS[context << MAX_CODE_BITS | ((int) bits & ((1 << MAX_CODE_BITS) - 1))];
        return decoding >= 0
                ? decoding
                : createDecoding((int) (bits >>> -decoding) & ((1 << SYMBOL_BITS) - 1), SYMBOL_BITS - decoding);
    }

    static int getBitCount(int decoding) {
        return decoding & 63;
    }

    static int decodeSkippedCount(int decoding, long bits) {
        return decodeValue(bits >>> (decoding >>> 6), decoding >>> 12 & 31);
    }

    static int decodeFrequency(int decoding, long bits) {
        return 1 + decodeValue(bits >>> (decoding >>> 18), decoding >>> 24);
    }

    private static int decodeValue(long lowBits, int bitLength) {
        int highestBit = 1 << bitLength >>> 1;
        return ((int) lowBits | highestBit) & ((1 << bitLength) - 1);
    }

    /** Has five fields of 6 bits: the bit count of the posting, and the bit offset and bit length of each of its two values. */
    private static int createDecoding(int symbol, int codeBits) {
        int skipLength = symbol >>> FREQUENCY_LENGTH_BITS;
        int frequencyLength = symbol & ((1 << FREQUENCY_LENGTH_BITS) - 1);
        int frequencyOffset = codeBits + countLowBits(skipLength);
        return (frequencyOffset + countLowBits(frequencyLength))
                | codeBits << 6
                | skipLength << 12
                | frequencyOffset << 18
                | frequencyLength << 24;
    }

    private static int countLowBits(int bitLength) {
        return bitLength - (-bitLength >>> 31);
    }

    /** Both values are geometric, and a frequency is higher after a short gap. The result is by symbol, and 0 for one without a code. */
    private static double[] computeProbabilities(int context) {
        double meanGap = 1 << (context / 2);
        boolean later = context % 2 == LATER_CONTEXT;
        double nearShare = later ? 0.55 : 0;
        double[] probabilities = new double[1 << SYMBOL_BITS];
        probabilities[ESCAPE_SYMBOL] = MIN_CODED_PROBABILITY;
        for (int skipLength = 0; skipLength <= PackedPostings.ORDINAL_BITS; skipLength++) {
            double skipProbability = nearShare * computeLengthProbability(skipLength, Math.min(0.8, meanGap / 4))
                    + (1 - nearShare) * computeLengthProbability(skipLength, later ? 2 * meanGap - 1.5 : meanGap - 0.5);
            double meanRepeats =
                    later && skipLength == 0 ? (meanGap == 1 ? 1.4 : 0.7) : later && skipLength < 3 ? 0.4 : 0.25;
            for (int frequencyLength = 0; frequencyLength <= Byte.SIZE; frequencyLength++) {
                double probability = skipProbability * computeLengthProbability(frequencyLength, meanRepeats);
                boolean coded = probability >= MIN_CODED_PROBABILITY;
                probabilities[coded ? skipLength << FREQUENCY_LENGTH_BITS | frequencyLength : ESCAPE_SYMBOL] +=
                        probability;
            }
        }
        return probabilities;
    }

    /** Returns the probability that a geometric value from 0 with {@code mean} has {@code bitLength}. */
    private static double computeLengthProbability(int bitLength, double mean) {
        double ratio = mean / (mean + 1);
        return StrictMath.pow(ratio, 1 << bitLength >>> 1) - StrictMath.pow(ratio, 1 << bitLength);
    }

    /** Starts with the longest codes, and shortens the one that gains most for its code space, while any is left. */
    private static int[] chooseCodeLengths(double[] probabilities) {
        int[] symbols = IntStream.range(0, probabilities.length)
                .filter(symbol -> probabilities[symbol] > 0)
                .toArray();
        int[] lengths = new int[probabilities.length];
        for (int symbol : symbols) {
            lengths[symbol] = MAX_CODE_BITS;
        }
        for (int freeCount = (1 << MAX_CODE_BITS) - symbols.length; freeCount > 0; ) {
            int best = ESCAPE_SYMBOL;
            double bestGain = 0;
            for (int symbol : symbols) {
                double gain = Math.scalb(probabilities[symbol], lengths[symbol]);
                if (gain > bestGain && 1 << (MAX_CODE_BITS - lengths[symbol]) <= freeCount) {
                    best = symbol;
                    bestGain = gain;
                }
            }
            freeCount -= 1 << (MAX_CODE_BITS - lengths[best]--);
        }
        return lengths;
    }

    /** Assigns canonical codes, reversed because the first bit of a stream is its lowest. */
    private static void assignCodes(int context, int[] lengths) {
        int codesStart = context << SYMBOL_BITS;
        int usedCount = 0;
        for (int symbol : IntStream.range(0, lengths.length)
                .filter(index -> lengths[index] > 0)
                .boxed()
                .sorted(Comparator.comparingInt(index -> lengths[index]))
                .toList()) {
            int length = lengths[symbol];
            int code = Integer.reverse(usedCount) >>> (Integer.SIZE - MAX_CODE_BITS);
            usedCount += 1 << (MAX_CODE_BITS - length);
            CODES[codesStart + symbol] = code << Byte.SIZE | length;
            for (int bits = code; bits < 1 << MAX_CODE_BITS; bits += 1 << length) {
                DECODINGS[context << MAX_CODE_BITS | bits] =
                        symbol == ESCAPE_SYMBOL ? -length : createDecoding(symbol, length);
            }
        }
        int escape = CODES[codesStart + ESCAPE_SYMBOL];
        for (int symbol = 0; symbol < lengths.length; symbol++) {
            if (lengths[symbol] == 0) {
                CODES[codesStart + symbol] = escape + (symbol << lengths[ESCAPE_SYMBOL] << Byte.SIZE) + SYMBOL_BITS;
            }
        }
    }
}
