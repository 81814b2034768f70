package com.worthwise.testkit.history;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One document and its writes. */
public final class DocumentHistory extends WriteSequence {
    final WorkspaceHistory workspace;
    /** The content of the last put that was sent, from which the next edit starts. */
    PageContent draft = PageContent.EMPTY;

    private final int index;

    DocumentHistory(WorkspaceHistory workspace, int index) {
        this.workspace = workspace;
        this.index = index;
    }

    public String getId() {
        return "page-" + index;
    }

    public int[] getParagraphIds() {
        return draft.getParagraphIds();
    }

    /** Returns the version of the latest write that a client has seen, or 0. */
    public long getLatestVersion() {
        Write latest = findLatest(_ -> true);
        return latest == null ? 0 : latest.version;
    }

    long getPageSeed() {
        return (long) workspace.getId().hashCode() << 32 | index;
    }

    /** Like {@link #findLatest}, but a deletion of the workspace counts as a write of the document. */
    @Nullable
    Write findLatestChange(Predicate<Write> condition) {
        Write own = findLatest(condition);
        Write deletion = workspace.deletions.findLatestAbove(own == null ? 0 : own.version, condition);
        return deletion == null ? own : deletion;
    }

    boolean mayHaveChangeAbove(long version, Predicate<Write> condition) {
        return mayHaveWriteAbove(version, condition) || workspace.deletions.mayHaveWriteAbove(version, condition);
    }

    /** Returns the put or patch that is certainly the document's latest change, or null. */
    @Nullable
    Write findSettledWrite() {
        Write latest = findLatest(_ -> true);
        return latest == null || latest.kind.isDeletion() || mayHaveChangeAbove(latest.version, _ -> true)
                ? null
                : latest;
    }

    /** Returns the put whose text {@code settledWrite} has, or null if an unresolved put may precede a patch. */
    @Nullable
    Write findTextWrite(Write settledWrite) {
        Write put = findLatest(write -> write.kind == Write.Kind.PUT && write.version <= settledWrite.version);
        return put == null || mayHaveWriteAbove(put.version, write -> write.kind == Write.Kind.PUT) ? null : put;
    }

    @Override
    public String toString() {
        return workspace + "/" + getId();
    }
}
