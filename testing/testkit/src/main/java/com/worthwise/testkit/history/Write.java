package com.worthwise.testkit.history;

import org.jspecify.annotations.Nullable;

/** One write request and what clients have learned of its outcome. */
public final class Write {
    static final long NEVER = Long.MAX_VALUE;

    final int id;
    final Kind kind;
    final WorkspaceHistory workspace;
    final @Nullable DocumentHistory document;
    final Access access;
    /** The version of If-Match, or 0. */
    final long ifVersion;

    final PageContent content;

    /** The highest version that any client had seen in the workspace when the request began. */
    long precedingVersion;

    long startTick;
    /** 0 until a client has seen it. */
    long version;

    long observedTick = NEVER;
    long ackedTick = NEVER;
    boolean refused;

    public enum Kind {
        PUT,
        PATCH,
        DELETE,
        WORKSPACE_DELETION;

        boolean isDeletion() {
            return this == DELETE || this == WORKSPACE_DELETION;
        }
    }

    Write(
            int id,
            Kind kind,
            WorkspaceHistory workspace,
            @Nullable DocumentHistory document,
            Access access,
            long ifVersion,
            PageContent content) {
        this.id = id;
        this.kind = kind;
        this.workspace = workspace;
        this.document = document;
        this.access = access;
        this.ifVersion = ifVersion;
        this.content = content;
    }

    /** Returns the version, or 0 if no client has seen one. */
    public long getVersion() {
        return version;
    }

    /** Returns true if a write without a known version can be ordered after {@code earlierVersion}. */
    boolean canFollow(long earlierVersion) {
        return ifVersion == 0 || ifVersion >= earlierVersion;
    }

    @Override
    public String toString() {
        return kind + " " + id + " of " + (document == null ? workspace : document) + " at version " + version;
    }
}
