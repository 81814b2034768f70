package com.worthwise.control.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.StateMachine;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.StateCopy;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;

/** Connects {@link ControllerState} to its Raft replica. The state is small, so a state copy is a single batch. */
public final class ControllerStateMachine implements StateMachine {
    /** More partition and shard IDs than a recovery can lose. Nodes may still have records under the lost ones. */
    private static final int SKIPPED_ID_COUNT = 1_000_000;

    private final RaftGroup group;
    private final Database database;
    private final RandomGenerator random;
    private final LeadershipListener listener;
    private volatile ControllerState state;

    /** Called on the group's event loop. */
    public interface LeadershipListener {
        void onLeadershipAcquired(RaftGroup group, ControllerState state);

        void onLeadershipLost();
    }

    public ControllerStateMachine(
            RaftGroup group, Database database, RandomGenerator random, LeadershipListener listener) {
        this.group = group;
        this.database = database;
        this.random = random;
        this.listener = listener;
        state = new ControllerState(database);
    }

    public RaftGroup getGroup() {
        return group;
    }

    public ControllerEraser getEraser() {
        return new ControllerEraser(group, database);
    }

    public ControllerState getState() {
        return state;
    }

    @Override
    public long getAppliedIndex() {
        return state.getAppliedIndex();
    }

    @Override
    public Object applyCommand(long index, ByteString command) {
        return state.applyCommand(index, parseCommand(command));
    }

    public static ControllerCommand parseCommand(ByteString command) {
        try {
            // Parsing a copy keeps the records from retaining the buffer of the log entry.
            return ControllerCommand.parseFrom(command.toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a controller log entry is not a ControllerCommand", e);
        }
    }

    @Override
    public ByteString createCopyRequest() {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(getAppliedIndex()).array());
    }

    @Override
    public ByteString readCopyBatch(ByteString request) {
        return readCopyBatch(ControllerState.readRows(database), request);
    }

    public static ByteString readCopyBatch(StateCopy rows, ByteString request) {
        long appliedIndex = rows.getRowsList().stream()
                .mapToLong(row -> row.getCounters().getAppliedIndex())
                .max()
                .orElse(0);
        long minIndex = request.asReadOnlyByteBuffer().getLong();
        if (appliedIndex < minIndex) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE, "appliedIndex=" + appliedIndex + " is below the requester's " + minIndex);
        }
        return rows.toByteString();
    }

    @Override
    public boolean applyCopyBatch(ByteString batch) {
        try {
            ControllerState.replaceRows(database, StateCopy.parseFrom(batch.toByteArray()));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a batch of the controller state is not a StateCopy", e);
        }
        state = new ControllerState(database);
        return true;
    }

    @Override
    public ByteString createRecoveryCommand() {
        return createRecoveryBuilder().build().toByteString();
    }

    /** Two replicas of one state can each continue alone. A random skip keeps their timelines from allocating the same IDs. */
    @Override
    public ByteString createForcedRecoveryCommand(
            List<ByteString> stateDescriptions, List<ByteString> recoveredDescriptions) {
        return createRecoveryBuilder()
                .setAllocatedIdCount(random.nextInt(SKIPPED_ID_COUNT, Integer.MAX_VALUE))
                .build()
                .toByteString();
    }

    private ControllerCommand.Builder createRecoveryBuilder() {
        return ControllerCommand.newBuilder().setRaiseEpochs(true).setAllocatedIdCount(SKIPPED_ID_COUNT);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        listener.onLeadershipAcquired(group, state);
    }

    @Override
    public void onLeadershipLost() {
        listener.onLeadershipLost();
    }
}
