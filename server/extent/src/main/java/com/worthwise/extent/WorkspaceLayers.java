package com.worthwise.extent;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layers of one workspace at one instant, for one thread. */
public class WorkspaceLayers implements AutoCloseable {

    public final ByteString workspaceKey;

    /** The layers of the buffers, the newest first. */
    public final List<BufferedDocuments> bufferedDocuments = new ArrayList<>(2);

    /** The extents of each segment that has any, the newest segment first. */
    public final List<Segment.ExtentRange> ranges = new ArrayList<>();

    private final LayerSet.View view;

    /** The result is valid for the documents with the distinct {@code documentHashes}, or for all if that is null. */
    public WorkspaceLayers(
            SegmentContext context, LayerSet layers, ByteString workspaceKey, long @Nullable [] documentHashes) {
        this.workspaceKey = workspaceKey;
        byte[] key = workspaceKey.toByteArray();
        List<EntryBuffer.Changes> changes = new ArrayList<>(2);
        view = layers.createWorkspaceView(
                key,
                buffer -> changes.add(
                        documentHashes == null
                                ? buffer.selectChanges(workspaceKey, context.format.getSummaryCost())
                                : new EntryBuffer.Changes(
                                        buffer, buffer.selectDocuments(key, documentHashes), null, 0)));
        for (EntryBuffer.Changes buffered : changes) {
            if (buffered.selection().getSlotCount() > 0) {
                bufferedDocuments.add(new BufferedDocuments(buffered.selection()));
            }
            if (buffered.summary() != null) {
                bufferedDocuments.add(buffered.summary());
            } else if (documentHashes == null
                    && buffered.selection().getSlotCount() >= context.format.getMinSummaryDocumentCount()) {
                if (context.trySummarize(bufferedDocuments.getLast())) {
                    layers.putSummary(workspaceKey, buffered, bufferedDocuments.getLast());
                }
            }
        }
        for (Segment segment : view.segments()) {
            Segment.ExtentRange range = segment.findWorkspace(key);
            if (!range.isEmpty()) {
                ranges.add(range);
            }
            if (range.deletesWorkspace()) {
                break;
            }
        }
    }

    /** Returns the number of items, including ended ones that no merge has dropped yet. */
    public final long countItems() {
        long itemCount = 0;
        for (BufferedDocuments documents : bufferedDocuments) {
            itemCount += documents.getFirstItemIndex(documents.getDocumentCount());
        }
        for (Segment.ExtentRange range : ranges) {
            itemCount += range.countItems();
        }
        return itemCount;
    }

    public final long getSizeBytes() {
        long sizeBytes = 0;
        for (Segment.ExtentRange range : ranges) {
            sizeBytes += range.getSizeBytes();
        }
        return sizeBytes;
    }

    @Override
    public final void close() {
        view.close();
    }
}
