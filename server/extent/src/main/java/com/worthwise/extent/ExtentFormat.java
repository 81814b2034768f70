package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.format.StoredFormat;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;

/** How one store keeps its items in extents. Thread-safe. */
public interface ExtentFormat {
    /** Returns the kind of the items, such as {@code vector}, for messages. */
    String getName();

    StoredFormat getStoredFormat();

    /** Returns the size of {@code extent}, its documents included. */
    long getSizeBytes(ExtentEntry extent);

    /** Returns a reader of {@code segment} for one thread. */
    ItemReader createReader(Segment segment);

    /** Returns an encoder of one part of a segment. The replica's {@code segments} tell the size of a workspace. */
    ItemEncoder createEncoder(List<Segment> segments);

    /** Returns the items of {@code documents} in a form that is cheaper to search repeatedly. */
    MemorySegment summarizeItems(BufferedDocuments documents);

    /** Provides the blocks of one segment. */
    interface BlockSource {
        /** Fills {@code target} with the block at {@code offset}, verifies its checksum, and returns {@code target}. */
        byte[] readBlock(long offset, byte[] target);
    }

    /** Decodes the items of a segment for a cursor. A pass over all documents of an extent verifies all its blocks. */
    interface ItemReader {
        /** Makes the extent at {@code extentIndex} the current one. */
        void enterExtent(int extentIndex, ExtentEntry extent);

        /** Returns the items of the document at {@code documentIndex} of the current extent. */
        List<byte[]> readItems(DocumentList documents, int documentIndex, BlockSource blocks);
    }

    /** Encodes the items of consecutive extents. For one thread. */
    interface ItemEncoder {
        /** Returns a reader of an input of the merge. Only this encoder needs to understand its items. */
        ItemReader createReader(Segment input);

        /** Returns true if an extent of {@code itemCount} items and about {@code documentBytes} takes no further document. */
        boolean isFull(int itemCount, long documentBytes);

        /**
         * Passes the blocks that follow the documents of an extent to {@code writeBlock}, which sets their checksums.
         *
         * @param endsWorkspace true if this part has no further extent of the workspace
         */
        ExtentEntry.Layout writeItems(
                ByteString workspaceKey,
                List<DocumentEntry> entries,
                boolean endsWorkspace,
                Consumer<byte[]> writeBlock);
    }
}
