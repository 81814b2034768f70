package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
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

    private static final ByteBuffer NO_PAGE = ByteBuffer.allocate(0);

    /** A larger copy of a group is not kept for the next search. */
    private static final int MAX_RETAINED_BYTES = 16 << 10;
    /** Reads a copy of the current group, because the bounds checks of a buffer cost more than the copy. */
    private final BitReader reader = new BitReader();

    private final long[] groupHashes = new long[GROUP_SIZE];
    private ByteBuffer page = NO_PAGE;
    private int pageStart;
    private int chunkCount;
    private int normBits;
    private int listSizeBits;
    private int termCount;
    private int restartsOffset;

    /** The page has {@code sizeBytes} from {@code start} of {@code bytes}, and belongs to a run of {@code runChunkCount}. */
    void openPage(ByteBuffer bytes, int start, int sizeBytes, int runChunkCount) {
        page = bytes;
        pageStart = start;
        chunkCount = runChunkCount;
        normBits = getNormBits(runChunkCount);
        int countOffset = start + sizeBytes - TermRun.CHECKSUM_BYTES - Character.BYTES;
        termCount = Bytes.getChar(page, countOffset);
        restartsOffset = countOffset - getGroupCount() * RESTART_POINT_BYTES;
    }

    void closePage() {
        page = NO_PAGE;
        termCount = 0;
        reader.bytes = reader.bytes.length > MAX_RETAINED_BYTES ? new byte[0] : reader.bytes;
    }

    int getGroupCount() {
        return Math.ceilDiv(termCount, GROUP_SIZE);
    }

    /** Moves to the list of the term with {@code hash}, and returns its posting count, or 0 if the page lacks the term. */
    int findList(long hash) {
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
            return 0;
        }
        for (int index = 0; index < termIndex; index++) {
            skipList();
        }
        int count = reader.readGamma();
        listSizeBits = readListSize(count);
        return count;
    }

    /** Decodes the {@code count} postings that {@link #findList} has found. The norms of a compact run are 0. */
    Postings decodeList(int count, SearchBuffers buffers) {
        return decodePostings(reader, chunkCount, count, buffers);
    }

    /** Like {@link #decodeList}, for a list of more than 8 postings that many searches only count. The result does not need the page, and decodes a new list for each call. */
    Supplier<Postings> deferList(int count, SearchBuffers buffers) {

        int start = reader.bitOffset >>> 3;
        BitReader copy =
                buffers.copyBytes(reader.bytes, start, ((reader.bitOffset + listSizeBits) >>> 3) + Long.BYTES - start);
        int bitOffset = copy.bitOffset + (reader.bitOffset & 7);
        int runChunkCount = chunkCount;
        return () -> {
            copy.bitOffset = bitOffset;
            return decodePostings(copy, runChunkCount, count, buffers);
        };
    }

    private static Postings decodePostings(BitReader source, int chunkCount, int count, SearchBuffers buffers) {
        Postings postings = buffers.allocatePostings(count);
        readList(source, chunkCount, 0, 0xFF, postings.elements, postings.start, postings.start + count);
        for (int index = 0; index < count; index++) {
            long posting = postings.elements[postings.start + index];
            postings.addPosting(
                    PackedPostings.getOrdinal(posting),
                    Postings.createImpact(PackedPostings.getFrequency(posting), (int) PackedPostings.getHash(posting)));
        }
        return postings;
    }

    /** Adds the postings of all terms of {@code group} to {@code target}. */
    void readGroup(int group, PackedPostings target) {
        for (int index = 0, groupSize = loadGroup(group); index < groupSize; index++) {
            int count = reader.readGamma();
            readListSize(count);
            readList(
                    reader,
                    chunkCount,
                    groupHashes[index],
                    0,
                    target.reserveElements(count),
                    target.count,
                    target.count + count);
            target.count += count;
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

    /** Fills {@code postings} from {@code start} to {@code end} with {@link PackedPostings}. The hash of each is {@code hash}, combined with the bits {@code normMask} of its norm. */
    private static void readList(
            BitReader source, int chunkCount, long hash, int normMask, long[] postings, int start, int end) {
        int normBits = getNormBits(chunkCount);
        byte[] bytes = source.bytes;
        int offset = source.bitOffset;
        int context = PostingCode.getFirstContext(chunkCount, end - start);
        int mask = normMask & ((1 << normBits) - 1);
        int ordinal = -1;
        int index = start;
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
        } while (++index != end);
        source.bitOffset = offset;
    }

    /** Decodes the hashes, moves to the first list, and returns the number of terms. */
    private int loadGroup(int group) {
        int start = getGroupOffset(group);
        // A restart point, the term count and the checksum provide the bytes that the reader needs after the last
        // group.
        int sizeBytes = (group + 1 < getGroupCount() ? getGroupOffset(group + 1) : restartsOffset) - start + Long.BYTES;
        page.get(start, reader.reserveBytes(sizeBytes), 0, sizeBytes);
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
        return pageStart + Bytes.getChar(page, restartsOffset + group * RESTART_POINT_BYTES + Integer.BYTES);
    }

    private static int countSizeBits(int postingCount) {
        return Bytes.countBits(postingCount) + POSTING_SIZE_BITS;
    }

    private static int getNormBits(int chunkCount) {
        return TermRun.isCompact(chunkCount) ? 0 : Byte.SIZE;
    }

    /** Builds the term pages of one run, one at a time. A page must end before a term that would start 64 KiB into it. */
    static final class Builder {
        private final BitWriter writer;
        /** The lists of the current group. */
        private final BitWriter lists;

        private final LongArrayList restartPoints = new LongArrayList();
        private final long[] groupHashes = new long[GROUP_SIZE];
        private final int chunkCount;
        private final byte @Nullable [] norms;
        private int termCount;

        /** {@code norms} is null for a compact run. */
        Builder(int chunkCount, byte @Nullable [] norms, RunBuffers buffers) {
            writer = buffers.takeWriter();
            lists = buffers.takeWriter();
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
