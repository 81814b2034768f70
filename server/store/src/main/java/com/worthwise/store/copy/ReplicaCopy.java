package com.worthwise.store.copy;

import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaLoop;
import com.worthwise.store.feed.PartitionTracker;
import com.worthwise.store.shared.StoreContext;
import com.worthwise.transfer.FileImport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty replica, on its loop: with the files of a replica that has the same range, and otherwise, or if that
 * fails, with a {@link RowCopier}.
 */
public final class ReplicaCopy {
    private final StoreContext context;
    private final ReplicaLoop loop;
    private final PartitionTracker tracker;
    private final ReplicaDatabase database;
    private @Nullable FileImport fileImport;
    private @Nullable RowCopier rowCopier;

    public ReplicaCopy(StoreContext context, ReplicaLoop loop, PartitionTracker tracker, ReplicaDatabase database) {
        this.context = context;
        this.loop = loop;
        this.tracker = tracker;
        this.database = database;
    }

    /**
     * Call it once the start version is known. One of the callbacks runs in a later task. {@code onFilesCopied} must close
     * its argument.
     */
    public void start(Runnable onRowsCopied, Consumer<FileImport> onFilesCopied) {
        SequencedMap<String, DatabaseSelector> sources = listFileSources();
        if (sources.isEmpty()
                || tracker.getStartVersion() == 0
                || database.getCheckpoint().hasCopyNextKey()) {
            copyRows(onRowsCopied);
            return;
        }
        FileImport started = context.resources().fileTransfers().startImport(sources, this::verifyDatabase);
        fileImport = started;
        started.getResult()
                .thenAccept(copied -> loop.execute(() -> {
                    fileImport = null;
                    if (copied && !tracker.isRetired()) {
                        onFilesCopied.accept(started);
                    } else {
                        started.close();
                        copyRows(onRowsCopied);
                    }
                }));
    }

    public boolean isCopyingFiles() {
        return fileImport != null;
    }

    public float getProgress() {
        return fileImport != null ? fileImport.getProgress() : rowCopier == null ? 0 : rowCopier.getProgress();
    }

    public void close() {
        if (fileImport != null) {
            fileImport.close();
        }
        if (rowCopier != null) {
            rowCopier.close();
        }
    }

    private void copyRows(Runnable onCopied) {
        rowCopier = new RowCopier(context, loop, tracker, database, onCopied);
        loop.execute(rowCopier::requestRows);
    }

    private SequencedMap<String, DatabaseSelector> listFileSources() {
        ReplicaManifest manifest = tracker.getManifest();
        SequencedMap<String, DatabaseSelector> selectorsByAddress = new LinkedHashMap<>();
        if (!manifest.hasSourceShard() || manifest.getSourceShard().getRange().equals(tracker.getRange())) {
            List<Replica> sources = RowCopier.listSources(manifest);
            // Traffic between failure domains is usually paid for.
            sources.sort(Comparator.comparing(source -> !context.router().isNearby(source.getAddress())));
            for (Replica source : sources) {
                DatabaseSelector.Builder selector = DatabaseSelector.newBuilder();
                selector.getStoreReplicaBuilder()
                        .setReplicaId(source.getReplicaId())
                        .setRange(tracker.getRange())
                        .setPartitionEpoch(tracker.getPartitionEpoch());
                selectorsByAddress.put(source.getAddress(), selector.build());
            }
        }
        return selectorsByAddress;
    }

    /** Without this, damage that the source has not noticed would reach both replicas of the shard. */
    private void verifyDatabase(String path) {
        ReplicaDatabase copied = new ReplicaDatabase(
                context.environment().getDisk(),
                path,
                context.factory(),
                tracker.getManifest().getShard().getEmbedder());
        try (Database files = copied.getDatabase()) {
            files.verifyChecksums();
            if (!copied.getCheckpoint().getCopyFinished()) {
                throw new DiskException(DiskException.Kind.CORRUPT, "the database at " + path + " is incomplete", null);
            }
        }
    }
}
