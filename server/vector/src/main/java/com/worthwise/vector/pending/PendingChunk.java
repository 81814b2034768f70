package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import org.jspecify.annotations.Nullable;

/**
 * One chunk without a vector. A chunk that leaves its document and returns is a new instance, so a result for the old
 * one is discarded. Mutable state belongs to the replica's loop.
 */
public final class PendingChunk {
    /** Null until an embedder call with this chunk fails. The lock of the embedding scheduler guards it. */
    public @Nullable FailureHistory failureHistory;

    private final PendingDocument document;

    private final ChunkHash hash;
    private volatile PendingAge age;

    boolean pending = true;

    /** The log time at which an overdue predecessor was cancelled, which has used up its precedence. */
    long requeueTimeMillis = Long.MIN_VALUE;

    /** Set before the listener receives the chunk. */
    boolean overdue;

    private @Nullable ChunkText text;
    private @Nullable ByteString storedCode;
    private long peerCheckGeneration;

    PendingChunk(PendingDocument document, ChunkHash hash, PendingAge age) {
        this.document = document;

        this.hash = hash;
        this.age = age;
    }

    public PendingDocument getDocument() {
        return document;
    }

    public ByteString getWorkspaceKey() {
        return document.getWorkspaceKey();
    }

    public ChunkHash getHash() {
        return hash;
    }

    public PendingAge getAge() {
        return age;
    }

    /**
     * Adopts the age that a peer has for this chunk, and returns true, if that is a closer bound. A version above the
     * document's would belong to a later return of the chunk.
     */
    public boolean raiseAge(PendingAge peerAge) {
        boolean closer = pending
                && !peerAge.equals(age)
                && peerAge.mergeAge(age).equals(age)
                && peerAge.version() <= document.getVersion();
        if (closer) {
            age = peerAge;
        }
        return closer;
    }

    /** Returns false once the chunk has a vector, has left its document, or was evicted from memory. */
    public boolean isPending() {
        return pending;
    }

    /** Returns the log time from which this chunk, or those that it has replaced, have waited for their turn. */
    long getQueueTimeMillis() {
        return Math.max(requeueTimeMillis, age.logTimeMillis());
    }

    /** Returns true if the chunk replaces one whose turn has passed, and so goes to the head of its workspace's queues. */
    public boolean isOverdue() {
        return overdue;
    }

    /** Returns true if the chunk has a row in the {@link RetryQueue}. It then limits no freshness. Thread-safe. */
    public boolean isRetry() {
        return age.equals(PendingAge.NONE);
    }

    public @Nullable ChunkText getText() {
        return text;
    }

    void setText(ChunkText text) {
        this.text = text;
    }

    /** Returns the exact code that was stored for this chunk, or null if there is none. */
    public @Nullable ByteString getStoredCode() {
        return storedCode;
    }

    public void setStoredCode(ByteString code) {
        storedCode = code;
    }

    /** Returns the last argument of {@link #recordPeerCheck}, or 0. */
    public long getPeerCheckGeneration() {
        return peerCheckGeneration;
    }

    /** Records that no peer had or was embedding the vector while the replica's role had {@code generation}. */
    public void recordPeerCheck(long generation) {
        peerCheckGeneration = generation;
    }
}
