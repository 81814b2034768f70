package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.format.StoredFormat;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;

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

    /** Returns the fewest buffered documents of a workspace that get a summary. */
    default int getMinSummaryDocumentCount() {
        return 32;
    }

    /** Returns the cost of summarizing a buffered document, in multiples of that of searching it. */
    default int getSummaryCost() {
        return 1;
    }

    /** Returns the size from which the buffer of a replica becomes a segment, whatever the budget of the node. */
    default long getMaxBufferBytes() {
        return 64 << 20;
    }

    /** Returns false if a large workspace is costly to search in many parts or segments, which an import or a copy would leave. */
    default boolean allowsManyParts() {
        return true;
    }

    /** Appends to a segment. */
    interface BlockSink {
        /** Sets the checksum at the end of {@code block}, and appends it. */
        void writeBlock(byte[] block);

        /** The same for the bytes below the limit of {@code block}, which has an accessible array. */
        void writeBlock(ByteBuffer block);

        void writeBytes(byte[] bytes, int offset, int length);
    }

    /** Decodes the items of a segment for a cursor. It verifies the checksums of what it reads. */
    interface ItemReader {
        /** Makes the extent at {@code extentIndex} the current one. */
        void enterExtent(int extentIndex, ExtentEntry extent);

        /** Returns the items of the document at {@code documentIndex} of the current extent. */
        List<byte[]> readItems(DocumentList documents, int documentIndex, BlockWindow blocks);
    }

    /** Encodes the items of consecutive extents. For one thread. */
    interface ItemEncoder {
        /** Returns a reader of an input of the merge. Only this encoder needs to understand its items. */
        ItemReader createReader(Segment input);

        /** Returns the item at {@code itemIndex} of a buffer that stays readable. Only this encoder needs to understand it. */
        default byte[] readBufferedItem(BufferedDocuments documents, int itemIndex) {
            return documents.copyItem(itemIndex);
        }

        /** Returns true if an extent of {@code itemCount} items takes no further document. {@code accessBytes} counts repeated values too. */
        boolean isFull(int itemCount, long documentBytes, long accessBytes);

        /**
         * Writes what follows the documents of an extent.
         *
         * @param endsWorkspace true if this part has no further extent of the workspace
         */
        ExtentEntry.Layout writeItems(
                ByteString workspaceKey, List<DocumentEntry> entries, boolean endsWorkspace, BlockSink sink);
    }
}
