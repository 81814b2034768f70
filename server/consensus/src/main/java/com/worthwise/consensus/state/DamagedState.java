package com.worthwise.consensus.state;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A corrupt database that is kept, read-only, until its replacement is complete and durable. Its intact rows can be the
 * last copies, so it serves state copies and repairs, those of its own replacement too. Thread-safe. Methods block.
 */
public final class DamagedState {
    private static final Logger LOGGER = LoggerFactory.getLogger(DamagedState.class);

    private final StateMachineFactory<?> factory;
    private final String path;
    /** Null if not even a part of it can be opened. */
    private final @Nullable Database database;

    /** The read error that prevented opening the database, whose rows can therefore still be intact. */
    private volatile @Nullable DiskException readError;

    public final List<StateMachine.Split> splits;

    public DamagedState(Disk disk, long groupId, StateMachineFactory<?> factory) {
        this.factory = factory;
        path = ReplicaFiles.getDamagedPath(groupId);
        database = openDatabase(disk, path, ReplicaState.listTables(factory));
        splits = readSplits(factory, database);
    }

    /** Answers a request of a state copy, or throws UNAVAILABLE. */
    public ByteString readCopyBatch(ByteString request) {
        if (database == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the damaged database " + path + " cannot be opened");
        }
        try {
            return factory.readDamagedCopyBatch(database, request);
        } catch (DiskException e) {
            throw createUnavailableException(e);
        }
    }

    /** Answers a query of a {@code RepairSource}, or throws UNAVAILABLE. The result is empty if nothing is readable. */
    public Optional<ByteString> readRepairRows(ByteString query) {
        DiskException failure = readError;
        if (failure != null) {
            throw createUnavailableException(failure);
        }
        try {
            return database == null ? Optional.empty() : Optional.of(factory.readRepairRows(database, query));
        } catch (DiskException e) {
            throw createUnavailableException(e);
        }
    }

    public void close() {
        if (database != null) {
            database.close();
        }
    }

    private RpcException createUnavailableException(DiskException cause) {
        return new RpcException(
                RpcStatus.UNAVAILABLE, "cannot read the damaged database " + path + ": " + cause.getMessage());
    }

    /** A database whose splits are unreadable cannot answer a request of a state copy either. */
    private static List<StateMachine.Split> readSplits(StateMachineFactory<?> factory, @Nullable Database database) {
        try {
            return database == null ? List.of() : factory.readDamagedSplits(database);
        } catch (DiskException _) {
            return List.of();
        }
    }

    private @Nullable Database openDatabase(Disk disk, String path, List<Table> tables) {
        try {
            return disk.openDamagedDatabase(path, tables);
        } catch (DiskException e) {
            if (e.getKind() != DiskException.Kind.CORRUPT) {
                throw e;
            }
            LOGGER.error(
                    "cannot open the damaged database {}, which is kept until it is replaced: {}",
                    path,
                    e.getMessage());
            readError = e.isReadError() ? e : null;
            return null;
        }
    }
}
