package com.worthwise.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/** Reads lines that end in LF, CRLF or CR. Unlike BufferedReader, it bounds the memory that one line can take. */
final class LineReader {
    private final Reader reader;
    private final int maxLength;
    private final char[] buffer = new char[1 << 16];
    private int position;
    private int limit;
    private boolean afterCarriageReturn;

    LineReader(Reader reader, int maxLength) {
        this.reader = reader;
        this.maxLength = maxLength;
    }

    /** Returns the next line, truncated to {@code maxLength}, or null at the end of the input. */
    @Nullable
    String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        while (position < limit || fillBuffer()) {
            char character = buffer[position++];
            boolean endsCrLf = afterCarriageReturn && character == '\n';
            afterCarriageReturn = character == '\r';
            if (endsCrLf) {
                continue;
            }
            if (character == '\n' || character == '\r') {
                return line.toString();
            }
            if (line.length() < maxLength) {
                line.append(character);
            }
        }
        return line.isEmpty() ? null : line.toString();
    }

    private boolean fillBuffer() throws IOException {
        position = 0;
        limit = reader.read(buffer);
        return limit > 0;
    }
}
