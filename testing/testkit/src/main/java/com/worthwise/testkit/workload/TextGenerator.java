package com.worthwise.testkit.workload;

import static com.worthwise.embedder.fake.FakeEmbedding.mixBits;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Generates paragraphs whose fake embeddings cluster like those of a real model. Pure and thread-safe.
 *
 * <p>There are 4 domains of 80 topics. 35% of the words are short stop words. Of the rest, 20% come from the page's
 * domain, 55% from three of its topics (two for each page, one for each paragraph), 15% are specific to the page, and
 * 10% come from a Zipf vocabulary of 50,000. Each domain, topic and page has 25 words with Zipf frequencies.
 */
public final class TextGenerator {
    /** The number of bytes after a paragraph that {@link #writeParagraph} may overwrite. */
    static final int PADDING_BYTES = WordWriter.MAX_WORD_BYTES + Long.BYTES;

    static final int MIN_PARAGRAPH_BYTES = 32;

    private static final long GOLDEN_GAMMA = WordWriter.GOLDEN_GAMMA;
    private static final int DOMAIN_COUNT = 4;
    private static final int TOPICS_PER_DOMAIN = 80;
    private static final int WORDS_PER_SOURCE = 25;
    private static final double LOG_VOCABULARY_SIZE = Math.log(50_000);
    private static final int CHANGED_WORD_COUNT = 3;
    private static final int MIN_CHANGE_BYTES = 20;
    private static final int TABLE_SIZE = 4096;
    private static final int TABLE_MASK = TABLE_SIZE - 1;

    private static final int DOMAIN = 0;
    private static final int FIRST_PAGE_TOPIC = 1;
    private static final int SECOND_PAGE_TOPIC = 2;
    private static final int PARAGRAPH_TOPIC = 3;
    private static final int PAGE = 4;
    private static final int VOCABULARY = 5;
    private static final int STOP_WORD = 6;
    private static final byte[] SOURCES = createSamplingTable(
            0.65 * 0.20, 0.65 * 0.55 / 3, 0.65 * 0.55 / 3, 0.65 * 0.55 / 3, 0.65 * 0.15, 0.65 * 0.10, 0.35);
    private static final byte[] RANKS = createSamplingTable(LongStream.rangeClosed(1, WORDS_PER_SOURCE)
            .mapToDouble(rank -> 1.0 / rank)
            .toArray());

    private TextGenerator() {}

    /** Returns the number of a page's first topic. Consecutive numbers mostly share a domain. */
    static int getFirstTopic(long pageSeed) {
        long pageHash = mixBits(pageSeed + GOLDEN_GAMMA);
        return Math.floorMod(pageHash, DOMAIN_COUNT) * TOPICS_PER_DOMAIN + (int) ((pageHash >>> 8) % TOPICS_PER_DOMAIN);
    }

    /** Returns the first revision of a paragraph of {@code sizeBytes}, or of 32 bytes if that is more. */
    public static byte[] createParagraph(long pageSeed, int paragraphId, int sizeBytes) {
        int size = Math.max(MIN_PARAGRAPH_BYTES, sizeBytes);
        byte[] text = new byte[size + PADDING_BYTES];
        writeParagraph(TextStyle.REFERENCE, pageSeed, paragraphId, 0, size, text, 0);
        return Arrays.copyOf(text, size);
    }

    /** Returns up to {@code wordCount} consecutive words of {@code text}. */
    public static String selectWords(String text, int wordCount, RandomGenerator random) {
        String[] words = text.split(" ", -1);
        int first = random.nextInt(Math.max(0, words.length - wordCount) + 1);
        return String.join(" ", Arrays.copyOfRange(words, first, Math.min(words.length, first + wordCount)));
    }

    /**
     * Writes exactly {@code sizeBytes} at {@code offset}, cutting the last word short. A {@code revision} above 0
     * replaces three adjacent words, the first with a word that is specific to the revision.
     */
    static void writeParagraph(
            TextStyle style, long pageSeed, int paragraphId, int revision, int sizeBytes, byte[] output, int offset) {
        long pageHash = mixBits(pageSeed + GOLDEN_GAMMA);
        long paragraphSeed = mixBits(pageHash + (paragraphId + 1) * GOLDEN_GAMMA);
        long revisionSeed = mixBits(paragraphSeed ^ revision);
        int domain = Math.floorMod(pageHash, DOMAIN_COUNT);
        long[] sourceSeeds = new long[PAGE + 1];
        sourceSeeds[DOMAIN] = mixBits(-1L - domain);
        sourceSeeds[FIRST_PAGE_TOPIC] = selectTopic(domain, pageHash >>> 8);
        sourceSeeds[SECOND_PAGE_TOPIC] = selectTopic(domain, pageHash >>> 32);
        sourceSeeds[PARAGRAPH_TOPIC] = selectTopic(domain, paragraphSeed >>> 8);
        sourceSeeds[PAGE] = mixBits(pageHash);
        int end = offset + sizeBytes;
        if (style == TextStyle.NARROW) {
            int rank = RANKS[(int) (paragraphSeed >>> 40) & TABLE_MASK];
            // The last word keeps the chunks of a page distinct, and lies beyond the bytes that decide a chunk
            // boundary.
            writePaddedWords(
                    output,
                    offset,
                    end,
                    sourceSeeds[FIRST_PAGE_TOPIC] + rank,
                    sourceSeeds[PARAGRAPH_TOPIC] + rank,
                    revisionSeed);
            return;
        }
        if (style == TextStyle.SHORT) {
            int wordBytes = Math.min(sizeBytes, Math.max(MIN_PARAGRAPH_BYTES, sizeBytes / 2));
            writeParagraph(TextStyle.REFERENCE, pageSeed, paragraphId, revision, wordBytes, output, offset);
            Arrays.fill(output, offset + wordBytes, end, (byte) ' ');
            return;
        }
        // The word before the change must not reach the end of the paragraph.
        int marginBytes = MIN_CHANGE_BYTES + (style == TextStyle.PROSE ? WordWriter.MAX_WORD_BYTES : 0);
        int changeStart =
                revision == 0 ? end : offset + Math.floorMod(revisionSeed, Math.max(1, sizeBytes - marginBytes));
        int changedCount = 0;
        for (int i = 0, position = offset; position < end; i++) {
            boolean isChanged = position >= changeStart && changedCount++ < CHANGED_WORD_COUNT;
            long bits = mixBits((isChanged ? revisionSeed : paragraphSeed) + (i + 1) * GOLDEN_GAMMA);
            int source = SOURCES[(int) bits & TABLE_MASK];
            int rank = RANKS[(int) (bits >>> 12) & TABLE_MASK];
            if (isChanged && changedCount == 1) {
                position = WordWriter.writeWord(style, revisionSeed, output, position);
            } else if (source == STOP_WORD) {
                position = WordWriter.writeStopWord(rank, output, position);
            } else if (source == VOCABULARY) {
                position = WordWriter.writeWord(
                        style, (long) Math.exp((bits >>> 32) * 0x1p-32 * LOG_VOCABULARY_SIZE), output, position);
            } else {
                position = WordWriter.writeWord(style, sourceSeeds[source] + rank, output, position);
            }
            // One word in 16 ends a sentence.
            output[position] = '.';
            position += ((bits >>> 24) & 15) == 0 ? 1 : 0;
            output[position++] = ' ';
        }
        // The last character can have several bytes, none of which may remain.
        int lastCharacterStart = end - 1;
        while ((output[lastCharacterStart] & 0xC0) == 0x80) {
            lastCharacterStart--;
        }
        Arrays.fill(output, lastCharacterStart, end, (byte) '.');
    }

    private static void writePaddedWords(byte[] output, int offset, int end, long... wordIds) {
        int position = offset;
        for (long wordId : wordIds) {
            position = WordWriter.writeWord(TextStyle.NARROW, wordId, output, position);
            output[position++] = ' ';
        }
        Arrays.fill(output, position, end, (byte) ' ');
    }

    private static long selectTopic(int domain, long bits) {
        return mixBits(1L + (long) domain * TOPICS_PER_DOMAIN + bits % TOPICS_PER_DOMAIN);
    }

    /** Returns a table in which the share of entries with value {@code i} is proportional to {@code weights[i]}. */
    private static byte[] createSamplingTable(double... weights) {
        double totalWeight = Arrays.stream(weights).sum();
        byte[] table = new byte[TABLE_SIZE];
        double cumulativeWeight = 0;
        for (int i = 0; i < weights.length; i++) {
            Arrays.fill(table, (int) Math.round(cumulativeWeight / totalWeight * TABLE_SIZE), TABLE_SIZE, (byte) i);
            cumulativeWeight += weights[i];
        }
        return table;
    }
}
