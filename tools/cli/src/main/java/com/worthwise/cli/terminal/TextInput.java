package com.worthwise.cli.terminal;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** Strict decoding of text files. A byte order mark overrides the given encoding and is not part of the text. */
public final class TextInput {
    /** The API's limit on the text of a document, in UTF-8. */
    private static final int MAX_TEXT_BYTES = 4 << 20;
    /** Stands for undecodable bytes. No valid input decodes to a lone surrogate. */
    private static final String MALFORMED = String.valueOf(Character.MIN_LOW_SURROGATE);

    private TextInput() {}

    /** Returns a reader whose output must be checked with {@link #findMalformedIndex}. */
    public static Reader openReader(InputStream input, Charset encoding) throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        return new InputStreamReader(
                stream,
                (stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : encoding)
                        .newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(MALFORMED));
    }

    /** Returns the index of the first character that stands for undecodable bytes, or -1. */
    public static int findMalformedIndex(String text) {
        int index = text.indexOf(MALFORMED);
        while (index > 0 && Character.isHighSurrogate(text.charAt(index - 1))) {
            index = text.indexOf(MALFORMED, index + 1);
        }
        return index;
    }

    public static String describeMalformedText(Charset encoding) {
        return "not valid " + encoding
                + "; convert the file, or import it with --encoding, such as --encoding windows-1252";
    }

    /** Returns all of {@code input}, or throws {@link IllegalArgumentException} if it is too large or is not text. */
    public static String readPage(InputStream input, Charset encoding) throws IOException {
        StringWriter buffer = new StringWriter();
        IOUtils.copyLarge(openReader(input, encoding), buffer, 0, MAX_TEXT_BYTES + 1L);
        String text = buffer.toString();
        if (text.length() > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException("the text exceeds the limit of 4 MiB; divide it into several pages");
        }
        // UTF-16 without a byte order mark can be valid UTF-8, in which every second character is NUL.
        if (text.chars().filter(character -> character == 0).count() > Math.max(1, text.length() / 3)) {
            throw new IllegalArgumentException(
                    "over a third of the characters are NUL; if this is text, import it with --encoding UTF-16LE or UTF-16BE");
        }
        int malformedIndex = findMalformedIndex(text);
        if (malformedIndex >= 0) {
            throw new IllegalArgumentException("line "
                    + text.substring(0, malformedIndex + 1).lines().count() + " is " + describeMalformedText(encoding));
        }
        return text;
    }
}
