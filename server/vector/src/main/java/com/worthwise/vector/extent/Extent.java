package com.worthwise.vector.extent;

/**
 * The location of consecutive documents of one workspace in a segment file.
 *
 * <pre>
 * extent = document section | sign plane | second plane | record...
 * record = value of VectorRows, padded with zeros to valueBytes, in the layout, padded with zeros | CRC-32C
 * </pre>
 *
 * The first three end with a CRC-32C each. An extent that is cheaper to read whole has no planes.
 *
 * @param firstDocumentHash a lower bound that is above the workspace's hashes in earlier extents of the segment
 * @param deletesWorkspace true if older segments hold nothing valid of the workspace
 * @param signPlaneBytes 0 without planes, like {@code secondPlaneBytes}
 */
record Extent(
        SegmentFile file,
        long offset,
        long firstDocumentHash,
        boolean deletesWorkspace,
        int vectorCount,
        int documentBytes,
        int signPlaneBytes,
        int secondPlaneBytes,
        int recordBytes,
        int valueBytes,
        Layout layout) {
    private static final int MAX_HEAD_PLANE_BYTES = 2 * SectionCache.READ_COST_BYTES;

    /** How a record holds its code. */
    enum Layout {
        /** Unchanged, for the codes of another model. */
        RAW,
        /** As {@link CodePacker} shortens it. */
        PACKED,
        /** The same without the bits that the extent's planes have. */
        SPLIT
    }

    /** The parts that are read and cached as a unit. */
    enum Section {
        /** What every scan needs: the {@link StoredDocuments}, followed by the records if there are no planes, or by planes that are small or split. */
        HEAD,
        DOCUMENTS,
        SIGN_PLANE,
        SECOND_PLANE,
        RECORDS
    }

    boolean hasPlanes() {
        return signPlaneBytes > 0;
    }

    boolean hasPlanesInHead() {
        return layout == Layout.SPLIT || (hasPlanes() && secondPlaneBytes < MAX_HEAD_PLANE_BYTES);
    }

    long getOffset(Section section) {
        return switch (section) {
            case HEAD, DOCUMENTS -> offset;
            case SIGN_PLANE -> offset + documentBytes;
            case SECOND_PLANE -> offset + documentBytes + signPlaneBytes;
            case RECORDS -> getRecordOffset(0);
        };
    }

    int getSizeBytes(Section section) {
        return switch (section) {
            case HEAD ->
                documentBytes
                        + (hasPlanesInHead()
                                ? signPlaneBytes + secondPlaneBytes
                                : hasPlanes() ? 0 : vectorCount * recordBytes);
            case DOCUMENTS -> documentBytes;
            case SIGN_PLANE -> signPlaneBytes;
            case SECOND_PLANE -> secondPlaneBytes;
            case RECORDS -> vectorCount * recordBytes;
        };
    }

    long getRecordOffset(int vectorIndex) {
        return offset + documentBytes + signPlaneBytes + secondPlaneBytes + (long) vectorIndex * recordBytes;
    }

    /** Throws CORRUPT unless the {@code sizeBytes} at {@code arrayOffset}, whole blocks from {@code fileOffset} on, are intact. */
    void verifyBlocks(long fileOffset, byte[] bytes, int arrayOffset, int sizeBytes) {
        for (int start = 0; start < sizeBytes; ) {
            long position = fileOffset + start - offset;
            int blockBytes = fileOffset + start >= getRecordOffset(0)
                    ? recordBytes
                    : position == 0 ? documentBytes : position == documentBytes ? signPlaneBytes : secondPlaneBytes;
            if (!Checksums.isIntact(bytes, arrayOffset + start, blockBytes)) {
                throw file.createCorruption("a checksum does not match", fileOffset + start);
            }
            start += blockBytes;
        }
    }
}
