package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.nio.ByteBuffer;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A view of a page of a large {@link TermRun} with the postings of one frequent term in consecutive windows of ordinals. Postings have
 * a fixed width and are grouped in buckets by the high bits of their ordinals, so a scan needs no prefix sum and a lookup no scan.
 *
 * <pre>
 * page    = posting... | padding to a byte | first posting index of each bucket, and the posting count (2 bytes each)
 *           | distinct impact (2 bytes)... | bucket count (4) | impact count (2) | low bit count (2) | CRC-32C
 * posting = low bits of the ordinal | index of the impact
 * </pre>
 */
final class ListPage {
    /** The scores of a window fit into a level 1 cache. No bucket is larger, and no window spans pages. */
    static final int WINDOW_BITS = 13;

    static final int WINDOW_SIZE = 1 << WINDOW_BITS;
    /** A page ends with the first window that gives it this many postings. */
    static final int TARGET_POSTING_COUNT = 24_576;

    /** A term is common if it is in more than the chunks divided by this. */
    private static final int COMMON_TERM_DIVISOR = 32;
    /** Buckets have from this many postings to twice as many, on average, if the term is common. */
    private static final int MIN_BUCKET_POSTING_COUNT = 16;
    /** The same for other terms. Those are scanned, and the end of each bucket is a mispredicted branch. */
    private static final int MIN_SCANNED_BUCKET_POSTING_COUNT = 64;

    private static final int TRAILER_BYTES = Integer.BYTES + 2 * Character.BYTES + TermRun.CHECKSUM_BYTES;

    private final ByteBuffer page;
    private final int firstOrdinal;
    private final int bucketCount;
    private final int impactCount;
    private final int lowBitCount;
    private final int postingBits;
    private final int impactsOffset;
    private final int bucketsOffset;

    /** {@code firstOrdinal} is the start of the page's first window. */
    ListPage(ByteBuffer bytes, int firstOrdinal) {
        page = bytes.slice();
        this.firstOrdinal = firstOrdinal;
        int trailerOffset = page.limit() - TRAILER_BYTES;
        bucketCount = Bytes.getInt(page, trailerOffset);
        impactCount = Bytes.getChar(page, trailerOffset + Integer.BYTES);
        lowBitCount = Bytes.getChar(page, trailerOffset + Integer.BYTES + Character.BYTES);
        postingBits = lowBitCount + Bytes.countBits(impactCount - 1);
        impactsOffset = trailerOffset - impactCount * Character.BYTES;
        bucketsOffset = impactsOffset - (bucketCount + 1) * Character.BYTES;
    }

    static int getWindowStart(int ordinal) {
        return ordinal & -WINDOW_SIZE;
    }

    private char getImpact(int impactIndex) {
        return Bytes.getChar(page, impactsOffset + impactIndex * Character.BYTES);
    }

    /**
     * Returns the range of postings that can have {@code ordinal}, which is not before the page: the first index in the high half, and
     * the count in the low one.
     */
    int findBucket(int ordinal) {
        int bucket = Math.min(bucketCount, (ordinal - firstOrdinal) >>> lowBitCount);
        int start = getBucketStart(bucket);
        return start << Character.SIZE | (getBucketStart(Math.min(bucketCount, bucket + 1)) - start);
    }

    /** Returns the half of {@code range}, which has the form of {@link #findBucket}, that can have {@code ordinal}. */
    int halveRange(int range, int ordinal) {
        int half = (char) range / 2;
        int lowMask = (1 << lowBitCount) - 1;
        // All ones if the middle is above the ordinal. A branch would be mispredicted, and wait for the load.
        int above = ((ordinal & lowMask) - (getPosting((range >>> Character.SIZE) + half) & lowMask)) >> 31;
        return range + ((half & ~above) << Character.SIZE) - half;
    }

    /** Returns the impact of the chunk with {@code ordinal} in {@code range}, or 0 if it lacks the term. */
    char findImpact(int range, int ordinal) {
        int remainder = range;
        while ((char) remainder > 1) {
            remainder = halveRange(remainder, ordinal);
        }
        int posting = getPosting(remainder >>> Character.SIZE);
        boolean found = (char) remainder == 1 && ((posting ^ ordinal) & ((1 << lowBitCount) - 1)) == 0;
        return found ? getImpact(posting >>> lowBitCount) : 0;
    }

    /** Scans the pages of one term, a window at a time. It copies the part of several windows to an array, which costs less than a buffer's checks. */
    static final class Scan {
        /** A copy for each window would wait for two cache misses, and one of the whole page would need an array of up to 100 KiB. */
        private static final int TARGET_COPY_BYTES = 8 << 10;

        private final TermWeights weights;
        private final int termIndex;
        private final SearchBuffers buffers;
        private final int scanIndex;
        private @Nullable ListPage page;
        private int[] scores = {};
        private int lowBitCount;
        private int postingBits;

        // The copy: the bounds of its buckets, followed by its postings.
        private byte[] bytes = {};
        private int firstCopiedBucket;
        private int endCopiedBucket;

        // The current window.
        private int boundsOffset;
        private int bucketCount;

        /** The bit offset that the first posting of the page would have in {@link #bytes}. */
        private int baseBitOffset;

        Scan(TermWeights weights, int termIndex, SearchBuffers buffers, int scanIndex) {
            this.scanIndex = scanIndex;
            this.weights = weights;
            this.termIndex = termIndex;
            this.buffers = buffers;
        }

        void startPage(ListPage nextPage) {
            page = nextPage;
            endCopiedBucket = 0;
            lowBitCount = nextPage.lowBitCount;
            postingBits = nextPage.postingBits;
            scores = scores.length == 1 << (postingBits - lowBitCount)
                    ? scores
                    : new int[1 << (postingBits - lowBitCount)];
            for (int index = 0; index < nextPage.impactCount; index++) {
                scores[index] = weights.computeScore(termIndex, nextPage.getImpact(index));
            }
        }

        private void loadWindow(int windowStart) {
            bucketCount = 0;
            if (page == null) {
                return;
            }
            int firstBucket = Math.min(page.bucketCount, (windowStart - page.firstOrdinal) >>> lowBitCount);
            bucketCount = Math.min(page.bucketCount - firstBucket, WINDOW_SIZE >>> lowBitCount);
            if (firstBucket + bucketCount > endCopiedBucket) {
                copyBuckets(page, firstBucket);
            }
            boundsOffset = (firstBucket - firstCopiedBucket) * Character.BYTES;
        }

        /** Copies the window of {@code source} that starts at {@code firstBucket}, and as many further ones as fit on average. */
        private void copyBuckets(ListPage source, int firstBucket) {
            int bucketsPerWindow = WINDOW_SIZE >>> lowBitCount;
            long windowCount =
                    Math.max(1, (long) TARGET_COPY_BYTES * source.bucketCount / bucketsPerWindow / source.page.limit());
            firstCopiedBucket = firstBucket;
            endCopiedBucket = (int) Math.min(source.bucketCount, firstBucket + windowCount * bucketsPerWindow);
            int boundsBytes = (endCopiedBucket - firstBucket + 1) * Character.BYTES;
            int start = source.getBucketStart(firstBucket) * postingBits / Byte.SIZE;
            // The bounds and the trailer provide the bytes that a load needs after the last posting.
            int sizeBytes = source.getBucketStart(endCopiedBucket) * postingBits / Byte.SIZE + Long.BYTES - start;
            bytes = buffers.getScanBytes(scanIndex, Math.max(TARGET_COPY_BYTES, boundsBytes + sizeBytes));
            source.page.get(source.bucketsOffset + firstBucket * Character.BYTES, bytes, 0, boundsBytes);
            source.page.get(start, bytes, boundsBytes, sizeBytes);
            baseBitOffset = (boundsBytes - start) * Byte.SIZE;
        }

        /** Adds the postings of the window at {@code windowStart}, which is not before the page, if there is one. */
        void addScores(int windowStart, ScoreWindow window) {
            loadWindow(windowStart);
            for (int bucket = 0; bucket < bucketCount; bucket++) {
                int bounds = (int) BitUtil.VH_LE_INT.get(bytes, boundsOffset + bucket * Character.BYTES);
                addBucket((char) bounds, bounds >>> Character.SIZE, bucket << lowBitCount, window);
            }
        }

        /** Like {@link #addScores}, for the chunks that have passed the threshold of {@code window}. */
        void addPassedScores(int windowStart, ScoreWindow window) {
            loadWindow(windowStart);
            int lowMask = (1 << lowBitCount) - 1;
            for (int index = 0; index < window.getPassedCount(); index++) {
                int offset = window.getPassedOffset(index);
                int bucket = offset >>> lowBitCount;
                if (bucket >= bucketCount) {
                    continue;
                }
                int bounds = (int) BitUtil.VH_LE_INT.get(bytes, boundsOffset + bucket * Character.BYTES);
                int start = (char) bounds;
                int count = (bounds >>> Character.SIZE) - start;
                // The masks replace branches, which would be mispredicted.
                for (int remainder = count; remainder > 1; remainder -= remainder >>> 1) {
                    int half = remainder >>> 1;
                    int middle = (int) Bytes.getBits(bytes, baseBitOffset + (start + half) * postingBits);
                    start += half & ~(((offset & lowMask) - (middle & lowMask)) >> 31);
                }
                int posting = (int) Bytes.getBits(bytes, baseBitOffset + start * postingBits);
                int found = ((((posting ^ offset) & lowMask) - 1) & -count) >> 31;
                window.margins[offset] -= scores[(posting >>> lowBitCount) & (scores.length - 1)] & found;
            }
        }

        private void addBucket(int start, int end, int highBits, ScoreWindow window) {
            byte[] postings = bytes;
            int[] impactScores = scores;
            int[] margins = window.margins;
            int width = postingBits;
            int shift = lowBitCount;
            int lowMask = (1 << shift) - 1;
            for (int bitOffset = baseBitOffset + start * width, endOffset = baseBitOffset + end * width;
                    bitOffset < endOffset;
                    bitOffset += width) {
                int posting = (int) Bytes.getBits(postings, bitOffset);
                // The masks by the lengths, which are powers of 2, spare the bounds checks.
                window.addScore(
                        margins,
                        (highBits | (posting & lowMask)) & (margins.length - 1),
                        impactScores[(posting >>> shift) & (impactScores.length - 1)]);
            }
        }
    }

    /** Adds all postings to {@code target}, with {@code hash}. It overwrites the bytes of {@code scratch}. */
    void readPostings(long hash, PackedPostings target, BitReader scratch) {
        long[] postings = target.reserveElements(getBucketStart(bucketCount));
        byte[] bytes = scratch.reserveBytes(page.limit());
        page.get(0, bytes, 0, page.limit());
        int lowMask = (1 << lowBitCount) - 1;
        int postingMask = (1 << postingBits) - 1;
        int start = target.count;
        for (int bucket = 0, index = 0; bucket < bucketCount; bucket++) {
            int highBits = firstOrdinal + (bucket << lowBitCount);
            for (int end = getBucketStart(bucket + 1); index != end; index++) {
                int posting = (int) Bytes.getBits(bytes, index * postingBits) & postingMask;
                // The frequency is the second byte of an impact.
                int frequency = bytes[impactsOffset + (posting >>> lowBitCount) * Character.BYTES + 1] & 0xFF;
                postings[start + index] = PackedPostings.createPosting(hash, highBits + (posting & lowMask), frequency);
            }
        }
        target.count += getBucketStart(bucketCount);
    }

    private int getBucketStart(int bucket) {
        return Bytes.getChar(page, bucketsOffset + bucket * Character.BYTES);
    }

    private int getPosting(int index) {
        return (int) Bytes.getBits(page, index * postingBits) & ((1 << postingBits) - 1);
    }

    /** Builds list pages, one at a time. */
    static final class Builder {
        private final BitWriter writer = new BitWriter();
        private final CharArrayList impacts = new CharArrayList();
        /** For each impact of the current page, its index in {@link #impacts} plus 1. */
        private final char[] impactNumbers = new char[Character.MAX_VALUE + 1];

        private final byte[] norms;

        Builder(byte[] norms) {
            this.norms = norms;
        }

        /** Writes {@link PackedPostings} of one term, and returns the size of the page in bytes. */
        int writePage(long[] packed, int start, int end, RunOutput output) {
            int count = end - start;
            for (int index = start; index < end; index++) {
                char impact = createImpact(packed[index]);
                if (impactNumbers[impact] == 0) {
                    impacts.add(impact);
                    impactNumbers[impact] = (char) impacts.size();
                }
            }
            int firstOrdinal = getWindowStart(PackedPostings.getOrdinal(packed[start]));
            int span = PackedPostings.getOrdinal(packed[end - 1]) - firstOrdinal + 1;
            long bucketPostingCount =
                    count > span / COMMON_TERM_DIVISOR ? MIN_BUCKET_POSTING_COUNT : MIN_SCANNED_BUCKET_POSTING_COUNT;
            int lowBitCount = Math.min(WINDOW_BITS, Bytes.countBits(bucketPostingCount * span / count));
            int postingBits = lowBitCount + Bytes.countBits(impacts.size() - 1);
            for (int index = start; index < end; index++) {
                long impactIndex = impactNumbers[createImpact(packed[index])] - 1L;
                writer.writeBits(
                        impactIndex << lowBitCount
                                | (PackedPostings.getOrdinal(packed[index]) & ((1 << lowBitCount) - 1)),
                        postingBits);
            }
            writer.alignToByte();
            int bucketCount = Math.ceilDiv(span, 1 << lowBitCount);
            for (int bucket = 0, index = 0; bucket <= bucketCount; bucket++) {
                while (index < count
                        && (PackedPostings.getOrdinal(packed[start + index]) - firstOrdinal) >>> lowBitCount < bucket) {
                    index++;
                }
                writer.writeBits(index, Character.SIZE);
            }
            for (int index = 0; index < impacts.size(); index++) {
                writer.writeBits(impacts.getChar(index), Character.SIZE);
                impactNumbers[impacts.getChar(index)] = 0;
            }
            writer.writeInt(bucketCount);
            writer.writeBits(impacts.size(), Character.SIZE);
            writer.writeBits(lowBitCount, Character.SIZE);
            impacts.clear();
            return writer.flushWithChecksum(output);
        }

        private char createImpact(long posting) {
            return Postings.createImpact(
                    PackedPostings.getFrequency(posting), norms[PackedPostings.getOrdinal(posting)] & 0xFF);
        }
    }
}
