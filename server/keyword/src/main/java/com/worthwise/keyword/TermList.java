package com.worthwise.keyword;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The postings of one term in one source, for one search. A method needs the pages of its ordinals to be loaded. */
sealed interface TermList {
    int getPostingCount();

    /** Sets the bit of each posting's ordinal, as far as the pages are loaded. */
    void markChunks(BitSet chunks);

    /** Starts a scan from the first window. {@code scanIndex} differs among the lists that are scanned together. */
    void startScan(TermWeights weights, int termIndex, SearchBuffers buffers, int scanIndex);

    /** Adds the postings of a window. The windows of a scan ascend, and it can omit some. */
    void addScores(int windowStart, ScoreWindow window);

    /** Like {@link #addScores}, but it looks up only the chunks that have passed the threshold of {@code window}. */
    void addPassedScores(int windowStart, ScoreWindow window);

    /** Sets each of {@code impacts} from {@code start} to {@code end} to that of the ascending {@code ordinals}, or to 0. */
    void findImpacts(int[] ordinals, int start, int end, char[] impacts);

    /** Postings of a {@link TermPage} or a buffer, which need no further page. */
    final class Decoded implements TermList {
        private final int count;
        private final @Nullable Supplier<Postings> decoder;
        private @Nullable Postings decoded;
        private @Nullable TermWeights weights;
        private int termIndex;

        Decoded(Postings postings) {
            count = postings.count;
            decoder = null;
            decoded = postings;
        }

        /** It calls {@code decoder} only when it needs the postings. Most sources of a large workspace have no chunk for which a common term is looked up. */
        Decoded(int count, Supplier<Postings> decoder) {
            this.count = count;
            this.decoder = decoder;
        }

        void releaseDeferredPostings() {
            decoded = decoder == null ? decoded : null;
        }

        Postings getPostings() {
            decoded = decoded == null ? Objects.requireNonNull(decoder).get() : decoded;
            return decoded;
        }

        @Override
        public int getPostingCount() {
            return count;
        }

        @Override
        public void markChunks(BitSet chunks) {
            Postings postings = getPostings();
            for (int index = 0; index < postings.count; index++) {
                chunks.set(Postings.getOrdinal(postings.elements[postings.start + index]));
            }
        }

        @Override
        public void startScan(TermWeights weights, int termIndex, SearchBuffers buffers, int scanIndex) {
            this.weights = weights;
            this.termIndex = termIndex;
        }

        @Override
        public void addScores(int windowStart, ScoreWindow window) {
            Postings postings = getPostings();
            TermWeights scanWeights = Objects.requireNonNull(weights);
            long[] elements = postings.elements;
            long endPosting = Postings.createPosting(windowStart + ListPage.WINDOW_SIZE, (char) 0);
            for (int index = windowStart == 0 ? postings.start : postings.findOrdinal(windowStart),
                            end = postings.start + count;
                    index != end && elements[index] < endPosting;
                    index++) {
                long posting = elements[index];
                window.addScore(
                        window.margins,
                        Postings.getOrdinal(posting) - windowStart,
                        scanWeights.computeScore(termIndex, Postings.getImpact(posting)));
            }
        }

        @Override
        public void addPassedScores(int windowStart, ScoreWindow window) {
            Postings postings = getPostings();
            for (int index = 0; index < window.getPassedCount(); index++) {
                int offset = window.getPassedOffset(index);
                char impact = postings.findImpact(windowStart + offset);
                if (impact != 0) {
                    window.margins[offset] -= Objects.requireNonNull(weights).computeScore(termIndex, impact);
                }
            }
        }

        @Override
        public void findImpacts(int[] ordinals, int start, int end, char[] impacts) {
            for (int index = start; index < end; index++) {
                impacts[index] = getPostings().findImpact(ordinals[index]);
            }
        }
    }

    /** Postings in consecutive {@link ListPage}s of a run. */
    final class Paged implements TermList {
        private final TermRun run;
        private final int firstPageIndex;
        /** One element more than there are pages. */
        private final int[] firstOrdinals;

        private final @Nullable ListPage[] pages;
        private int postingCount;
        private long sizeBytes;

        private ListPage.@Nullable Scan scan;
        private int scannedPageIndex;

        /** The storage has reused the bytes of the scanned page. The next slice reads the page again if it continues there. */
        private boolean scannedPageReleased;

        /** {@code lastPageIndex} is the term's last page in {@code run}. */
        Paged(TermRun run, int lastPageIndex) {
            this.run = run;
            firstPageIndex = run.findPage(run.getFirstHash(lastPageIndex) - 1) + 1;
            pages = new ListPage[lastPageIndex - firstPageIndex + 1];
            firstOrdinals = new int[pages.length + 1];
            for (int index = 0; index < pages.length; index++) {
                firstOrdinals[index] = run.getFirstOrdinal(firstPageIndex + index);
                postingCount += run.getPostingCount(firstPageIndex + index);
                sizeBytes += run.getPageBytes(firstPageIndex + index);
            }
            firstOrdinals[pages.length] = run.getChunkCount();
        }

        @Override
        public int getPostingCount() {
            return postingCount;
        }

        long getSizeBytes() {
            return sizeBytes;
        }

        /** Adds the pages to {@code batch} whose range of ordinals is {@code needed}. */
        void requestPages(RangePredicate needed, int sourceIndex, PageBatch batch) {
            for (int index = 0; index < pages.length; index++) {
                int pageIndex = index;
                if (needed.testRange(firstOrdinals[index], firstOrdinals[index + 1])) {
                    batch.requestPage(
                            sourceIndex,
                            run,
                            firstPageIndex + index,
                            bytes -> pages[pageIndex] = new ListPage(bytes, firstOrdinals[pageIndex]));
                }
            }
        }

        void releasePages() {
            Arrays.fill(pages, null);
            scannedPageReleased = scannedPageIndex >= 0;
        }

        @Override
        public void markChunks(BitSet chunks) {
            PackedPostings postings = new PackedPostings();
            BitReader reader = new BitReader();
            for (ListPage page : pages) {
                if (page != null) {
                    postings.count = 0;
                    page.readPostings(0, postings, reader);
                    for (int index = 0; index < postings.count; index++) {
                        chunks.set(PackedPostings.getOrdinal(postings.elements[index]));
                    }
                }
            }
        }

        @Override
        public void startScan(TermWeights weights, int termIndex, SearchBuffers buffers, int scanIndex) {
            scan = new ListPage.Scan(weights, termIndex, buffers, scanIndex);
            scannedPageIndex = -1;
            scannedPageReleased = false;
        }

        @Override
        public void addScores(int windowStart, ScoreWindow window) {
            advanceScan(windowStart).addScores(windowStart, window);
        }

        @Override
        public void addPassedScores(int windowStart, ScoreWindow window) {
            advanceScan(windowStart).addPassedScores(windowStart, window);
        }

        private ListPage.Scan advanceScan(int windowStart) {
            ListPage.Scan pageScan = Objects.requireNonNull(scan);
            if (scannedPageReleased || firstOrdinals[scannedPageIndex + 1] <= windowStart) {
                while (firstOrdinals[scannedPageIndex + 1] <= windowStart) {
                    scannedPageIndex++;
                }
                scannedPageReleased = false;
                pageScan.startPage(getPage(scannedPageIndex));
            }
            return pageScan;
        }

        @Override
        public void findImpacts(int[] ordinals, int start, int end, char[] impacts) {
            int first = start;
            for (; first < end && ordinals[first] < firstOrdinals[0]; first++) {
                impacts[first] = 0;
            }
            // Each step is taken for all ordinals, so that their cache misses overlap.
            ListPage[] ordinalPages = new ListPage[end - first];
            int[] ranges = new int[ordinalPages.length];
            for (int index = 0, pageIndex = 0; index < ranges.length; index++) {
                while (firstOrdinals[pageIndex + 1] <= ordinals[first + index]) {
                    pageIndex++;
                }
                ordinalPages[index] = getPage(pageIndex);
            }
            for (int index = 0; index < ranges.length; index++) {
                ranges[index] = ordinalPages[index].findBucket(ordinals[first + index]);
            }
            for (int index = 0; index < ranges.length; index++) {
                ranges[index] = ordinalPages[index].halveRange(ranges[index], ordinals[first + index]);
            }
            for (int index = 0; index < ranges.length; index++) {
                impacts[first + index] = ordinalPages[index].findImpact(ranges[index], ordinals[first + index]);
            }
        }

        private ListPage getPage(int pageIndex) {
            return Objects.requireNonNull(pages[pageIndex]);
        }
    }

    interface RangePredicate {
        boolean testRange(int startOrdinal, int endOrdinal);
    }
}
