package com.worthwise.extent;

import com.worthwise.runtime.disk.WriteBatch;
import java.util.List;

/** Divides the write batches of a {@link LayeredDatabase} between its buffer and its rows. */
public interface BatchRouter {
    /** Applies {@code batch} to {@code buffer}, the layer above {@code segments}, and returns the mutations of the rows. */
    WriteBatch routeBatch(WriteBatch batch, EntryBuffer buffer, List<Segment> segments);
}
