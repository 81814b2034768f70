package com.worthwise.protocol.text;

import com.google.protobuf.ByteString;

/**
 * Finds Base64 and hexadecimal data, such as an inline image, in the text of one chunk, in linear time. Such data stays
 * in its chunk, but is neither embedded nor indexed. Stored vectors and postings depend on these rules.
 *
 * <p>A run of Base64 characters is data if it follows {@code ;base64,}, or if it has at least {@link #MIN_DATA_BYTES}
 * and the character frequencies of random data. It may continue over wrapped lines. Hashes, keys and IDs are shorter, so
 * they stay searchable.
 */
public final class EncodedData {
    /** Below the least size of a chunk, so that every chunk inside long data is recognized. */
    private static final int MIN_DATA_BYTES = 200;

    /** The least size of the part of a data URI in its first or last chunk. */
    private static final int MIN_FRAGMENT_BYTES = 24;

    /** PEM wraps at 64 characters and MIME at 76. */
    private static final int MIN_WRAPPED_LINE_BYTES = 60;

    private static final int MIME_LINE_BYTES = 76;
    private static final int MAX_WRAPPED_LINE_BYTES = 80;

    private static final ByteString DATA_URI_MARKER = ByteString.copyFromUtf8(";base64,");
    private static final ByteString SPACE = ByteString.copyFromUtf8(" ");

    private static final boolean[] BASE64_CHARACTERS = new boolean[256];

    static {
        for (int value = 0; value < 0x80; value++) {
            BASE64_CHARACTERS[value] = Character.isLetterOrDigit(value) || "+/-_".indexOf(value) >= 0;
        }
    }

    private EncodedData() {}

    /**
     * Returns {@code text} itself if it has no data, and otherwise the parts around the data, with a space between them.
     * The result is empty if {@code text} is only data.
     */
    public static ByteString removeData(ByteString text) {
        return removeData(text, false);
    }

    /**
     * The same for keyword search, which must find each ID of a list. Several lines are then data only if they have a usual width, and
     * a character or the width that only wrapped Base64 has.
     */
    public static ByteString removeDataExceptIds(ByteString text) {
        return removeData(text, true);
    }

    private static ByteString removeData(ByteString text, boolean keepsIds) {
        ByteString result = ByteString.EMPTY;
        int copiedEnd = 0;
        int listEnd = 0;
        for (int start = findRunStart(text, 0); start >= 0; ) {
            int end = start < listEnd ? listEnd : findWrappedEnd(text, start);
            if (keepsIds && (start < listEnd || !isWrappedData(text, start, end))) {
                listEnd = end;
                end = findRunEnd(text, start);
            }
            if (isData(text, start, end)) {
                result = appendPart(result, text.substring(copiedEnd, start));
                copiedEnd = end;
            }
            start = findRunStart(text, end);
        }
        return copiedEnd == 0 ? text : appendPart(result, text.substring(copiedEnd));
    }

    private static ByteString appendPart(ByteString result, ByteString part) {
        if (part.toStringUtf8().isBlank()) {
            return result;
        }
        return result.isEmpty() ? part : result.concat(SPACE).concat(part);
    }

    /** Returns the start of the next run of {@link #MIN_FRAGMENT_BYTES}, or -1. It reads backwards, and so skips most of prose. */
    private static int findRunStart(ByteString text, int offset) {
        int start = offset;
        while (start + MIN_FRAGMENT_BYTES <= text.size()) {
            int index = start + MIN_FRAGMENT_BYTES - 1;
            while (index >= start && isBase64Character(text.byteAt(index))) {
                index--;
            }
            if (index < start) {
                return start;
            }
            start = index + 1;
        }
        return -1;
    }

    /** Returns the end of the run at {@code start}, with its padding. */
    private static int findRunEnd(ByteString text, int start) {
        int end = start;
        while (end < text.size() && isBase64Character(text.byteAt(end))) {
            end++;
        }
        return skipCharacters(text, end, "=");
    }

    /** Follows full lines. A shorter last line counts only with padding, because it could be a word otherwise. */
    private static int findWrappedEnd(ByteString text, int start) {
        int end = findRunEnd(text, start);
        int lineBytes = end - start;
        while (lineBytes >= MIN_WRAPPED_LINE_BYTES && text.byteAt(end - 1) != '=') {
            // A JSON string, as in a notebook, has escaped line breaks.
            boolean escaped = end + 1 < text.size() && text.byteAt(end) == '\\' && text.byteAt(end + 1) == 'n';
            int nextStart = escaped ? end + 2 : skipCharacters(text, end, "\r\n\t ");
            int nextEnd = findRunEnd(text, nextStart);
            lineBytes = nextEnd - nextStart;
            if (lineBytes < MIN_WRAPPED_LINE_BYTES && text.byteAt(nextEnd - 1) != '=') {
                break;
            }
            end = nextEnd;
        }
        return end;
    }

    private static boolean isWrappedData(ByteString text, int start, int end) {
        int maxLineBytes = 0;
        for (int lineStart = start; lineStart < end; lineStart++) {
            int lineEnd = findRunEnd(text, lineStart);
            maxLineBytes = Math.max(maxLineBytes, lineEnd - lineStart);
            // The letter of an escaped line break is not part of the next line.
            lineStart = lineEnd < end && text.byteAt(lineEnd) == '\\' ? lineEnd + 1 : lineEnd;
        }
        boolean hasBase64Sign =
                countCharacters(text, start, end, '+', '+') + countCharacters(text, start, end, '/', '/') > 0;
        return text.substring(0, start).endsWith(DATA_URI_MARKER)
                || maxLineBytes == MIME_LINE_BYTES
                || (maxLineBytes <= MAX_WRAPPED_LINE_BYTES && hasBase64Sign);
    }

    private static boolean isData(ByteString text, int start, int end) {
        if (text.substring(0, start).endsWith(DATA_URI_MARKER)) {
            return true;
        }
        int size = end - start;
        boolean endsDataUri = start == 0 && skipCharacters(text, end, ")\"'>") > end;
        if (size < MIN_DATA_BYTES && !endsDataUri) {
            return false;
        }
        // Names have more hyphens and underscores than the 3% of URL-safe Base64, and no Base64 has them beside
        // slashes.
        int separatorCount = countCharacters(text, start, end, '-', '-') + countCharacters(text, start, end, '_', '_');
        if (separatorCount >= size * (countCharacters(text, start, end, '/', '/') > 0 ? 0.01 : 0.07)) {
            return false;
        }
        int upperCaseCount = countCharacters(text, start, end, 'A', 'Z');
        int lowerCaseCount = countCharacters(text, start, end, 'a', 'z');
        // Paths and camel-case names have fewer capitals. Constants and gene sequences have no lower case.
        if (upperCaseCount >= size * 0.3 && lowerCaseCount >= size * 0.05) {
            return true;
        }
        int digitCount = countCharacters(text, start, end, '0', '9');
        int hexLetterCount = countCharacters(text, start, end, 'a', 'f') + countCharacters(text, start, end, 'A', 'F');
        // Hexadecimal data must be on one line, because several lines are usually a list of hashes.
        return size >= MIN_DATA_BYTES && digitCount > 0 && hexLetterCount > 0 && digitCount + hexLetterCount == size;
    }

    private static int countCharacters(ByteString text, int start, int end, char first, char last) {
        int count = 0;
        for (int index = start; index < end; index++) {
            count += text.byteAt(index) >= first && text.byteAt(index) <= last ? 1 : 0;
        }
        return count;
    }

    private static int skipCharacters(ByteString text, int start, String characters) {
        int end = start;
        while (end < text.size() && characters.indexOf(text.byteAt(end)) >= 0) {
            end++;
        }
        return end;
    }

    /** Includes the two characters of the URL-safe alphabet. */
    private static boolean isBase64Character(byte value) {
        return BASE64_CHARACTERS[value & 0xFF];
    }
}
