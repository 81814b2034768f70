package com.worthwise.kafka;

import com.worthwise.client.model.WriteOperation;
import com.worthwise.kafka.PageChange.PageId;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A change that is not finished, and so holds back the committed offset of its partition. */
final class PendingChange {
    /** An invalid record counts as a put. */
    enum Kind {
        PUT,
        PATCH,
        DELETE
    }

    /** A patch does not replace the text of an earlier put, nor does a refused put remove a deleted text, so all can be pending. */
    record Key(PageId page, Kind kind) {
        static Key fromChange(PageChange change) {
            return new Key(
                    change.page(),
                    change.hasOperation("patch") ? Kind.PATCH : change.hasOperation("delete") ? Kind.DELETE : Kind.PUT);
        }
    }

    final Key key;
    final TopicPartition partition;
    final long offset;
    final @Nullable Long version;
    final boolean movesPage;
    long sizeBytes;

    /** Null while it is evicted, in which case only the topic has it. */
    @Nullable
    PageChange change;

    /** Null once the cluster has acknowledged it. */
    @Nullable
    WriteOperation restriction;

    /** Why the record is invalid. It is reported once its page is restricted. */
    @Nullable
    String error;

    boolean reported;

    /** The log has another operation with this change's source version. */
    boolean conflicts;

    /** Null unless the change waits for a retry. */
    @Nullable
    RetryQueue queue;

    /** Null if there are none, or once a fence excludes them. */
    @Nullable
    Predecessors predecessors;

    PendingChange(PageChange change, WriteOperation restriction) {
        key = Key.fromChange(change);
        partition = change.getPartition();
        offset = change.getOffset();
        version = change.version();
        movesPage = change.origin().movesPage();
        sizeBytes = Row.estimateRecordBytes(change.origin().record());
        this.change = change;
        this.restriction = restriction;
    }

    /** No later change inherits the predecessors of an invalid one. A patch or a delete is its own fence, which no limit delays. */
    boolean needsFence() {
        return predecessors != null
                && (error != null || (queue != null && queue.key.put() && predecessors.morePublic()));
    }

    /** Returns the offset from which a task that takes over must read. */
    long getResumeOffset() {
        return predecessors != null && (predecessors.morePublic() || error != null)
                ? Math.min(offset, predecessors.offset())
                : offset;
    }

    /** Returns true if the page is restricted, and a task that takes over needs no other record than this change's. */
    boolean isResumableAlone() {
        return key.kind() == Kind.PUT && restriction == null && !movesPage && getResumeOffset() == offset;
    }

    PageChange getChange() {
        return Objects.requireNonNull(change, "the change is evicted");
    }
}
