package com.worthwise.runtime.format;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.WriteBatch;
import org.jspecify.annotations.Nullable;

/** Converts the rows of a database from one version of their format to the next, before anything else reads them. */
@FunctionalInterface
public interface RowMigration {
    /** The migration to a version whose readers also accept every row of the previous version. */
    RowMigration COMPATIBLE = (_, _, _) -> null;

    /** The database that is migrated, which is at {@code path} on {@code disk}. */
    record Target(Disk disk, String path, Database database) {}

    /**
     * Adds a bounded number of mutations to {@code batch}, and returns the position for the next call, or null after the
     * last batch. The first {@code position} is empty. The caller writes the batch and the position atomically, so after a
     * crash the migration resumes at the position that matches the rows. A file that the batch refers to must be durable
     * on return.
     */
    byte @Nullable [] migrateBatch(Target target, byte[] position, WriteBatch batch);
}
