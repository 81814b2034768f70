package com.worthwise.runtime.format;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The row format of one kind of database.
 *
 * @param migrationsBySourceVersion one migration for each readable version below the newest one
 */
public record RowFormat(StoredFormat format, Map<Integer, RowMigration> migrationsBySourceVersion) {
    /** Holds the version of the rows, and the position of an unfinished migration from that version. */
    public static final Table FORMAT_TABLE = new Table("default", Table.Layout.SMALL_VALUES);

    private static final Logger LOGGER = LoggerFactory.getLogger(RowFormat.class);
    private static final byte[] VERSION_KEY = "format_version".getBytes(StandardCharsets.UTF_8);
    private static final byte[] POSITION_KEY = "migration_position".getBytes(StandardCharsets.UTF_8);

    public RowFormat {
        for (int version = format.getOldestReadableVersion(); version < format.getNewestVersion(); version++) {
            if (!migrationsBySourceVersion.containsKey(version)) {
                throw new IllegalArgumentException(
                        "the format " + format.getName() + " has no migration from version " + version);
            }
        }
    }

    /** Opens or creates the database at {@code path}, and blocks while it migrates the rows to the active cluster version. */
    public Database openDatabase(Disk disk, String path, List<Table> tables) {
        return upgradeDatabase(disk, path, disk.openDatabase(path, addFormatTable(tables)));
    }

    /** The same with the {@code flushHook} of {@link Disk#openDatabase(String, List, Runnable)}. */
    public Database openDatabase(Disk disk, String path, List<Table> tables, Runnable flushHook) {
        return upgradeDatabase(disk, path, disk.openDatabase(path, addFormatTable(tables), flushHook));
    }

    private static List<Table> addFormatTable(List<Table> tables) {
        return Stream.concat(Stream.of(FORMAT_TABLE), tables.stream()).toList();
    }

    private Database upgradeDatabase(Disk disk, String path, Database database) {
        try {
            upgradeRows(new RowMigration.Target(disk, path, database));
            return database;
        } catch (RuntimeException e) {
            database.close();
            throw e;
        }
    }

    private void upgradeRows(RowMigration.Target target) {
        int targetVersion =
                format.getVersionAt(target.disk().getClusterVersion().getState().active());
        byte[] stamp = target.database().getValue(FORMAT_TABLE, VERSION_KEY);
        if (stamp == null) {
            // The atomic flush makes the stamp durable together with the first rows.
            WriteBatch batch = new WriteBatch();
            putVersion(batch, targetVersion);
            target.database().write(batch);
            return;
        }
        if (stamp.length != Integer.BYTES) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT,
                    "database " + target.path() + " has a format version of " + stamp.length + " bytes: expected 4",
                    null);
        }
        int storedVersion = ByteBuffer.wrap(stamp).getInt();
        format.checkReadable(storedVersion, "database " + target.path());
        for (int version = storedVersion; version < targetVersion; version++) {
            runMigration(target, version);
        }
    }

    private void runMigration(RowMigration.Target target, int sourceVersion) {
        RowMigration migration = Objects.requireNonNull(migrationsBySourceVersion.get(sourceVersion));
        byte[] storedPosition = target.database().getValue(FORMAT_TABLE, POSITION_KEY);
        LOGGER.info(
                "migrating a database: path={} format={} source_version={} resumed={}",
                target.path(),
                format.getName(),
                sourceVersion,
                storedPosition != null);
        byte[] position = Objects.requireNonNullElse(storedPosition, new byte[0]);
        while (position != null) {
            if (!migration.equals(RowMigration.COMPATIBLE)) {
                target.disk().getSpace().requireSpaceForCopy(0, "migrate database " + target.path());
            }
            WriteBatch batch = new WriteBatch();
            position = migration.migrateBatch(target, position, batch);
            if (position == null) {
                batch.delete(FORMAT_TABLE, POSITION_KEY);
                putVersion(batch, sourceVersion + 1);
            } else {
                batch.put(FORMAT_TABLE, POSITION_KEY, position);
            }
            target.database().write(batch);
        }
        target.database().flush();
    }

    private static void putVersion(WriteBatch batch, int version) {
        batch.put(
                FORMAT_TABLE,
                VERSION_KEY,
                ByteBuffer.allocate(Integer.BYTES).putInt(version).array());
    }
}
