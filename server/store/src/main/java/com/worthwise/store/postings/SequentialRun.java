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
            ByteBuffer bytes = ByteBuffer.wrap(
                    window.readBlock(page.getRunOffset(), new byte[page.getRunBytes() + Checksums.BYTES]),
                    0,
                    page.getRunBytes());
            TermRun run = TermRun.openWholeRun(bytes, page.getRootBytes());
            return new SequentialRun(run, run::readRange, bytes);
        }
        RunInput input = (offset, sizeBytes) -> {
            ByteBuffer bytes = ByteBuffer.wrap(window.readBytes(page.getRunOffset() + offset, new byte[sizeBytes]));
            if (!TermRun.isIntact(bytes)) {
                throw page.file()
                        .createCorruption("the checksum of a term run does not match", page.getRunOffset() + offset);
            }
            return bytes;
        };
        return new SequentialRun(
                TermRun.openRun(input.readRange(page.getRunBytes() - page.getRootBytes(), page.getRootBytes())),
                input,
                null);
    }
}
