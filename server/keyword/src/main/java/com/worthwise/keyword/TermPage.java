package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * A reader of the pages of a {@link TermRun} that have consecutive terms and their postings. For use by one thread.
 *
 * <pre>
 * page    = group... | restart point... | term count (2 bytes) | CRC-32C
 * group   = Rice parameter (5 bits) | hashes skipped before each further one of 32 terms (Rice) | padding to a byte | list... | padding
 * list    = posting count (gamma) | bits of the postings, if there are over 8 (6 bits more than the count has) | posting...
 * posting = {@link PostingCode} | norm, unless the run is compact (8 bits)
 * restart point = first term hash of a group (4 bytes) | its offset (2 bytes)
 * </pre>
 */
final class TermPage {
    private static final int GROUP_SIZE = 32;
    private static final int PARAMETER_BITS = 5;
    private static final int RESTART_POINT_BYTES = Integer.BYTES + Character.BYTES;
    private static final int MAX_UNSIZED_POSTING_COUNT = 8;
    /** The bit count of one posting fits into this many bits. */
    private static final int POSTING_SIZE_BITS = 6;

    private final int chunkCount;
    private final int normBits;
    /** Reads a copy of the current group, because the bounds checks of a buffer cost more than the copy. */
    private BitReader reader = new BitReader();

    private final long[] groupHashes = new long[GROUP_SIZE];
    private ByteBuffer page = ByteBuffer.allocate(0);
    private int termCount;
    private int restartsOffset;

    /** The postings of one term, which many searches only count. */
    final class EncodedList {
        final int count;
        private final BitReader listReader;

        private EncodedList(BitReader listReader, int count) {
            this.listReader = listReader;
            this.count = count;
        }

        /** Call it once. The norms of a compact run are 0. */
        Postings decodePostings() {
            PackedPostings packed = new PackedPostings();
            readList(listReader, count, 0, 0xFF, packed);
            Postings postings = new Postings(count);
            for (int index = 0; index < count; index++) {
                long posting = packed.elements[index];
                postings.ordinals[index] = PackedPostings.getOrdinal(posting);
                postings.impacts[index] = Postings.createImpact(
                        PackedPostings.getFrequency(posting), (int) PackedPostings.getHash(posting));
            }
            postings.count = count;
            return postings;
        }
    }

    /** {@code chunkCount} is that of the run. */
    TermPage(int chunkCount) {
        this.chunkCount = chunkCount;
        normBits = getNormBits(chunkCount);
    }

    void openPage(ByteBuffer bytes) {
        page = bytes.slice();
        int countOffset = page.limit() - TermRun.CHECKSUM_BYTES - Character.BYTES;
        termCount = Bytes.getChar(page, countOffset);
        restartsOffset = countOffset - getGroupCount() * RESTART_POINT_BYTES;
    }

    int getGroupCount() {
        return Math.ceilDiv(termCount, GROUP_SIZE);
    }

    /** Returns null if the page lacks the term with {@code hash}. The result does not need the page any more. */
    @Nullable
    EncodedList findList(long hash) {
        int group = 0;
        for (int count = getGroupCount(); count > 1; count -= count / 2) {
            group += getFirstHash(group + count / 2) <= hash ? count / 2 : 0;
        }
        int groupSize = loadGroup(group);
        int termIndex = 0;
        while (termIndex < groupSize && groupHashes[termIndex] < hash) {
            termIndex++;
        }
        if (termIndex == groupSize || groupHashes[termIndex] != hash) {
            return null;
        }
        for (int index = 0; index < termIndex; index++) {
            skipList();
        }
        int count = reader.readGamma();
        readListSize(count);
        EncodedList list = new EncodedList(reader, count);
        reader = new BitReader();
        return list;
    }

    /** Adds the postings of all terms of {@code group} to {@code target}. */
    void readGroup(int group, PackedPostings target) {
        for (int index = 0, groupSize = loadGroup(group); index < groupSize; index++) {
            int count = reader.readGamma();
            readListSize(count);
            readList(reader, count, groupHashes[index], 0, target);
        }
    }

    private void skipList() {
        int count = reader.readGamma();
        int sizeBits = readListSize(count);
        reader.bitOffset += sizeBits;
        int context = PostingCode.getFirstContext(chunkCount, count);
        for (int remainingCount = sizeBits > 0 ? 0 : count; remainingCount != 0; remainingCount--) {
            int decoding = PostingCode.findDecoding(context, Bytes.getBits(reader.bytes, reader.bitOffset));
            reader.bitOffset += PostingCode.getBitCount(decoding) + normBits;
            context |= PostingCode.LATER_CONTEXT;
        }
    }

    private int readListSize(int count) {
        return count > MAX_UNSIZED_POSTING_COUNT ? (int) reader.readBits(countSizeBits(count)) : 0;
    }

    /** The hash of each added posting is {@code hash}, combined with the bits {@code normMask} of its norm. */
    private void readList(BitReader source, int count, long hash, int normMask, PackedPostings target) {
        long[] postings = target.reserveElements(count);
        byte[] bytes = source.bytes;
        int offset = source.bitOffset;
        int context = PostingCode.getFirstContext(chunkCount, count);
        int mask = normMask & ((1 << normBits) - 1);
        int ordinal = -1;
        int index = target.count;
        target.count += count;
        // The JIT compiler would give a counted loop a prologue and an epilogue, which cost more than a typical list.
        do {
            long bits = Bytes.getBits(bytes, offset);
            int decoding = PostingCode.findDecoding(context, bits);
            int bitCount = PostingCode.getBitCount(decoding);
            offset += bitCount + normBits;
            ordinal += 1 + PostingCode.decodeSkippedCount(decoding, bits);
            postings[index] = PackedPostings.createPosting(
                    hash | (bits >>> bitCount & mask), ordinal, PostingCode.decodeFrequency(decoding, bits));
            context |= PostingCode.LATER_CONTEXT;
        } while (++index != target.count);
        source.bitOffset = offset;
    }

    /** Decodes the hashes, moves to the first list, and returns the number of terms. */
    private int loadGroup(int group) {
        int start = getGroupOffset(group);
        // A restart point, the term count and the checksum provide the bytes that the reader needs after the last
        // group.
        int sizeBytes = (group + 1 < getGroupCount() ? getGroupOffset(group + 1) : restartsOffset) - start + Long.BYTES;
        reader.bytes = ArrayUtil.growNoCopy(reader.bytes, sizeBytes);
        page.get(start, reader.bytes, 0, sizeBytes);
        reader.bitOffset = 0;
        int groupSize = Math.min(GROUP_SIZE, termCount - group * GROUP_SIZE);
        groupHashes[0] = getFirstHash(group);
        reader.readAscendingValues(groupHashes, groupSize, (int) reader.readBits(PARAMETER_BITS));
        reader.bitOffset += -reader.bitOffset & 7;
        return groupSize;
    }

    private long getFirstHash(int group) {
        return Integer.toUnsignedLong(Bytes.getInt(page, restartsOffset + group * RESTART_POINT_BYTES));
    }

    private int getGroupOffset(int group) {
        return Bytes.getChar(page, restartsOffset + group * RESTART_POINT_BYTES + Integer.BYTES);
    }

    private static int countSizeBits(int postingCount) {
        return Bytes.countBits(postingCount) + POSTING_SIZE_BITS;
    }

    private static int getNormBits(int chunkCount) {
        return TermRun.isCompact(chunkCount) ? 0 : Byte.SIZE;
    }

    /** Builds the term pages of one run, one at a time. A page must end before a term that would start 64 KiB into it. */
    static final class Builder {
        private final BitWriter writer = new BitWriter();
        /** The lists of the current group. */
        private final BitWriter lists = new BitWriter();

        private final LongArrayList restartPoints = new LongArrayList();
        private final long[] groupHashes = new long[GROUP_SIZE];
        private final int chunkCount;
        private final byte @Nullable [] norms;
        private int termCount;

        /** {@code norms} is null for a compact run. */
        Builder(int chunkCount, byte @Nullable [] norms) {
            this.chunkCount = chunkCount;
            this.norms = norms;
        }

        boolean isEmpty() {
            return termCount == 0;
        }

        int estimateSizeBytes() {
            return (writer.getSizeBits() + lists.getSizeBits()) / Byte.SIZE
                    + restartPoints.size() * RESTART_POINT_BYTES;
        }

        /** Adds the {@link PackedPostings} of one term, whose hash must exceed those added before. There must be at least one. */
        void addTerm(long[] postings, int start, int end) {
            int count = end - start;
            lists.writeGamma(count);
            if (count > MAX_UNSIZED_POSTING_COUNT) {
                int sizeOffset = lists.getSizeBits();
                lists.writeBits(0, countSizeBits(count));
                lists.writePostings(postings, start, end, PostingCode.getFirstContext(chunkCount, count), norms);
                lists.setBits(sizeOffset, lists.getSizeBits() - sizeOffset - countSizeBits(count));
            } else {
                lists.writePostings(postings, start, end, PostingCode.getFirstContext(chunkCount, count), norms);
            }
            groupHashes[termCount++ % GROUP_SIZE] = PackedPostings.getHash(postings[start]);
            if (termCount % GROUP_SIZE == 0) {
                finishGroup(GROUP_SIZE);
            }
        }

        /** Returns the size of the page in bytes. */
        int flushPage(RunOutput output) {
            if (termCount % GROUP_SIZE != 0) {
                finishGroup(termCount % GROUP_SIZE);
            }
            for (int index = 0; index < restartPoints.size(); index++) {
                writer.writeBits(restartPoints.getLong(index), RESTART_POINT_BYTES * Byte.SIZE);
            }
            writer.writeBits(termCount, Character.SIZE);
            restartPoints.clear();
            termCount = 0;
            return writer.flushWithChecksum(output);
        }

        private void finishGroup(int groupSize) {
            restartPoints.add((long) (writer.getSizeBits() / Byte.SIZE) << Integer.SIZE | groupHashes[0]);
            // The best parameter is a little below the logarithm of the mean.
            int lowBitCount =
                    Math.max(0, Bytes.countBits((groupHashes[groupSize - 1] - groupHashes[0]) / groupSize) - 1);
            writer.writeBits(lowBitCount, PARAMETER_BITS);
            for (int index = 1; index < groupSize; index++) {
                writer.writeRice(groupHashes[index] - groupHashes[index - 1] - 1, lowBitCount);
            }
            writer.moveBytesFrom(lists);
        }
    }
}
