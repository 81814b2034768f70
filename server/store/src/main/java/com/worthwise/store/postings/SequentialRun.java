package com.worthwise.store.postings;

import com.worthwise.extent.BlockWindow;
import com.worthwise.extent.file.Checksums;
import com.worthwise.keyword.RunInput;
import com.worthwise.keyword.TermRun;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A term run for a merge or a verification, which read it in order. {@code wholeBytes} is null unless the run has one piece. */
record SequentialRun(TermRun run, RunInput input, @Nullable ByteBuffer wholeBytes) {
    /** {@code location} must have chunks. A run of several pieces keeps reading from {@code window}. */
    static SequentialRun openRun(RunLocation location, BlockWindow window) {
        PageExtent page = location.lastPage;
        if (page.getRunPieceCount() == 1) {
            return openShortRun(page, window, new byte[page.getRunBytes() + Checksums.BYTES]);
        }
        RunInput input = new RunInput() {
            private byte[] pageBytes = {};

            @Override
            public ByteBuffer readRange(long offset, int sizeBytes) {
                pageBytes = sizeBytes > pageBytes.length ? new byte[2 * sizeBytes] : pageBytes;
                ByteBuffer bytes = ByteBuffer.wrap(
                        window.readBytes(page.getRunOffset() + offset, pageBytes, sizeBytes), 0, sizeBytes);
                if (!TermRun.isIntact(bytes)) {
                    throw page.file()
                            .createCorruption(
                                    "the checksum of a term run does not match", page.getRunOffset() + offset);
                }
                return bytes;
            }
        };
        // The next read overwrites the result.
        ByteBuffer root = input.readRange(page.getRunBytes() - page.getRootBytes(), page.getRootBytes());
        return new SequentialRun(
                TermRun.openRun(ByteBuffer.allocate(root.remaining()).put(root).flip()), input, null);
    }

    /** Reads the run of one piece that follows {@code lastPage}, and its checksum, into {@code target}. */
    static SequentialRun openShortRun(PageExtent lastPage, BlockWindow window, byte[] target) {
        ByteBuffer bytes = ByteBuffer.wrap(
                window.readBlock(lastPage.getRunOffset(), target, lastPage.getRunBytes() + Checksums.BYTES),
                0,
                lastPage.getRunBytes());
        TermRun run = TermRun.openWholeRun(bytes, lastPage.getRootBytes());
        return new SequentialRun(run, run::readRange, bytes);
    }
}
