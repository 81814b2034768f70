package com.worthwise.store.postings;

import com.worthwise.extent.BlockWindow;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.Segment;
import com.worthwise.extent.file.Checksums;
import com.worthwise.runtime.disk.DatabaseReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Presents the segments of the postings as rows without content, so that reading their values verifies every checksum. A row is a page
 * or a piece of a run.
 *
 * <pre>key = file ID (8 bytes) | extent index (4 bytes) | 0 for the page, or 1 + piece index (4 bytes)</pre>
 */
final class ScrubCursor implements DatabaseReader.Cursor {
    private static final int KEY_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final LayerSet.View view;
    private final List<Segment> segments;
    private final List<BlockWindow> windows;
    private int segmentIndex;
    private int extentIndex;

    /** One below that of the next row. */
    private int partIndex;

    /** Takes over {@code view}. */
    ScrubCursor(LayerSet.View view, byte[] startKey) {
        this.view = view;
        segments = view.segments().stream()
                .sorted(Comparator.comparingLong(segment -> segment.file.id))
                .toList();
        windows = segments.stream().map(BlockWindow::new).toList();
        seek(startKey);
    }

    @Override
    public void seek(byte[] key) {
        ByteBuffer position = ByteBuffer.wrap(Arrays.copyOf(key, KEY_BYTES));
        long fileId = position.getLong();
        segmentIndex = DocumentList.findFirstIndex(segments.size(), index -> segments.get(index).file.id >= fileId);
        boolean found = segmentIndex < segments.size() && segments.get(segmentIndex).file.id == fileId;
        extentIndex = found ? position.getInt() : 0;
        partIndex = (found ? position.getInt() : 0) - 1;
    }

    @Override
    public boolean advance() {
        for (partIndex++; segmentIndex < segments.size(); partIndex = 0) {
            if (extentIndex >= segments.get(segmentIndex).getExtentCount()) {
                segmentIndex++;
                extentIndex = 0;
            } else if (partIndex <= getPage().getRunPieceCount()) {
                return true;
            } else {
                extentIndex++;
            }
        }
        return false;
    }

    @Override
    public byte[] getKey() {
        return ByteBuffer.allocate(KEY_BYTES)
                .putLong(segments.get(segmentIndex).file.id)
                .putInt(extentIndex)
                .putInt(partIndex)
                .array();
    }

    @Override
    public byte[] getValue() {
        return new byte[readValue(new byte[0])];
    }

    @Override
    public int readValue(byte[] buffer) {
        PageExtent page = getPage();
        BlockWindow window = windows.get(segmentIndex);
        if (partIndex == 0) {
            window.readBlock(page.entry().offset(), new byte[page.entry().documentBytes()]);
            if (page.getHashesBytes() > 0) {
                window.readBlock(page.getHashesOffset(), new byte[page.getHashesBytes()]);
            }
            return page.getSection().sizeBytes();
        }
        int start = (partIndex - 1) * PageExtent.RUN_PIECE_BYTES;
        byte[] piece = window.readBytes(
                page.getRunOffset() + start,
                new byte[Math.min(PageExtent.RUN_PIECE_BYTES, page.getRunBytes() - start)]);
        byte[] expected = new byte[Checksums.BYTES];
        long checksumOffset = page.getRunOffset() + page.getRunBytes() + (partIndex - 1L) * Checksums.BYTES;
        if (page.getRunPieceCount() == 1) {
            window.readBytes(checksumOffset, expected);
        } else {
            segments.get(segmentIndex).readBytes(checksumOffset, expected, expected.length);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(piece);
        if ((int) checksum.getValue() != ByteBuffer.wrap(expected).getInt()) {
            throw page.file()
                    .createCorruption("the checksum of a term run does not match", page.getRunOffset() + start);
        }
        return piece.length;
    }

    @Override
    public void close() {
        view.close();
    }

    private PageExtent getPage() {
        return new PageExtent(segments.get(segmentIndex).getExtent(extentIndex));
    }
}
