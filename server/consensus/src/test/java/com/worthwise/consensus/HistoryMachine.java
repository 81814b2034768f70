package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.CatchUpProgress;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A state machine that stores the first line of every command in order, and returns its position. {@code split N} also
 * creates group N, and {@code throw} throws.
 */
public final class HistoryMachine implements StateMachine {
    /** Checks each applied command against the other replicas. */
    interface ApplyListener {
        void recordApplied(long groupId, long position, String name);
    }

    static final Table TABLE = new Table("history", Table.Layout.SMALL_VALUES);
    static final String FAILURE_MESSAGE = "the command asked for an exception";

    private static final int BATCH_ROW_COUNT = 16;
    private static final byte[] PROGRESS_KEY = {(byte) 0xff};

    final RaftGroup group;
    public final List<Split> reportedSplits = new ArrayList<>();
    private final Database database;
    private final ApplyListener listener;
    private long appliedIndex;
    private long commandCount;
    private CatchUpProgress copyProgress = new CatchUpProgress();
    private double copyBacklogShare;
    private long copySourceCount;
    private boolean leading;

    HistoryMachine(RaftGroup group, Database database, ApplyListener listener) {
        this.group = group;
        this.database = database;
        this.listener = listener;
        ByteBuffer progress = readProgress(database);
        appliedIndex = progress.getLong();
        commandCount = progress.getLong();
    }

    long getCommandCount() {
        return commandCount;
    }

    List<String> listCommands() {
        List<String> names = new ArrayList<>();
        for (long position = 0; position < commandCount; position++) {
            names.add(new String(database.getValue(TABLE, encodeLong(position)), StandardCharsets.UTF_8));
        }
        return names;
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public Object applyCommand(long index, ByteString command) {
        String name = command.substring(0, Math.min(64, command.size()))
                .toStringUtf8()
                .split("\n", 2)[0];
        if (name.equals("throw")) {
            throw new UnsupportedOperationException(FAILURE_MESSAGE);
        }
        long storedCount = readProgress(database).getLong(Long.BYTES);
        listener.recordApplied(group.getGroupId(), storedCount, name);
        if (name.startsWith("split ")) {
            createChild(Long.parseLong(name.substring("split ".length())));
        }
        WriteBatch batch = new WriteBatch();
        batch.put(TABLE, encodeLong(commandCount), name.getBytes(StandardCharsets.UTF_8));
        commandCount++;
        appliedIndex = index;
        writeProgress(database, batch, appliedIndex);
        return commandCount - 1;
    }

    @Override
    public ByteString createCopyRequest() {
        return ByteString.copyFrom(encodeLong(commandCount));
    }

    @Override
    public List<ByteString> createCopyRequests() {
        return LongStream.iterate(
                        commandCount,
                        position -> position == commandCount || position < copySourceCount,
                        position -> position + BATCH_ROW_COUNT)
                .limit(20)
                .mapToObj(position -> ByteString.copyFrom(encodeLong(position)))
                .toList();
    }

    @Override
    public ByteString readCopyBatch(ByteString request) {
        return readCopyBatch(database, request);
    }

    static ByteString readCopyBatch(Database database, ByteString request) {
        long firstPosition = request.asReadOnlyByteBuffer().getLong();
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            ByteBuffer progress = readProgress(snapshot);
            long sourceIndex = progress.getLong();
            long sourceCount = progress.getLong();
            if (sourceCount < firstPosition) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "the source is behind position " + firstPosition);
            }
            long endPosition = Math.min(sourceCount, firstPosition + BATCH_ROW_COUNT);
            StringBuilder copied = new StringBuilder().append(endPosition == sourceCount ? sourceIndex : -1);
            copied.append('\n').append(sourceCount);
            for (long position = firstPosition; position < endPosition; position++) {
                copied.append('\n')
                        .append(new String(snapshot.getValue(TABLE, encodeLong(position)), StandardCharsets.UTF_8));
            }
            return ByteString.copyFromUtf8(copied.toString());
        }
    }

    @Override
    public boolean applyCopyBatch(ByteString copied) {
        List<String> lines = copied.toStringUtf8().lines().toList();
        WriteBatch batch = new WriteBatch();
        copySourceCount = Long.parseLong(lines.get(1));
        copyBacklogShare = copyProgress.recordBatch(commandCount, commandCount + lines.size() - 2, copySourceCount);
        for (String name : lines.subList(2, lines.size())) {
            batch.put(TABLE, encodeLong(commandCount++), name.getBytes(StandardCharsets.UTF_8));
        }
        long sourceIndex = Long.parseLong(lines.getFirst());
        appliedIndex = Math.max(appliedIndex, sourceIndex);
        writeProgress(database, batch, appliedIndex);
        if (sourceIndex >= 0) {
            copyProgress = new CatchUpProgress();
        }
        return sourceIndex >= 0;
    }

    @Override
    public double getCopyBacklogShare() {
        return copyBacklogShare;
    }

    @Override
    public void onLeadershipAcquired(long term) {
        changeLeading(true);
    }

    @Override
    public void onLeadershipLost() {
        changeLeading(false);
    }

    private void changeLeading(boolean newLeading) {
        if (leading == newLeading) {
            throw new IllegalStateException("the leadership callbacks do not alternate");
        }
        leading = newLeading;
    }

    @Override
    public List<Split> listSplits() {
        return reportedSplits;
    }

    private void createChild(long childGroupId) {
        List<Replica> members = group.getAppliedMembership().voters().stream()
                .map(voter -> voter.toBuilder()
                        .setReplicaId(voter.getReplicaId() + 1000 * childGroupId)
                        .build())
                .toList();
        group.createChildReplica(childGroupId, members, child -> writeProgress(child, new WriteBatch(), 1));
    }

    private void writeProgress(Database target, WriteBatch batch, long index) {
        batch.put(
                TABLE,
                PROGRESS_KEY,
                ByteBuffer.allocate(16).putLong(index).putLong(commandCount).array());
        target.write(batch);
    }

    private static ByteBuffer readProgress(DatabaseReader reader) {
        byte[] value = reader.getValue(TABLE, PROGRESS_KEY);
        return ByteBuffer.wrap(value == null ? new byte[16] : value);
    }

    private static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }
}
