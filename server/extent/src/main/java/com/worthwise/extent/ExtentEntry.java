package com.worthwise.extent;

import com.worthwise.extent.file.SegmentFile;

/**
 * What the directory of a segment holds of an extent: consecutive documents of one workspace. The extent starts with their {@link
 * StoredDocuments}, and its {@link ExtentFormat} defines the rest.
 *
 * @param firstDocumentHash a lower bound that is above the workspace's hashes in earlier extents of the segment
 * @param deletesWorkspace true if older segments hold nothing valid of the workspace
 */
public record ExtentEntry(
        SegmentFile file,
        long offset,
        long firstDocumentHash,
        boolean deletesWorkspace,
        int itemCount,
        int documentBytes,
        Layout layout) {
    /** The format's description of the items: a {@code variant} from 0 to 3, and two or four {@code sizes}. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Layout(int variant, int... sizes) {}
}
