package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.storage.file.IoStatistics;
import com.worthwise.storage.file.IoStatistics.Activity;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.RocksDB;
import org.rocksdb.TableFileCreationBriefInfo;
import org.rocksdb.TableFileCreationInfo;
import org.rocksdb.TableFileCreationReason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the flush hook of one database, and counts the bytes of its new files. RocksDB's threads call it. */
final class TableFileListener extends AbstractEventListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableFileListener.class);

    private final @Nullable Runnable flushHook;
    private final Map<String, IoStatistics.Source> sourcesByTable;
    private volatile @Nullable RocksDB database;

    TableFileListener(@Nullable Runnable flushHook, Map<String, IoStatistics.Source> sourcesByTable) {
        super(EnabledEventCallback.ON_TABLE_FILE_CREATION_STARTED, EnabledEventCallback.ON_TABLE_FILE_CREATED);
        this.flushHook = flushHook;
        this.sourcesByTable = sourcesByTable;
    }

    void setDatabase(RocksDB openedDatabase) {
        database = openedDatabase;
    }

    @Override
    public void onTableFileCreationStarted(TableFileCreationBriefInfo file) {
        if (flushHook != null && file.getReason() != TableFileCreationReason.COMPACTION) {
            try {
                flushHook.run();
            } catch (DiskException e) {
                LOGGER.warn("aborting a flush: path={} error={}", file.getFilePath(), e.getMessage());
                // A listener cannot return an error, but RocksDB discards the result of a cancelled flush.
                Objects.requireNonNull(database).cancelAllBackgroundWork(false);
            }
        }
    }

    @Override
    public void onTableFileCreated(TableFileCreationInfo file) {
        IoStatistics.Counters counters = Objects.requireNonNull(sourcesByTable.get(file.getColumnFamilyName()))
                .getCounters(
                        file.getReason() == TableFileCreationReason.COMPACTION ? Activity.COMPACTION : Activity.FLUSH);
        counters.writtenBytes().increment((double) file.getFileSize());
        counters.syncs().increment();
    }
}
