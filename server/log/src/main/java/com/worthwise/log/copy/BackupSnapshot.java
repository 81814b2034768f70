package com.worthwise.log.copy;

import com.worthwise.log.erasure.BaseTextEraser;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.DamagedTextException;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.rows.VersionWriters;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The batches of a state copy, whose end is a state that the partition had. They are from one snapshot, unless an erasure has
 * released that. A row that has changed until the next snapshot has moved to the end of the change index, and is read again.
 * Thread-safe.
 */
public final class BackupSnapshot implements BackupReplica.BlockReader {
    private final Database database;
    private final long startVersion;

    /** Null once it is released. */
    private Database.@Nullable Snapshot openSnapshot;

    /** The end of the latest snapshot. */
    private volatile ObjectChain chain;

    private long afterVersion;

    private BackupSnapshot(Database database, Database.Snapshot snapshot, long startVersion) {
        this.database = database;
        this.startVersion = startVersion;
        openSnapshot = snapshot;
        afterVersion = startVersion;
        chain = describeSnapshot(snapshot);
    }

    /**
     * Implements {@link BackupReplica#openExport}. A split's child continues the versions of its parent, and so its chain. A
     * forced recovery can have discarded rows that the chain has, and so can a restore of all disks from copies.
     */
    public static Optional<BackupSnapshot> openSnapshot(Database database, @Nullable ObjectChain previous) {
        Database.Snapshot snapshot = database.createSnapshot();
        boolean usable = false;
        try {
            BackupSnapshot opened =
                    new BackupSnapshot(database, snapshot, previous == null ? 0 : previous.getVersion());
            usable = previous == null || (canContinue(previous, opened.chain) && hasHistoryOf(snapshot, previous));
            return usable ? Optional.of(opened) : Optional.empty();
        } finally {
            if (!usable) {
                snapshot.close();
            }
        }
    }

    private static boolean canContinue(ObjectChain previous, ObjectChain next) {
        return previous.getVersion() <= next.getVersion()
                && KeyRanges.containsRange(previous.getRange(), next.getRange())
                && previous.getRecoveryCount() == next.getRecoveryCount()
                && previous.getLostVersionsList().equals(next.getLostVersionsList());
    }

    private static ObjectChain describeSnapshot(Database.Snapshot snapshot) {
        PartitionReader reader = new PartitionReader(snapshot);
        PartitionDescriptor partition = reader.readPartition();
        AppliedState applied = new AppliedState(reader.readPosition(), partition, StateCopy.isUnfinished(snapshot), 0);
        applied.requireReadable();
        return ObjectChain.newBuilder()
                .setRange(partition.getRange())
                .setVersion(applied.getAppliedVersion())
                .setVersionWriterId(VersionWriters.findWriterId(applied.position(), applied.getAppliedVersion()))
                .addAllLostVersions(partition.getLostVersionsList())
                .addAllFences(applied.position().getRestore().getFencesList())
                .setRecoveryCount(PartitionEpochs.getRecoveryCount(partition.getEpoch()))
                .build();
    }

    /** Returns false if the versions of {@code chain} may have been assigned again. */
    private static boolean hasHistoryOf(DatabaseReader snapshot, ObjectChain chain) {
        return chain.getVersionWriterId()
                == VersionWriters.findWriterId(new PartitionReader(snapshot).readPosition(), chain.getVersion());
    }

    /** Throws {@link DamagedTextException} for an unreadable text, unless no member has it. */
    @Override
    public synchronized @Nullable DataBlock readBlock() {
        if (afterVersion == chain.getVersion()) {
            return null;
        }
        Database.Snapshot snapshot = openSnapshot != null ? openSnapshot : renewSnapshot();
        CopyBatch batch = CopyReader.readSnapshotBatch(
                snapshot,
                CopyCursor.newBuilder()
                        .setAfterVersion(afterVersion)
                        .setCompleteVersion(startVersion)
                        .setThroughVersion(chain.getVersion())
                        .build());
        CopyBatch.Builder rows = batch.toBuilder().clearPartition().clearSourcePosition();
        for (int index = 0; index < batch.getDocumentsCount(); index++) {
            CopyBatch.Document document = batch.getDocuments(index);
            if (document.getIncomplete()
                    && !new PartitionReader(snapshot)
                            .isTextLost(document.getRow().getTextVersion())) {
                throw new DamagedTextException(document.getKey());
            }
            if (document.getRow().hasDelta() && document.hasPageText()) {
                // Until the next erasure, the base page still has the text that the delta has replaced.
                rows.setDocuments(
                        index,
                        CopyReader.createDocument(
                                document.getKey(),
                                document.getRow(),
                                BaseTextEraser.eraseUnusedText(document.getRow(), StoredText.fromCopy(document)),
                                document.getIncomplete()));
            }
        }
        DataBlock block = DataBlock.newBuilder()
                .setAfterVersion(afterVersion)
                .setThroughVersion(batch.getThroughVersion())
                .setRows(rows.build().toByteString())
                .build();
        afterVersion = batch.getThroughVersion();
        return block;
    }

    @Override
    public ObjectChain describeChain() {
        return chain;
    }

    /** Blocks until a running {@link #readBlock} has ended. The next one takes a new snapshot. */
    public synchronized void releaseSnapshot() {
        if (openSnapshot != null) {
            openSnapshot.close();
            openSnapshot = null;
        }
    }

    @Override
    public void close() {
        releaseSnapshot();
    }

    private Database.Snapshot renewSnapshot() {
        Database.Snapshot snapshot = database.createSnapshot();
        try {
            ObjectChain next = describeSnapshot(snapshot);
            if (!canContinue(chain, next)) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "the partition was recovered during the export");
            }
            chain = next;
            openSnapshot = snapshot;
            return snapshot;
        } finally {
            if (openSnapshot == null) {
                snapshot.close();
            }
        }
    }
}
