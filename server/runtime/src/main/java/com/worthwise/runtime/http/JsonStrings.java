package com.worthwise.runtime.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** Scans the UTF-8 of JSON strings eight bytes at a time. Jackson visits each byte, and decodes to UTF-16. */
public final class JsonStrings {
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = EACH_BYTE << 7;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The characters with an escape of two characters, and the second character of each. */
    private static final String SHORT_ESCAPED = "\n\"\\\t\r\b\f/";

    private static final String SHORT_ESCAPES = "n\"\\trbf/";
    public static final int UNICODE_ESCAPE_BYTES = 6;

    private JsonStrings() {}

    public static boolean isAscii(byte[] bytes) {
        long bits = 0;
        int offset = 0;
        for (; offset <= bytes.length - Long.BYTES; offset += Long.BYTES) {
            bits |= (long) LONG_VIEW.get(bytes, offset);
        }
        for (; offset < bytes.length; offset++) {
            bits |= bytes[offset];
        }
        return (bits & HIGH_BITS) == 0;
    }

    /** Returns the offset of the first quote, backslash or control character from {@code start}, or {@code end}. */
    public static int findSpecialByte(byte[] bytes, int start, int end) {
        int offset = start;
        for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
            long word = (long) LONG_VIEW.get(bytes, offset);
            // A borrow can mark further bytes, but the lowest mark is exact.
            long marks = ((word - EACH_BYTE * ' ')
                            | ((word ^ (EACH_BYTE * '"')) - EACH_BYTE)
                            | ((word ^ (EACH_BYTE * '\\')) - EACH_BYTE))
                    & ~word
                    & HIGH_BITS;
            if (marks != 0) {
                return offset + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
        while (offset < end && (bytes[offset] & 0xFF) >= ' ' && bytes[offset] != '"' && bytes[offset] != '\\') {
            offset++;
        }
        return offset;
    }

    /** Returns the code point of the escape at {@code offset}, or -1 if it is malformed or a lone surrogate. */
    public static int decodeEscape(byte[] json, int offset) {
        if (offset + 1 >= json.length || json[offset] != '\\') {
            return -1;
        }
        if (json[offset + 1] != 'u') {
            int index = SHORT_ESCAPES.indexOf(json[offset + 1]);
            return index < 0 ? -1 : SHORT_ESCAPED.charAt(index);
        }
        int first = decodeCodeUnit(json, offset);
        if (first < Character.MIN_SURROGATE || first > Character.MAX_SURROGATE) {
            return first;
        }
        int second = decodeCodeUnit(json, offset + UNICODE_ESCAPE_BYTES);
        return second >= 0 && Character.isSurrogatePair((char) first, (char) second)
                ? Character.toCodePoint((char) first, (char) second)
                : -1;
    }

    /** Returns the length of the escape at {@code offset}, which stands for {@code codePoint}. */
    public static int getEscapeLength(byte[] json, int offset, int codePoint) {
        return json[offset + 1] == 'u' ? UNICODE_ESCAPE_BYTES * Character.charCount(codePoint) : 2;
    }

    public static int getUtf8Length(int codePoint) {
        if (codePoint < 0x800) {
            return codePoint < 0x80 ? 1 : 2;
        }
        return codePoint < 0x10000 ? 3 : 4;
    }

    /** Writes {@code codePoint} as UTF-8, and returns the offset after it. */
    public static int encodeUtf8(int codePoint, byte[] output, int offset) {
        int length = getUtf8Length(codePoint);
        int leadingBits = length == 1 ? 0 : 0xF00 >> length;
        output[offset] = (byte) (leadingBits | (codePoint >> (6 * (length - 1))));
        for (int index = 1; index < length; index++) {
            output[offset + index] = (byte) (0x80 | ((codePoint >> (6 * (length - 1 - index))) & 0x3F));
        }
        return offset + length;
    }

    /** Writes the escape of {@code value}, and returns the offset after it. */
    private static int encodeEscape(byte value, byte[] output, int offset) {
        output[offset] = '\\';
        int index = SHORT_ESCAPED.indexOf(value);
        if (index >= 0) {
            output[offset + 1] = (byte) SHORT_ESCAPES.charAt(index);
            return offset + 2;
        }
        output[offset + 1] = 'u';
        output[offset + 2] = '0';
        output[offset + 3] = '0';
        output[offset + 4] = (byte) HexFormat.of().toHighHexDigit(value);
        output[offset + 5] = (byte) HexFormat.of().toLowHexDigit(value);
        return offset + UNICODE_ESCAPE_BYTES;
    }

    /** Returns the length of the first {@code length} bytes of {@code utf8} with their escapes. */
    public static int measureEscaped(byte[] utf8, int length) {
        int escapedLength = length;
        for (int offset = findSpecialByte(utf8, 0, length);
                offset < length;
                offset = findSpecialByte(utf8, offset + 1, length)) {
            escapedLength += SHORT_ESCAPED.indexOf(utf8[offset]) >= 0 ? 1 : UNICODE_ESCAPE_BYTES - 1;
        }
        return escapedLength;
    }

    /** Writes the first {@code length} bytes of {@code utf8} with their escapes, and returns the offset after them. */
    public static int writeEscaped(byte[] utf8, int length, byte[] output, int outputOffset) {
        int end = outputOffset;
        for (int start = 0; start < length; ) {
            int offset = findSpecialByte(utf8, start, length);
            System.arraycopy(utf8, start, output, end, offset - start);
            end += offset - start;
            if (offset < length) {
                end = encodeEscape(utf8[offset], output, end);
            }
            start = offset + 1;
        }
        return end;
    }

    private static int decodeCodeUnit(byte[] json, int offset) {
        if (offset + UNICODE_ESCAPE_BYTES > json.length || json[offset] != '\\' || json[offset + 1] != 'u') {
            return -1;
        }
        int codeUnit = 0;
        for (int index = offset + 2; index < offset + UNICODE_ESCAPE_BYTES; index++) {
            if (!HexFormat.isHexDigit(json[index])) {
                return -1;
            }
            codeUnit = codeUnit << 4 | HexFormat.fromHexDigit(json[index]);
        }
        return codeUnit;
    }
}
