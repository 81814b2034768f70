package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.rows.LogTables;
import java.util.ArrayList;
import java.util.List;

/**
 * The version ranges that a {@link StateCopy} needs next, so that they can be fetched concurrently. They may be read in any
 * order and from any replica, because a row only ever moves to a later range. Confined to the replica's event loop.
 */
public final class CopyPlan {
    private final List<Long> rangeEnds = new ArrayList<>();
    private long sourceIndex;
    private long sourceVersion;

    /** Call it with each response, in the order in which they are written. */
    public void recordResponse(ByteString response) {
        if (rangeEnds.isEmpty()) {
            CopyBatch parsed = LogTables.parseMessage(CopyBatch.parser(), response);
            rangeEnds.addAll(parsed.getNextRangeEndsList());
            sourceIndex = parsed.getSourcePosition().getAppliedIndex();
            sourceVersion = parsed.getSourcePosition().getAppliedVersion();
            rangeEnds.removeIf(end -> end > sourceVersion);
        }
    }

    /** Divides {@code cursorRequest}, which is for everything after the stored cursor, at the known ends of ranges. */
    public List<ByteString> createRequests(ByteString cursorRequest) {
        CopyCursor.Builder cursor = LogTables.parseMessage(CopyCursor.parser(), cursorRequest).toBuilder();
        rangeEnds.removeIf(end -> end <= cursor.getAfterVersion());
        List<ByteString> requests = new ArrayList<>();
        for (long end : rangeEnds) {
            // The position of the stored cursor rises with each batch, and a changed request loses its prefetch.
            requests.add(cursor.setThroughVersion(end)
                    .setMinSourceIndex(sourceIndex)
                    .setMinSourceVersion(sourceVersion)
                    .build()
                    .toByteString());
            cursor.setAfterVersion(end);
        }
        return requests.isEmpty() ? List.of(cursorRequest) : requests;
    }
}
