package com.worthwise.keyword;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/**
 * A reader of a page of a {@link TermRun} with consecutive terms and their postings. For use by one thread.
 *
 * <pre>
 * page    = group... | padding to a byte | restart point... | term count (4 bytes) | CRC-32C
 * group   = list of each of 32 terms | header
 * header  = bits of the lists (gamma) | width (6 bits) | difference of each further term hash from the previous (width bits)
 * list    = posting count (gamma) | bits of the postings, if there are over 2 (gamma) | posting...
 * posting = ordinals skipped (Rice) | frequency (gamma) | norm, unless the run is compact (8 bits)
 * restart point = bit offset of a header (4 bytes) | first term hash of its group (4 bytes)
 * </pre>
 */
final class TermPage {
    private static final int GROUP_SIZE = 32;
    private static final int WIDTH_BITS = 6;
    private static final int OFFSET_BITS = Long.SIZE - ChunkTerms.HASH_BITS;
    private static final int MAX_UNSIZED_POSTING_COUNT = 2;

    private final ByteBuffer page;
    private final BitReader reader;
    private final int chunkCount;
    private final int normBits;
    private final int termCount;
    private final int restartsOffset;

    // The reader is at the list of the term at termIndex.
    private int termIndex;
    private long hash;
    private int differenceOffset;
    private int differenceBits;

    /** Starts at the first term. {@code chunkCount} is that of the run. */
    TermPage(ByteBuffer bytes, int chunkCount) {
        page = bytes.slice();
        reader = new BitReader(page);
        this.chunkCount = chunkCount;
        normBits = getNormBits(chunkCount);
        int countOffset = page.limit() - TermRun.CHECKSUM_BYTES - Integer.BYTES;
        termCount = Bytes.getInt(page, countOffset);
        restartsOffset = countOffset - Math.ceilDiv(termCount, GROUP_SIZE) * Long.BYTES;
        startGroup(0);
    }

    boolean hasTerm() {
        return termIndex < termCount;
    }

    long getHash() {
        return hash;
    }

    /** Moves to the term with {@code targetHash}. Returns false if there is none, after which only this method may be called. */
    boolean seekTerm(long targetHash) {
        int group = 0;
        for (int count = Math.ceilDiv(termCount, GROUP_SIZE); count > 1; count -= count / 2) {
            group += getRestartPoint(group + count / 2) >>> OFFSET_BITS <= targetHash ? count / 2 : 0;
        }
        startGroup(group);
        int lastIndex = Math.min(termCount, termIndex + GROUP_SIZE) - 1;
        while (hash < targetHash && termIndex < lastIndex) {
            advanceTerm();
        }
        if (hash != targetHash) {
            return false;
        }
        for (int index = termIndex % GROUP_SIZE; index > 0; index--) {
            skipList();
        }
        return true;
    }

    /** Decodes the current term into {@code postings}, and moves to the next one. The norms of a compact run are 0. */
    void readPostings(Postings postings) {
        int count = reader.readGamma();
        if (count > MAX_UNSIZED_POSTING_COUNT) {
            reader.readGamma();
        }
        postings.ensureCapacity(count);
        postings.count = count;
        reader.readPostings(postings, getRiceParameter(chunkCount, count), normBits);
        if (termIndex + 1 == termCount) {
            termIndex++;
        } else if ((termIndex + 1) % GROUP_SIZE == 0) {
            startGroup(termIndex / GROUP_SIZE + 1);
        } else {
            advanceTerm();
        }
    }

    private void skipList() {
        int count = reader.readGamma();
        if (count > MAX_UNSIZED_POSTING_COUNT) {
            int sizeBits = reader.readGamma();
            reader.bitOffset += sizeBits;
            return;
        }
        for (int index = 0; index < count; index++) {
            reader.readRice(getRiceParameter(chunkCount, count));
            reader.readGamma();
            reader.bitOffset += normBits;
        }
    }

    private void startGroup(int group) {
        long restartPoint = getRestartPoint(group);
        int headerOffset = (int) restartPoint;
        termIndex = group * GROUP_SIZE;
        hash = restartPoint >>> OFFSET_BITS;
        reader.bitOffset = headerOffset;
        int listBits = reader.readGamma();
        differenceBits = (int) reader.readBits(WIDTH_BITS);
        differenceOffset = reader.bitOffset;
        reader.bitOffset = headerOffset - listBits;
    }

    private void advanceTerm() {
        hash += Bytes.getBits(page, differenceOffset) & ((1L << differenceBits) - 1);
        differenceOffset += differenceBits;
        termIndex++;
    }

    private long getRestartPoint(int group) {
        return Bytes.getLong(page, restartsOffset + group * Long.BYTES);
    }

    private static int getNormBits(int chunkCount) {
        return TermRun.isCompact(chunkCount) ? 0 : Byte.SIZE;
    }

    /** Approximates the binary logarithm of the mean gap, without a division. */
    private static int getRiceParameter(int chunkCount, int postingCount) {
        int shift = Integer.numberOfLeadingZeros(postingCount) - Integer.numberOfLeadingZeros(chunkCount);
        return Math.max(0, postingCount << shift > chunkCount - (chunkCount >>> 2) ? shift - 1 : shift);
    }

    /** Builds the term pages of one run, one at a time. */
    static final class Builder {
        private final BitWriter writer = new BitWriter();
        private final LongArrayList restartPoints = new LongArrayList();
        private final long[] groupHashes = new long[GROUP_SIZE];
        private final int chunkCount;
        private final int normBits;
        private int termCount;
        private int groupOffset;

        Builder(int chunkCount) {
            this.chunkCount = chunkCount;
            normBits = getNormBits(chunkCount);
        }

        boolean isEmpty() {
            return termCount == 0;
        }

        int estimateSizeBytes() {
            return writer.getSizeBits() / Byte.SIZE + restartPoints.size() * Long.BYTES;
        }

        /** {@code hash} must exceed those added before, and {@code postings} must not be empty. */
        void addTerm(long hash, Postings postings) {
            int lowBitCount = getRiceParameter(chunkCount, postings.count);
            writer.writeGamma(postings.count);
            if (postings.count > MAX_UNSIZED_POSTING_COUNT) {
                writer.writeGamma(countPostingBits(postings, lowBitCount));
            }
            int previousOrdinal = -1;
            for (int index = 0; index < postings.count; index++) {
                writer.writeRice(postings.ordinals[index] - previousOrdinal - 1, lowBitCount);
                writer.writeGamma(Postings.getFrequency(postings.impacts[index]));
                if (normBits > 0) {
                    writer.writeBits(Postings.getNorm(postings.impacts[index]), normBits);
                }
                previousOrdinal = postings.ordinals[index];
            }
            groupHashes[termCount++ % GROUP_SIZE] = hash;
            if (termCount % GROUP_SIZE == 0) {
                finishGroup(GROUP_SIZE);
            }
        }

        /** Returns the size of the page in bytes. */
        int flushPage(RunOutput output) {
            if (termCount % GROUP_SIZE != 0) {
                finishGroup(termCount % GROUP_SIZE);
            }
            writer.alignToByte();
            restartPoints.forEach(writer::writeLong);
            writer.writeInt(termCount);
            restartPoints.clear();
            termCount = 0;
            groupOffset = 0;
            return writer.flushWithChecksum(output);
        }

        private int countPostingBits(Postings postings, int lowBitCount) {
            int bitCount = postings.count * (1 + lowBitCount + normBits);
            int previousOrdinal = -1;
            for (int index = 0; index < postings.count; index++) {
                bitCount += ((postings.ordinals[index] - previousOrdinal - 1) >>> lowBitCount)
                        + BitWriter.countGammaBits(Postings.getFrequency(postings.impacts[index]));
                previousOrdinal = postings.ordinals[index];
            }
            return bitCount;
        }

        private void finishGroup(int groupSize) {
            long allDifferences = 0;
            for (int index = 1; index < groupSize; index++) {
                allDifferences |= groupHashes[index] - groupHashes[index - 1];
            }
            int width = Bytes.countBits(allDifferences);
            restartPoints.add(groupHashes[0] << OFFSET_BITS | writer.getSizeBits());
            writer.writeGamma(writer.getSizeBits() - groupOffset);
            writer.writeBits(width, WIDTH_BITS);
            for (int index = 1; index < groupSize; index++) {
                writer.writeBits(groupHashes[index] - groupHashes[index - 1], width);
            }
            groupOffset = writer.getSizeBits();
        }
    }
}
