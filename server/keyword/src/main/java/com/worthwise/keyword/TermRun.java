package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import com.worthwise.keyword.analysis.ChunkTerms;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The postings of some chunks of one workspace, in the order of their term hashes. An instance is an immutable view of the root,
 * which locates the one {@link TermPage}, or the {@link ListPage}s, that a term needs.
 *
 * <pre>
 * run         = length page... | (term page | list page)... | root
 * length page = length of each of 32,768 chunks (2 bytes) | CRC-32C
 * root        = chunk count (4) | page count (4) | sum of the lengths (8) | page entry... | length of each chunk (2) | CRC-32C
 * page entry  = size in bytes (4) | first term hash (4) | offset (8) | posting count (4) | first ordinal (4)
 * </pre>
 *
 * A <em>compact</em> run has only term pages, and its lengths in the root. A larger one has length pages instead, which only merges
 * read, because each of its postings includes the norm. The posting count of a term page is 0. All numbers are little-endian.
 */
public final class TermRun {
    public static final int MAX_COMPACT_CHUNK_COUNT = 32_768;

    static final int CHUNKS_PER_LENGTH_PAGE = 32_768;
    static final int PAGE_SIZE_BITS = Long.SIZE - ChunkTerms.HASH_BITS;
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final int HEADER_BYTES = 16;
    private static final int ENTRY_BYTES = 24;

    private final ByteBuffer root;
    private final @Nullable ByteBuffer wholeRun;
    private final int chunkCount;
    private final int pageCount;

    private TermRun(ByteBuffer root, @Nullable ByteBuffer wholeRun) {
        this.root = root;
        this.wholeRun = wholeRun;
        chunkCount = Bytes.getInt(root, 0);
        pageCount = Bytes.getInt(root, Integer.BYTES);
    }

    /** {@code root} holds the last {@link RunSize#rootBytes} of the run. */
    public static TermRun openRun(ByteBuffer root) {
        return new TermRun(root.slice(), null);
    }

    /** A search of the result reads no pages from its {@link SearchStorage}. */
    public static TermRun openWholeRun(ByteBuffer wholeRun, int rootBytes) {
        return new TermRun(wholeRun.slice(wholeRun.limit() - rootBytes, rootBytes), wholeRun.slice());
    }

    /** Returns true if the checksum of {@code range}, which is one page or the root, matches. */
    public static boolean isIntact(ByteBuffer range) {
        if (range.remaining() < CHECKSUM_BYTES) {
            return false;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(range.slice(range.position(), range.remaining() - CHECKSUM_BYTES));
        return (int) checksum.getValue() == Bytes.getInt(range, range.limit() - CHECKSUM_BYTES);
    }

    public int getChunkCount() {
        return chunkCount;
    }

    /** The {@link RunInput} of a run from {@link #openWholeRun}. */
    public ByteBuffer readRange(long offset, int sizeBytes) {
        return Objects.requireNonNull(wholeRun).slice(Math.toIntExact(offset), sizeBytes);
    }

    /** Reads every page, and returns the {@link ChunkTerms#computeDigest} of each chunk. */
    public long[] computeDigests(RunInput input) {
        long[] digests = new long[chunkCount];
        char[] lengths = readLengths(input);
        for (int ordinal = 0; ordinal < chunkCount; ordinal++) {
            digests[ordinal] = lengths[ordinal];
        }
        RunCursor cursor = new RunCursor(
                new MergeInput(this, IntStream.range(0, chunkCount).toArray(), input), new RunBuffers());
        for (PackedPostings batch = cursor.readBatch(); batch.count > 0; batch = cursor.readBatch()) {
            for (int index = 0; index < batch.count; index++) {
                long posting = batch.elements[index];
                digests[PackedPostings.getOrdinal(posting)] +=
                        ChunkTerms.digestTerm(PackedPostings.getHash(posting), PackedPostings.getFrequency(posting));
            }
        }
        return digests;
    }

    static boolean isCompact(int chunkCount) {
        return chunkCount <= MAX_COMPACT_CHUNK_COUNT;
    }

    boolean isWhole() {
        return wholeRun != null;
    }

    /** Makes {@code target} read the term page at {@code pageIndex}. The run must be whole. */
    void openTermPage(int pageIndex, TermPage target) {
        target.openPage(
                Objects.requireNonNull(wholeRun), (int) getPageOffset(pageIndex), getPageBytes(pageIndex), chunkCount);
    }

    long getTotalLength() {
        return Bytes.getLong(root, 2 * Integer.BYTES);
    }

    /** Only for a compact run. */
    char getLength(int ordinal) {
        return Bytes.getChar(root, getEntryOffset(pageCount) + ordinal * Character.BYTES);
    }

    char[] readLengths(RunInput input) {
        char[] lengths = new char[chunkCount];
        long pageOffset = 0;
        for (int start = 0; start < chunkCount; start += CHUNKS_PER_LENGTH_PAGE) {
            int count = Math.min(CHUNKS_PER_LENGTH_PAGE, chunkCount - start);
            int sizeBytes = count * Character.BYTES + CHECKSUM_BYTES;
            ByteBuffer page = isCompact(chunkCount)
                    ? root.slice(getEntryOffset(pageCount), sizeBytes)
                    : input.readRange(pageOffset, sizeBytes).slice();
            for (int index = 0; index < count; index++) {
                lengths[start + index] = Bytes.getChar(page, index * Character.BYTES);
            }
            pageOffset += sizeBytes;
        }
        return lengths;
    }

    int getPageCount() {
        return pageCount;
    }

    /** Returns the index of the last page whose first hash is at most {@code hash}, or -1. */
    int findPage(long hash) {
        int low = 0;
        for (int high = pageCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getFirstHash(middle) <= hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }

    long getFirstHash(int pageIndex) {
        return Bytes.getLong(root, getEntryOffset(pageIndex)) >>> PAGE_SIZE_BITS;
    }

    int getPageBytes(int pageIndex) {
        return Bytes.getInt(root, getEntryOffset(pageIndex));
    }

    long getPageOffset(int pageIndex) {
        return Bytes.getLong(root, getEntryOffset(pageIndex) + Long.BYTES);
    }

    int getPostingCount(int pageIndex) {
        return Bytes.getInt(root, getEntryOffset(pageIndex) + 2 * Long.BYTES);
    }

    boolean isListPage(int pageIndex) {
        return getPostingCount(pageIndex) > 0;
    }

    int getFirstOrdinal(int pageIndex) {
        return Bytes.getInt(root, getEntryOffset(pageIndex) + 2 * Long.BYTES + Integer.BYTES);
    }

    private static int getEntryOffset(int pageIndex) {
        return HEADER_BYTES + pageIndex * ENTRY_BYTES;
    }
}
