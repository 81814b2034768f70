package com.worthwise.vector.extent;

import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.Segment;
import com.worthwise.extent.file.BlockLayout;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.extent.file.SegmentFile;
import java.util.ArrayList;
import java.util.List;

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
 * @param signPlaneBytes 0 without planes, like {@code secondPlaneBytes}
 */
record Extent(
        SegmentFile file,
        long offset,
        long firstDocumentHash,

        int vectorCount,
        int documentBytes,
        int signPlaneBytes,
        int secondPlaneBytes,
        int recordBytes,
        int valueBytes,
        Layout layout)
        implements BlockLayout {
    private static final int MAX_HEAD_PLANE_BYTES = 2 * SectionCache.READ_COST_BYTES;

    /** How a record holds its code. */
    enum Layout {
        /** Unchanged, for the codes of another model. */
        RAW(1),
        /** As {@link CodePacker} shortens it. */
        PACKED(0),
        /** The same without the bits that the extent's planes have. */
        SPLIT(2);

        /** As in {@link ExtentEntry.Layout}. */
        final int variant;

        Layout(int variant) {
            this.variant = variant;
        }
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

    static Extent fromEntry(ExtentEntry entry) {
        int[] sizes = entry.layout().sizes();
        int variant = entry.layout().variant();
        return new Extent(
                entry.file(),
                entry.offset(),
                entry.firstDocumentHash(),
                entry.itemCount(),
                entry.documentBytes(),
                sizes.length > 2 ? sizes[2] : 0,
                sizes.length > 2 ? sizes[3] : 0,
                sizes[0],
                sizes[1],
                variant == Layout.RAW.variant
                        ? Layout.RAW
                        : variant == Layout.SPLIT.variant ? Layout.SPLIT : Layout.PACKED);
    }

    static List<Extent> listExtents(Segment segment, int startIndex, int endIndex) {
        List<Extent> extents = new ArrayList<>(endIndex - startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            extents.add(fromEntry(segment.getExtent(index)));
        }
        return extents;
    }

    FileSection getSection(Section section) {
        return new FileSection(this, getOffset(section), getSizeBytes(section));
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

    @Override
    public int getBlockBytes(long fileOffset) {
        return fileOffset >= getRecordOffset(0)
                ? recordBytes
                : fileOffset == offset
                        ? documentBytes
                        : fileOffset == offset + documentBytes ? signPlaneBytes : secondPlaneBytes;
    }
}
