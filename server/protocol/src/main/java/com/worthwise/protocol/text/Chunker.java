package com.worthwise.protocol.text;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Divides a text into content-defined chunks, in linear time.
 *
 * <p>A chunk ends at the best boundary between {@link #MIN_SIZE} and {@link #MAX_SIZE} from its start. Boundaries are
 * ordered by their {@link Rank}, and within a rank by a hash of the text that follows them. Two overlapping windows
 * usually have the same best boundary, so the division after an edit rejoins the previous one within a chunk or two.
 *
 * <p>A size counts every line ending (LF, CRLF or CR) as 2 bytes, and no hash covers one. The window is wider than
 * 1,000 bytes, so a paragraph is divided only if it is longer than that.
 */
public final class Chunker {
    private static final int MIN_SIZE = 220;
    public static final int MAX_SIZE = 1300;

    /** Short, so that an edit inside a paragraph seldom changes the priority of the boundary before it. */
    private static final int PREFIX_BYTES = 12;

    private static final int TIE_BREAK_LINE_COUNT = 4;
    private static final int TIE_BREAK_LINE_BYTES = 1000;
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The kinds of boundary, the preferred one first. */
    private enum Rank {
        PARAGRAPH,
        AFTER_HEADING,
        LINE,
        SENTENCE,
        WORD,
        CHARACTER,
        NONE
    }

    private final byte[] text;
    private final int textEnd;

    // The best boundary of the current window: the chunk ends at bestEnd, and the next one starts at bestNextStart.
    private Rank bestRank = Rank.NONE;
    private long bestPriority;
    private int bestEnd;
    private int bestNextStart;

    private Chunker(byte[] text) {
        this.text = text;
        this.textEnd = skipWhitespaceBackward(text.length, 0);
    }

    /** Returns the chunks of {@code utf8}, which must be well-formed UTF-8. */
    public static ChunkList splitText(byte[] utf8) {
        return new Chunker(utf8).collectChunks();
    }

    private ChunkList collectChunks() {
        ChunkList.Builder chunks = new ChunkList.Builder(text);
        for (int start = skipWhitespace(0); start < textEnd; start = bestNextStart) {
            chooseBoundary(start);
            if (!isBlank(start, bestEnd)) {
                chunks.addChunk(start, bestEnd - start);
            }
        }
        return chunks.build();
    }

    private void chooseBoundary(int start) {
        bestRank = Rank.NONE;
        // Both offsets move down by one for each 1-byte line ending before them.
        int minOffset = start + MIN_SIZE;
        int maxOffset = start + MAX_SIZE;
        int lineStart = start;
        while (lineStart <= maxOffset) {
            int lineEnd = findLineEnd(lineStart, Math.min(maxOffset, textEnd));
            if (lineEnd == textEnd) {
                bestEnd = textEnd;
                bestNextStart = textEnd;
                return;
            }
            if (!isWhitespace(text[lineEnd])) {
                break;
            }
            int nextStart = lineEnd;
            int lineEndingCount = 0;
            for (; isWhitespace(text[nextStart]); nextStart++) {
                if (text[nextStart] == '\r' && text[nextStart + 1] == '\n') {
                    nextStart++;
                    lineEndingCount++;
                } else if (isLineEnding(text[nextStart])) {
                    minOffset--;
                    maxOffset--;
                    lineEndingCount++;
                }
            }
            if (lineEndingCount > 0 && nextStart >= minOffset) {
                Rank paragraphRank = text[lineStart] == '#' ? Rank.AFTER_HEADING : Rank.PARAGRAPH;
                Rank rank = lineEndingCount == 1 ? Rank.LINE : paragraphRank;
                offerBoundary(rank, skipWhitespaceBackward(lineEnd, start), nextStart);
            }
            lineStart = nextStart;
        }
        if (bestRank == Rank.NONE) {
            offerBoundariesInsideLine(start, minOffset, maxOffset);
        }
    }

    private void offerBoundariesInsideLine(int start, int minOffset, int maxOffset) {
        for (int offset = minOffset; offset <= maxOffset; offset++) {
            if (isWhitespace(text[offset])) {
                int end = skipWhitespaceBackward(offset, start);
                offset = skipWhitespace(offset);
                offerBoundary(isSentenceEnd(end) ? Rank.SENTENCE : Rank.WORD, end, offset);
            } else if ((text[offset] & 0xC0) != 0x80 && !isWhitespace(text[offset - 1])) {
                offerBoundary(isIdeographicFullStop(offset) ? Rank.SENTENCE : Rank.CHARACTER, offset, offset);
            }
        }
    }

    /** Of two boundaries that are equal in every respect, the later one wins. */
    private void offerBoundary(Rank rank, int end, int nextStart) {
        if (rank.compareTo(bestRank) > 0) {
            return;
        }
        long priority = hashPrefix(nextStart);
        if (rank == bestRank) {
            boolean tied = priority == bestPriority && rank.compareTo(Rank.LINE) <= 0;
            if (tied ? hashLines(nextStart) > hashLines(bestNextStart) : priority > bestPriority) {
                return;
            }
        }
        bestRank = rank;
        bestPriority = priority;
        bestEnd = end;
        bestNextStart = nextStart;
    }

    private long hashPrefix(int start) {
        return HASHER.hashBytesToLong(text, start, findLineEnd(start, Math.min(start + PREFIX_BYTES, textEnd)) - start);
    }

    private long hashLines(int start) {
        long hash = 0;
        for (int lineIndex = 0; lineIndex < TIE_BREAK_LINE_COUNT; lineIndex++) {
            int end = findLineEnd(start, Math.min(start + TIE_BREAK_LINE_BYTES, textEnd));
            hash = 31 * hash + HASHER.hashBytesToLong(text, start, end - start);
            if (end == textEnd || !isLineEnding(text[end])) {
                break;
            }
            start = end + (text[end] == '\r' && text[end + 1] == '\n' ? 2 : 1);
            if (isWhitespace(text[start])) {
                break;
            }
        }
        return hash;
    }

    /** Returns the offset of the first CR or LF in [{@code start}, {@code limit}), or {@code limit}. */
    private int findLineEnd(int start, int limit) {
        int offset = start;
        while (offset < limit) {
            if (offset + Long.BYTES <= limit) {
                long word = (long) LONG_VIEW.get(text, offset);
                // The lowest set bit marks the first byte that is at most CR.
                long marks = (word - EACH_BYTE * ('\r' + 1)) & ~word & (EACH_BYTE << 7);
                if (marks == 0) {
                    offset += Long.BYTES;
                    continue;
                }
                offset += Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
            if (isLineEnding(text[offset])) {
                return offset;
            }
            offset++;
        }
        return limit;
    }

    private int skipWhitespace(int offset) {
        while (offset < textEnd && isWhitespace(text[offset])) {
            offset++;
        }
        return offset;
    }

    private int skipWhitespaceBackward(int end, int start) {
        while (end > start && isWhitespace(text[end - 1])) {
            end--;
        }
        return end;
    }

    private boolean isSentenceEnd(int end) {
        return text[end - 1] == '.' || text[end - 1] == '?' || text[end - 1] == '!';
    }

    /** Returns whether U+3002 ends at {@code end}, which is at least 3. */
    private boolean isIdeographicFullStop(int end) {
        return text[end - 1] == (byte) 0x82 && text[end - 2] == (byte) 0x80 && text[end - 3] == (byte) 0xE3;
    }

    /** Boundaries consider ASCII whitespace only, so a range can consist of other whitespace, such as U+3000. */
    private boolean isBlank(int start, int end) {
        return text[start] <= ' '
                && new String(text, start, end - start, StandardCharsets.UTF_8)
                        .codePoints()
                        .allMatch(code -> Character.isWhitespace(code) || Character.isSpaceChar(code) || code == 0x85);
    }

    private static boolean isLineEnding(byte value) {
        return value == '\n' || value == '\r';
    }

    private static boolean isWhitespace(byte value) {
        return value == ' ' || (value >= '\t' && value <= '\r');
    }
}
