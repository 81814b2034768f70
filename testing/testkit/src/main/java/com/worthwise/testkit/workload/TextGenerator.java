package com.worthwise.testkit.workload;

import static com.worthwise.embedder.fake.FakeEmbedding.mixBits;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Generates ASCII paragraphs whose fake embeddings cluster like those of a real model. Pure and thread-safe.
 *
 * <p>There are 4 domains of 80 topics. 35% of the words are short stop words. Of the rest, 20% come from the page's
 * domain, 55% from three of its topics (two for each page, one for each paragraph), 15% are specific to the page, and
 * 10% come from a Zipf vocabulary of 50,000. Each domain, topic and page has 25 words with Zipf frequencies.
 */
public final class TextGenerator {
    /** The number of bytes after a paragraph that {@link #writeParagraph} may overwrite. */
    static final int PADDING_BYTES = 16;

    static final int MIN_PARAGRAPH_BYTES = 32;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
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

    // Up to 7 characters in the low bytes, and their count in the highest byte. A word is two fragments.
    private static final long[] STOP_WORDS = Arrays.stream(
                    "the of and to a in is for it on as be at by or we an are not if but all can you has"
                            .split(" ", -1))
            .mapToLong(TextGenerator::packFragment)
            .toArray();
    private static final long[] FRAGMENTS = createFragments();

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
        writeParagraph(pageSeed, paragraphId, 0, size, text, 0);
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
    static void writeParagraph(long pageSeed, int paragraphId, int revision, int sizeBytes, byte[] output, int offset) {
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
        int changeStart = revision == 0 ? end : offset + Math.floorMod(revisionSeed, sizeBytes - MIN_CHANGE_BYTES);
        int changedCount = 0;
        for (int i = 0, position = offset; position < end; i++) {
            boolean isChanged = position >= changeStart && changedCount++ < CHANGED_WORD_COUNT;
            long bits = mixBits((isChanged ? revisionSeed : paragraphSeed) + (i + 1) * GOLDEN_GAMMA);
            int source = SOURCES[(int) bits & TABLE_MASK];
            int rank = RANKS[(int) (bits >>> 12) & TABLE_MASK];
            if (isChanged && changedCount == 1) {
                position = writeWord(revisionSeed, output, position);
            } else if (source == STOP_WORD) {
                position = writeFragment(STOP_WORDS[rank], output, position);
            } else if (source == VOCABULARY) {
                position = writeWord((long) Math.exp((bits >>> 32) * 0x1p-32 * LOG_VOCABULARY_SIZE), output, position);
            } else {
                position = writeWord(sourceSeeds[source] + rank, output, position);
            }
            // One word in 16 ends a sentence.
            output[position] = '.';
            position += ((bits >>> 24) & 15) == 0 ? 1 : 0;
            output[position++] = ' ';
        }
        output[end - 1] = '.';
    }

    private static long selectTopic(int domain, long bits) {
        return mixBits(1L + (long) domain * TOPICS_PER_DOMAIN + bits % TOPICS_PER_DOMAIN);
    }

    private static int writeWord(long wordId, byte[] output, int offset) {
        long bits = mixBits(wordId + GOLDEN_GAMMA);
        int middle = writeFragment(FRAGMENTS[(int) bits & TABLE_MASK], output, offset);
        return writeFragment(FRAGMENTS[(int) (bits >>> 12) & TABLE_MASK], output, middle);
    }

    private static int writeFragment(long fragment, byte[] output, int offset) {
        LONGS.set(output, offset, fragment);
        return offset + (int) (fragment >>> 56);
    }

    private static long packFragment(String text) {
        long fragment = (long) text.length() << 56;
        for (int i = 0; i < text.length(); i++) {
            fragment |= (long) text.charAt(i) << (8 * i);
        }
        return fragment;
    }

    private static long[] createFragments() {
        SplittableRandom random = new SplittableRandom(0);
        return LongStream.generate(() -> {
                    StringBuilder text = new StringBuilder();
                    for (int i = random.nextInt(3, 5); i > 0; i--) {
                        String letters = text.length() % 2 == 0 ? "bcdfghjklmnprstvwz" : "aeiouy";
                        text.append(letters.charAt(random.nextInt(letters.length())));
                    }
                    return packFragment(text.toString());
                })
                .distinct()
                .limit(TABLE_SIZE)
                .toArray();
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
