package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.vector.pending.ChunkText;
import com.worthwise.vector.pending.PendingChunk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One chunk in the hands of the {@link EmbeddingScheduler}, whose lock guards the mutable fields. */
final class EmbeddingTask {
    /** The replica that submitted a task. It is called on any thread, and must not block. */
    interface Client {
        /** Returns finished tasks: each has a {@link #code}, or was withdrawn during a call that failed. */
        void returnTasks(List<EmbeddingTask> tasks);

        /** Reports that the embedder keeps failing for {@code task} alone. The scheduler goes on retrying it. */
        void reportQuarantine(EmbeddingTask task);
    }

    final Client client;
    final PendingChunk chunk;
    final ChunkText source;

    /** The decompressed {@link #source}, which is set before the task is queued. */
    ByteString text = ByteString.EMPTY;

    boolean inFlight;
    boolean withdrawn;

    /** 0, or after a failure that an input may have caused: the most tasks, all of one workspace, in its next batch. */
    int isolationSize;

    /** The failures of calls with only this task. */
    int failureCount;

    /** Those of {@link #failureCount} before which another call had succeeded. */
    int confirmedFailureCount;

    long successCountAtFailure;

    @Nullable
    ByteString code;

    EmbeddingTask(Client client, PendingChunk chunk, ChunkText source) {
        this.client = client;
        this.chunk = chunk;
        this.source = source;
    }

    ByteString getWorkspaceKey() {
        return chunk.getWorkspaceKey();
    }
}
