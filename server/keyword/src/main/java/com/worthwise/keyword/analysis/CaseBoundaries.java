package com.worthwise.keyword.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Divides one word without delimiters where its case changes. Patterns with lookarounds were several times as slow on Base64. */
final class CaseBoundaries {
    /** Any other pair of letters belongs to the acronym before it, as in URLs, NVMe and IPv6. */
    private static final List<String> SHORT_WORDS = List.of("At", "By", "Id", "In", "Of", "Ok", "On", "Or", "To", "Up");

    /** A word with more camel-case parts is usually encoded data. */
    private static final int MAX_PAIRED_PART_COUNT = 6;

    /** The same for all parts, including acronyms and single letters. */
    private static final int MAX_RUN_PART_COUNT = 7;

    private static final int MAX_MARK_COUNT = 2;
    private static final int MAX_DIGIT_COUNT = 3;

    private final int[] codePoints;
    private final int length;

    CaseBoundaries(String word) {
        codePoints = new int[word.length()];
        int count = 0;
        for (int offset = 0; offset < word.length(); offset += Character.charCount(codePoints[count++])) {
            codePoints[count] = word.codePointAt(offset);
        }
        length = count;
    }

    /**
     * Emits the word, its camel-case parts and their parts after acronyms, since a query in another case has no such boundaries. With
     * {@code emitsPairs}, it also emits each two adjacent parts, as GitHub in GitHubClient.
     */
    void emitParts(boolean emitsPairs, Consumer<String> consumer) {
        IntList offsets = IntArrayList.of(0);
        for (int index = 1; index < length; index++) {
            if (isCamelCaseBoundary(index)) {
                offsets.add(index);
            }
        }
        offsets.add(length);
        int partCount = offsets.size() - 1;
        if (partCount > 1) {
            consumer.accept(getText(0, length));
        }
        if (emitsPairs && partCount <= MAX_PAIRED_PART_COUNT) {
            emitPairs(offsets, consumer);
        }
        for (int part = 0; part < partCount; part++) {
            emitAcronymParts(offsets.getInt(part), offsets.getInt(part + 1), consumer);
        }
    }

    /** Emits each run of adjacent parts with their number, from single parts to the whole word, unless there are too many. */
    void emitRuns(ObjIntConsumer<String> consumer) {
        IntList offsets = listPartOffsets();
        for (int first = 0; offsets.size() <= MAX_RUN_PART_COUNT + 1 && first < offsets.size(); first++) {
            for (int end = first + 1; end < offsets.size(); end++) {
                consumer.accept(getText(offsets.getInt(first), offsets.getInt(end)), end - first);
            }
        }
    }

    /** Returns the start of each part, and the length of the word. */
    private IntList listPartOffsets() {
        IntList offsets = IntArrayList.of(0);
        for (int index = 1; index < length; index++) {
            if (isCamelCaseBoundary(index) || isAcronymBoundary(index) || isSingleLetterPrefix(index)) {
                offsets.add(index);
            }
        }
        offsets.add(length);
        return offsets;
    }

    /** Omits the whole word and its camel-case parts, which {@link #emitParts} emits. */
    private void emitPairs(IntList camelCaseOffsets, Consumer<String> consumer) {
        IntList offsets = listPartOffsets();
        for (int index = 2; offsets.size() > 3 && index < offsets.size(); index++) {
            int start = offsets.getInt(index - 2);
            int part = camelCaseOffsets.indexOf(start);
            if (part < 0 || camelCaseOffsets.getInt(part + 1) != offsets.getInt(index)) {
                consumer.accept(getText(start, offsets.getInt(index)));
            }
        }
    }

    private void emitAcronymParts(int start, int end, Consumer<String> consumer) {
        consumer.accept(getText(start, end));
        int partStart = start;
        for (int index = start; index < end; index++) {
            boolean boundary = isAcronymBoundary(index);
            if (boundary || isSingleLetterPrefix(index)) {
                if (index > partStart) {
                    consumer.accept(getText(partStart, index));
                }
                partStart = boundary ? index : index + 1;
            }
        }
        if (partStart > start) {
            consumer.accept(getText(partStart, end));
        }
    }

    /** That of userName. */
    private boolean isCamelCaseBoundary(int index) {
        if (!isUpperCase(index)) {
            return false;
        }
        int previous = index - 1;
        while (previous >= index - MAX_MARK_COUNT && isMark(previous)) {
            previous--;
        }
        return isLowerCase(previous);
    }

    /** That of IOException, s3Bucket and base64URL, but none in 0x1FAB. */
    private boolean isAcronymBoundary(int index) {
        if (!isUpperCase(index)) {
            return false;
        }
        if (!isUpperCase(index + 1)) {
            return (isUpperCase(index - 1) || getType(index - 1) == Character.DECIMAL_DIGIT_NUMBER)
                    && startsCapitalizedWord(index);
        }
        int previous = index - 1;
        while (previous >= Math.max(0, index - MAX_DIGIT_COUNT)
                && codePoints[previous] >= '0'
                && codePoints[previous] <= '9') {
            previous--;
        }
        return previous < index - 1 && isLowerCase(previous) && codePoints[previous] != 'x';
    }

    /** The single letter of ETag or IPsec is no part. */
    private boolean isSingleLetterPrefix(int index) {
        return isUpperCase(index) && !isUpperCase(index - 1) && startsCapitalizedWord(index + 1);
    }

    private boolean startsCapitalizedWord(int index) {
        return isUpperCase(index)
                && isLowerCase(index + 1)
                && (isLowerCase(index + 2) || SHORT_WORDS.contains(getText(index, index + 2)));
    }

    private boolean isUpperCase(int index) {
        return getType(index) == Character.UPPERCASE_LETTER;
    }

    private boolean isLowerCase(int index) {
        return getType(index) == Character.LOWERCASE_LETTER;
    }

    private boolean isMark(int index) {
        int type = getType(index);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || type == Character.ENCLOSING_MARK;
    }

    private int getType(int index) {
        return index < 0 || index >= length ? Character.UNASSIGNED : Character.getType(codePoints[index]);
    }

    private String getText(int start, int end) {
        return new String(codePoints, start, end - start);
    }
}
