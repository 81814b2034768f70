package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request to the embedder. The lock of the {@link EmbeddingScheduler} guards {@link #progressMillis}. */
final class EmbedderCall {
    /** Why a call is made, which decides what its failure says about the server. */
    enum Purpose {
        /** The chunks, and their documents, have not failed before. */
        NEW_CHUNKS,
        /** One of the chunks, or its document, has failed before. */
        SUSPECT_CHUNKS,
        /** The call only tests the server, and its vector is discarded. */
        SERVER_TEST,
        /** The call belongs to the {@link RetrySlot}. */
        RETRY
    }

    /** What a call sends: the next inputs of {@code tasks}, or only {@code testInput} if that is not null. */
    record Request(
            Purpose purpose,
            List<EmbeddingTask> tasks,
            @Nullable ByteString testInput) {}

    final Purpose purpose;

    /** Empty if the call has a {@link #testInput}. */
    final List<EmbeddingTask> tasks;

    final @Nullable ByteString testInput;
    final long startMillis;

    /** The calls that were in flight at the start, this one included. */
    final int concurrentCount;

    /** True if the call uses one of the reserved {@link CallSlots}. */
    final boolean reserved;

    /** True if the last call that had finished before the start had succeeded. */
    final boolean afterSuccess;

    /** The last time at which the call may still have been waiting in the server's queue. */
    long progressMillis;

    /** The total size of the inputs. It is set before the request is sent. */
    int sizeBytes;

    EmbedderCall(Request request, long startMillis, int concurrentCount, boolean reserved, boolean afterSuccess) {
        purpose = request.purpose;
        tasks = request.tasks;
        testInput = request.testInput;
        this.startMillis = startMillis;
        this.concurrentCount = concurrentCount;
        this.reserved = reserved;
        this.afterSuccess = afterSuccess;
        progressMillis = startMillis;
    }

    boolean isSuspect() {
        return purpose != Purpose.NEW_CHUNKS;
    }

    /** Returns true if no earlier failure of an input would explain a failure of this call. */
    boolean isExpectedToSucceed() {
        return purpose == Purpose.NEW_CHUNKS || purpose == Purpose.SERVER_TEST;
    }

    boolean hasOneWorkspace() {
        return tasks.stream().map(EmbeddingTask::getWorkspaceKey).distinct().count() == 1;
    }
}
