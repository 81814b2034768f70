package com.worthwise.routing.erasure;

import com.worthwise.protocol.message.KeyRange;
import java.util.concurrent.CompletableFuture;

/** Files that a node erases together, such as those of one replica. Thread-safe. A pass erases equal targets once. */
public interface ErasureTarget {
    /** Returns a name for messages, such as "log partition 3". */
    String getName();

    /** Returns false only if the files hold no content of a key in {@code range}. */
    boolean mayHoldKeys(KeyRange range);

    /**
     * Removes from the files what was deleted or replaced by any write that was acknowledged before this call. If that
     * is not possible now, the result fails within a bounded time, and the caller tries again.
     */
    CompletableFuture<?> eraseRemovedContent();

    /** Returns about how many bytes an erasure rewrites, or 0 if those are few. */
    default long getSizeBytes() {
        return 0;
    }

    /** Returns true if the replica was empty or incomplete when it was opened, so that other nodes supply its content. */
    default boolean wasOpenedIncomplete() {
        return false;
    }

    /**
     * Returns a wall clock time such that the files hold nothing that was removed before it, or 0 if none is known. A copy inherits
     * the time of its source.
     */
    default long getErasedBeforeMillis() {
        return 0;
    }

    /** Stores {@code wallClockMillis} as the result of {@link #getErasedBeforeMillis} if that is 0, so that copies inherit a deadline. */
    default void assumeErasedBefore(long wallClockMillis) {}

    /** Returns true while the replica is a copy that has not served yet. */
    default boolean isBeingCopied() {
        return false;
    }

    /** Deletes or closes the files of an unfinished copy, if there is one, because their deadline is near. The copy starts again. */
    default void cancelCopy() {}

    /** Returns true for files that the other targets write to, so that they must be erased after those. */
    default boolean isShared() {
        return false;
    }
}
