package com.worthwise.testkit.workload;

import static com.worthwise.embedder.fake.FakeEmbedding.mixBits;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Spells the words of a {@link TextGenerator}. Each method returns the offset after the word, and may overwrite 8 bytes more. */
final class WordWriter {
    static final int MAX_WORD_BYTES = 40;
    static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int TABLE_SIZE = 4096;
    private static final int TABLE_MASK = TABLE_SIZE - 1;

    // A fragment has up to 7 bytes of UTF-8 in its low bytes, and their count in the highest byte.
    private static final long[] STOP_WORDS = Arrays.stream(
                    "the of and to a in is for it on as be at by or we an are not if but all can you has"
                            .split(" ", -1))
            .mapToLong(WordWriter::packFragment)
            .toArray();
    private static final long[] FRAGMENTS = createFragments();
    private static final long[] SUFFIXES = Stream.of("ing", "ed", "ation", "ments", "ally", "ness", "izes", "able")
            .mapToLong(WordWriter::packFragment)
            .toArray();
    private static final long POSSESSIVE_SUFFIX = packFragment("’s");
    private static final Form[] FORMS = Arrays.stream(Form.values())
            .flatMap(form -> Collections.nCopies(form.weight, form).stream())
            .toArray(Form[]::new);

    /** The forms of {@link TextStyle#PROSE}. journal/production-profile.md compares their weights with real text. */
    private enum Form {
        SHORT(550),
        PLAIN(110),
        SUFFIXED(128),
        CAPITALIZED(100),
        ACRONYM(28),
        NUMBER(12),
        VERSION(10),
        POSSESSIVE(12),
        HYPHENATED(12),
        CAMEL_CASE(16),
        SNAKE_CASE(16),
        DOTTED(6);

        final int weight;

        Form(int weight) {
            this.weight = weight;
        }
    }

    private WordWriter() {}

    static int writeStopWord(int rank, byte[] output, int offset) {
        return writeFragment(STOP_WORDS[rank], output, offset);
    }

    /** Equal values of {@code wordId} give equal words. */
    static int writeWord(TextStyle style, long wordId, byte[] output, int offset) {
        long bits = mixBits(wordId + GOLDEN_GAMMA);
        Form form = style != TextStyle.PROSE ? Form.PLAIN : FORMS[(int) (bits >>> 40) % FORMS.length];
        int variant = (int) (bits >>> 24) & 0xFFFF;
        return switch (form) {
            case PLAIN -> writeStem(bits, output, offset);
            case SHORT -> writeByte('a' + variant % 26, output, writeSyllables(bits, output, offset));
            case SUFFIXED ->
                writeFragment(SUFFIXES[variant % SUFFIXES.length], output, writeStem(bits, output, offset));
            case POSSESSIVE -> writeFragment(POSSESSIVE_SUFFIX, output, writeStem(bits, output, offset));
            case NUMBER -> writeFragment(packFragment(Integer.toString(variant)), output, offset);
            case VERSION -> writeFragment(packFragment(variant % 20 + "." + variant / 20 % 100), output, offset);
            case CAPITALIZED, ACRONYM -> {
                int end = form == Form.ACRONYM ? writeSyllables(bits, output, offset) : writeStem(bits, output, offset);
                convertToUpperCase(output, offset, form == Form.ACRONYM ? end : offset + 1);
                yield end;
            }
            case HYPHENATED, CAMEL_CASE, SNAKE_CASE, DOTTED ->
                writeIdentifier(form, bits, variant % 7 == 0 ? 3 + variant / 7 % 2 : 2, output, offset);
        };
    }

    private static int writeIdentifier(Form form, long bits, int partCount, byte[] output, int offset) {
        int end = writeStem(bits, output, offset);
        for (int index = 1; index < partCount; index++) {
            int start = switch (form) {
                case HYPHENATED -> writeByte('-', output, end);
                case SNAKE_CASE -> writeByte('_', output, end);
                case DOTTED -> writeByte('.', output, end);
                default -> end;
            };
            long partBits = mixBits(bits + index);
            end = index % 2 == 0 ? writeStem(partBits, output, start) : writeSyllables(partBits, output, start);
            if (form == Form.CAMEL_CASE) {
                convertToUpperCase(output, start, start + 1);
            }
        }
        return end;
    }

    private static void convertToUpperCase(byte[] output, int start, int end) {
        for (int index = start; index < end; index++) {
            output[index] = (byte) Character.toUpperCase(output[index]);
        }
    }

    private static int writeByte(int value, byte[] output, int offset) {
        output[offset] = (byte) value;
        return offset + 1;
    }

    private static int writeStem(long bits, byte[] output, int offset) {
        return writeSyllables(bits >>> 12, output, writeSyllables(bits, output, offset));
    }

    private static int writeSyllables(long bits, byte[] output, int offset) {
        return writeFragment(FRAGMENTS[(int) bits & TABLE_MASK], output, offset);
    }

    private static int writeFragment(long fragment, byte[] output, int offset) {
        LONGS.set(output, offset, fragment);
        return offset + (int) (fragment >>> 56);
    }

    private static long packFragment(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return (long) LONGS.get(Arrays.copyOf(bytes, Long.BYTES), 0) | (long) bytes.length << 56;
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
}
