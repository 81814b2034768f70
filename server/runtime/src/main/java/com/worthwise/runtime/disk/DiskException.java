package com.worthwise.runtime.disk;

import org.jspecify.annotations.Nullable;

/** The failure of a file or database operation. */
public final class DiskException extends RuntimeException {
    /** The classes of failure that callers handle differently. */
    public enum Kind {
        /** A checksum does not match or a file is missing: rebuild the replica from the others. */
        CORRUPT,
        /** The database was closed concurrently. */
        CLOSED,
        /** The data has a format version that this release cannot read: never delete it. */
        UNSUPPORTED_FORMAT,
        /** Background work was refused by {@link DiskSpace}. The data is intact and usable: repeat the work later. */
        NO_SPACE,

        /** A read, write or fsync failed, or the disk is full. */
        IO_ERROR
    }

    private final Kind kind;

    public DiskException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    /** Converts the {@code IO_ERROR} of a read to {@code CORRUPT}, so that another copy replaces the data. */
    public static DiskException createReadError(DiskException cause) {
        return new DiskException(Kind.CORRUPT, String.valueOf(cause.getMessage()), cause);
    }

    /** Returns true if this is {@code CORRUPT} only because a read failed. The data can be intact, so it must not count as lost. */
    public boolean isReadError() {
        return kind == Kind.CORRUPT
                && getCause() instanceof DiskException cause
                && (cause.kind == Kind.IO_ERROR || cause.isReadError());
    }

    public boolean isSpaceRefusal() {
        return kind == Kind.NO_SPACE;
    }

    public Kind getKind() {
        return kind;
    }
}
