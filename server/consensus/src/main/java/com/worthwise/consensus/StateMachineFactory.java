package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Creates the state machines of one kind of group. */
public interface StateMachineFactory<S extends StateMachine> {
    /** Returns the format of the rows, with its migrations. */
    RowFormat getRowFormat();

    /** Returns the tables of each replica's database. */
    List<Table> getTables();

    /**
     * Loads a state machine, on the event loop of {@code group}. {@code database} can be empty, consistent, or hold an
     * unfinished copy.
     */
    S createStateMachine(RaftGroup group, Database database);

    /**
     * Like {@link StateMachine#readCopyBatch}, for a database that no longer changes and of which any read can fail as
     * CORRUPT. Runs on a background thread.
     */
    ByteString readDamagedCopyBatch(Database database, ByteString request);

    /** Returns the partition that a result of {@link StateMachine#describeState} describes. */
    default PartitionLocation parseDescription(ByteString description) {
        return PartitionLocation.getDefaultInstance();
    }

    /** Like {@link StateMachine#listSplits}, for a database as in {@link #readDamagedCopyBatch}. */
    default List<StateMachine.Split> readDamagedSplits(Database database) {
        return List.of();
    }

    /**
     * Answers a query of a {@link RepairSource} with the readable rows of a database in any state. Runs on a background
     * thread. Only a state machine that sends such queries needs it.
     */
    default ByteString readRepairRows(Database database, ByteString query) {
        throw new RpcException(RpcStatus.REJECTED, "this kind of group does not repair single rows");
    }

    /**
     * Returns a further answer to {@code query}, about a member's log, which ends at {@code lastIndex}. Runs on a background thread.
     */
    default Optional<ByteString> describeLog(
            Collection<ByteString> unappliedCommands, long lastIndex, ByteString query) {
        return Optional.empty();
    }
}
