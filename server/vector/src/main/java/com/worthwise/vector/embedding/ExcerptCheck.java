package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Excerpts;
import com.worthwise.vector.embedding.EmbedderCall.Purpose;
import com.worthwise.vector.embedding.EmbedderCall.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the server works after a chunk has failed and no other call has shown it, by sending an excerpt of that chunk.
 * Nothing waits for an excerpt to succeed except the verdict on the chunk. The lock of the {@link EmbeddingScheduler} guards it.
 */
final class ExcerptCheck {
    /** A task of the last failed call, until a call that began after that failure succeeds. */
    private @Nullable EmbeddingTask source;

    private long failureMillis;
    private boolean due;

    /** While a check is in flight, the time from which it counts as hanging. */
    private long overdueMillis = Long.MIN_VALUE;

    /** The excerpt changes after each failure, because it can be the part of the text that the server refuses. */
    private int failedCheckCount;

    /** Records a failed call with {@code task}. If {@code urgent} is set, a check precedes its next call. */
    void recordChunkFailure(EmbeddingTask task, boolean urgent, long nowMillis) {
        source = task;
        failureMillis = nowMillis;
        due |= urgent;
    }

    /** Prevents any further use of the text of {@code task}. */
    void removeTask(EmbeddingTask task) {
        if (task.equals(source)) {
            source = null;
            due = false;
        }
    }

    long getOverdueMillis() {
        return overdueMillis;
    }

    boolean isInFlight(long nowMillis) {
        return nowMillis < overdueMillis;
    }

    /** Returns the request of a check, or null if none is due. {@code idle} is true if no batch can be sent instead. */
    @Nullable
    Request takeRequest(boolean idle, long nowMillis, long timeoutMillis) {
        if (source == null || isInFlight(nowMillis) || !(due || (idle && !source.inFlight))) {
            return null;
        }
        due = false;
        overdueMillis = nowMillis + timeoutMillis;
        ByteString excerpt = Excerpts.selectExcerpt(source.getText(), failedCheckCount);
        return new Request(Purpose.SERVER_TEST, List.of(), excerpt);
    }

    void recordResult(EmbedderCall call, boolean succeeded) {
        if (call.purpose == Purpose.SERVER_TEST) {
            overdueMillis = Long.MIN_VALUE;
            failedCheckCount += succeeded ? 0 : 1;
        }
        if (succeeded && source != null) {
            due = false;
            source = call.startMillis >= failureMillis ? null : source;
        }
    }
}
