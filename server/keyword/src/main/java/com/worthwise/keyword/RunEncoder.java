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
    private final char[] lengths;
    /** Null for a compact run, like {@link #listPages}. */
    private final byte @Nullable [] norms;

    private final ListPage.@Nullable Builder listPages;
    private final TermPage.Builder termPages;
    private final int termPageBytes;
    private final int minListPageCount;
    /** Three elements for each page. */
    private final LongArrayList pageEntries = new LongArrayList();
    /** Those of the current term that are not written yet. */
    private final Postings postings = new Postings(64);

    private long hash;
    private boolean hasListPage;
    private long termPageHash;
    private long sizeBytes;

    /** {@code lengths} has an element for each chunk. */
    RunEncoder(char[] lengths, RunOutput output) {
        this.lengths = lengths;
        this.output = output;
        boolean compact = TermRun.isCompact(lengths.length);
        norms = compact ? null : writeLengthPages();
        listPages = compact ? null : new ListPage.Builder();
        termPages = new TermPage.Builder(lengths.length);
        termPageBytes = compact ? COMPACT_TERM_PAGE_BYTES : LARGE_TERM_PAGE_BYTES;
        minListPageCount = Math.clamp(
                MIN_POSTINGS_PER_WINDOW * (long) (lengths.length >>> ListPage.WINDOW_BITS),
                MIN_LONG_LIST_COUNT,
                ListPage.TARGET_POSTING_COUNT);
    }

    /** Ends the previous term. A term without postings is omitted. */
    void startTerm(long termHash) {
        if (postings.count > 0) {
            if (listPages != null && (hasListPage || postings.count >= minListPageCount)) {
                writeListPage(listPages);
            } else {
                addToTermPage();
            }
        }
        hash = termHash;
        hasListPage = false;
    }

    void addPosting(int ordinal, int frequency) {
        if (postings.count >= ListPage.TARGET_POSTING_COUNT
                && listPages != null
                && ListPage.getWindowStart(ordinal) > postings.ordinals[postings.count - 1]) {
            writeListPage(listPages);
        }
        postings.addPosting(
                ordinal, Postings.createImpact(frequency, norms == null ? 0 : Byte.toUnsignedInt(norms[ordinal])));
    }

    RunSize finishRun() {
        startTerm(RunCursor.END_HASH);
        flushTermPage();
        BitWriter root = new BitWriter();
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

    private void addToTermPage() {
        if (postings.count >= MIN_LONG_LIST_COUNT || termPages.estimateSizeBytes() >= termPageBytes) {
            flushTermPage();
        }
        if (termPages.isEmpty()) {
            termPageHash = hash;
        }
        termPages.addTerm(hash, postings);
        postings.count = 0;
    }

    private void flushTermPage() {
        if (!termPages.isEmpty()) {
            addPageEntry(termPageHash, termPages.flushPage(output), 0, 0);
        }
    }

    private void writeListPage(ListPage.Builder builder) {
        flushTermPage();
        addPageEntry(
                hash,
                builder.writePage(postings, output),
                postings.count,
                ListPage.getWindowStart(postings.ordinals[0]));
        hasListPage = true;
        postings.count = 0;
    }

    private void addPageEntry(long firstHash, int pageBytes, int postingCount, int firstOrdinal) {
        pageEntries.add(firstHash << TermRun.PAGE_SIZE_BITS | pageBytes);
        pageEntries.add(sizeBytes);
        pageEntries.add((long) firstOrdinal << Integer.SIZE | postingCount);
        sizeBytes += pageBytes;
    }
}
