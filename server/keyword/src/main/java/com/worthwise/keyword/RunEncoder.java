package com.worthwise.keyword;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Writes a {@link TermRun} from postings in the order of their term hashes and ordinals. It holds one page at a time. */
final class RunEncoder {
    private static final int COMPACT_TERM_PAGE_BYTES = 3584;
    /** Larger pages keep the root of a large run small. */
    private static final int LARGE_TERM_PAGE_BYTES = 7680;
    /** A term with this many postings starts a page, so that searches for the terms before it do not read them. */
    private static final int MIN_LONG_LIST_COUNT = 2048;
    /** Below this mean, the buckets of a {@link ListPage} would take much of its size. */
    private static final int MIN_POSTINGS_PER_WINDOW = 4;

    private final RunOutput output;
    private final BitWriter root;
    private final char[] lengths;
    /** Null for a compact run, like {@link #listPages}. */
    private final byte @Nullable [] norms;

    private final ListPage.@Nullable Builder listPages;
    private final TermPage.Builder termPages;
    private final int termPageBytes;
    private final int minListPageCount;
    /** Three elements for each page. */
    private final LongArrayList pageEntries = new LongArrayList(3);
    /** The unwritten postings of a term that can continue in the next batch. */
    private final PackedPostings pending;

    private boolean hasListPage;
    private long termPageHash;
    private long sizeBytes;

    /** {@code lengths} has an element for each chunk. */
    RunEncoder(char[] lengths, RunOutput output, RunBuffers buffers) {
        pending = buffers.takeList();
        root = buffers.takeWriter();
        if (lengths.length >= 1 << PackedPostings.ORDINAL_BITS) {
            throw new IllegalArgumentException(
                    "chunkCount=" + lengths.length + " of a run must be below " + (1 << PackedPostings.ORDINAL_BITS));
        }
        this.lengths = lengths;
        this.output = output;
        boolean compact = TermRun.isCompact(lengths.length);
        norms = compact ? null : writeLengthPages();
        listPages = norms == null ? null : new ListPage.Builder(norms);
        termPages = new TermPage.Builder(lengths.length, norms, buffers);
        termPageBytes = compact ? COMPACT_TERM_PAGE_BYTES : LARGE_TERM_PAGE_BYTES;
        minListPageCount = Math.clamp(
                MIN_POSTINGS_PER_WINDOW * (long) (lengths.length >>> ListPage.WINDOW_BITS),
                MIN_LONG_LIST_COUNT,
                ListPage.TARGET_POSTING_COUNT);
    }

    /** Adds the first {@code count} of {@code postings}, which are ascending {@link PackedPostings} above all earlier ones. */
    void addPostings(long[] postings, int count) {
        if (count == 0) {
            return;
        }
        int start = 0;
        if (pending.count > 0) {
            start = findTermEnd(postings, 0, count, pending.elements[0]);
            pending.addPostings(postings, 0, start);
            if (start < count) {
                writePendingTerm();
            }
        }
        while (start < count) {
            int end = findTermEnd(postings, start, count, postings[start]);
            if (end == count) {
                break;
            }
            writeTerm(postings, start, end);
            start = end;
        }
        pending.addPostings(postings, start, count);
        int writtenCount = listPages == null ? 0 : writeFullListPages(listPages, pending.elements, 0, pending.count);
        if (writtenCount > 0) {
            pending.count -= writtenCount;
            System.arraycopy(pending.elements, writtenCount, pending.elements, 0, pending.count);
        }
    }

    RunSize finishRun() {
        if (pending.count > 0) {
            writePendingTerm();
        }
        flushTermPage();

        long totalLength = 0;
        for (char length : lengths) {
            totalLength += length;
        }
        root.writeInt(lengths.length);
        root.writeInt(pageEntries.size() / 3);
        root.writeLong(totalLength);
        pageEntries.forEach(root::writeLong);
        for (int ordinal = 0; norms == null && ordinal < lengths.length; ordinal++) {
            root.writeBits(lengths[ordinal], Character.SIZE);
        }
        int rootBytes = root.flushWithChecksum(output);
        return new RunSize(sizeBytes + rootBytes, rootBytes);
    }

    /** Returns the norms. */
    private byte[] writeLengthPages() {
        byte[] chunkNorms = new byte[lengths.length];
        BitWriter page = new BitWriter();
        for (int ordinal = 0; ordinal < lengths.length; ordinal++) {
            chunkNorms[ordinal] = (byte) Postings.encodeNorm(lengths[ordinal]);
            page.writeBits(lengths[ordinal], Character.SIZE);
            if ((ordinal + 1) % TermRun.CHUNKS_PER_LENGTH_PAGE == 0 || ordinal + 1 == lengths.length) {
                sizeBytes += page.flushWithChecksum(output);
            }
        }
        return chunkNorms;
    }

    /** Returns the index of the first posting from {@code start} on whose hash exceeds that of {@code posting}, or {@code count}. */
    private static int findTermEnd(long[] postings, int start, int count, long posting) {
        long maxPosting = posting | ((1L << PackedPostings.HASH_SHIFT) - 1);
        int end = start;
        while (end != count && postings[end] <= maxPosting) {
            end++;
        }
        return end;
    }

    private void writePendingTerm() {
        writeTerm(pending.elements, 0, pending.count);
        pending.count = 0;
    }

    /** Writes the postings of a term, or the last of them. */
    private void writeTerm(long[] postings, int start, int end) {
        if (listPages != null && (hasListPage || end - start >= minListPageCount)) {
            writeListPage(listPages, postings, writeFullListPages(listPages, postings, start, end), end);
            hasListPage = false;
            return;
        }
        if (end - start >= MIN_LONG_LIST_COUNT || termPages.estimateSizeBytes() >= termPageBytes) {
            flushTermPage();
        }
        if (termPages.isEmpty()) {
            termPageHash = PackedPostings.getHash(postings[start]);
        }
        termPages.addTerm(postings, start, end);
    }

    /** Writes those pages of one term that further postings follow. Returns the index of the first unwritten posting. */
    private int writeFullListPages(ListPage.Builder builder, long[] postings, int start, int end) {
        int pageStart = start;
        for (int index = start + ListPage.TARGET_POSTING_COUNT; index < end; index++) {
            if (ListPage.getWindowStart(PackedPostings.getOrdinal(postings[index]))
                    > PackedPostings.getOrdinal(postings[index - 1])) {
                writeListPage(builder, postings, pageStart, index);
                pageStart = index;
                index += ListPage.TARGET_POSTING_COUNT - 1;
            }
        }
        return pageStart;
    }

    private void flushTermPage() {
        if (!termPages.isEmpty()) {
            addPageEntry(termPageHash, termPages.flushPage(output), 0, 0);
        }
    }

    private void writeListPage(ListPage.Builder builder, long[] postings, int start, int end) {
        flushTermPage();
        addPageEntry(
                PackedPostings.getHash(postings[start]),
                builder.writePage(postings, start, end, output),
                end - start,
                ListPage.getWindowStart(PackedPostings.getOrdinal(postings[start])));
        hasListPage = true;
    }

    private void addPageEntry(long firstHash, int pageBytes, int postingCount, int firstOrdinal) {
        pageEntries.add(firstHash << TermRun.PAGE_SIZE_BITS | pageBytes);
        pageEntries.add(sizeBytes);
        pageEntries.add((long) firstOrdinal << Integer.SIZE | postingCount);
        sizeBytes += pageBytes;
    }
}
