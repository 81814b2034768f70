package com.worthwise.control.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.message.PlannedPartition;
import com.worthwise.control.message.StateCopy;
import com.worthwise.control.message.StateRow;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.routing.PartitionIndex;
import com.worthwise.routing.tenant.LimitTable;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of the controller group, in memory and as one database row for each record. The group's event loop
 * changes it, and any thread can read it.
 */
public final class ControllerState {
    public static final Table ROWS = new Table("controller", Table.Layout.SMALL_VALUES);
    /**
     * A second copy of the rows, in files of its own. They fill only a few table blocks, so damage to different rows would
     * otherwise make the same rows unreadable on every replica.
     */
    public static final Table SPARE_ROWS = new Table("spare_rows", Table.Layout.QUEUE);

    /** Applies to requested and to automatic operations separately, so that neither kind displaces the other. */
    public static final int MAX_FINISHED_OPERATIONS = 500;

    private static final byte[] UNBOUNDED_KEY = new byte[0];

    private final Database database;
    private final Map<String, NodeRecord> nodes = new ConcurrentSkipListMap<>();
    private final Map<Long, PartitionRecord> partitionsById = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, PartitionRecord> partitionsByVersion = new ConcurrentSkipListMap<>();
    private final PartitionIndex<PartitionRecord> partitionIndex = new PartitionIndex<>(
            record -> record.getLocation().getRange(),
            record -> record.getLocation().getEpoch());
    private final Map<Long, PlannedPartition> plannedPartitions = new ConcurrentSkipListMap<>();
    private final Map<String, OperationRecord> operations = new ConcurrentSkipListMap<>();
    private final Map<String, ApiKey> apiKeys = new ConcurrentSkipListMap<>();
    private final Map<String, Long> apiKeyVersionsById = new ConcurrentSkipListMap<>();
    private final Map<String, ModelRecord> models = new ConcurrentSkipListMap<>();
    private final EpochTable epochs = new EpochTable();
    private final LimitTable limits = new LimitTable();
    private volatile StateRow.Counters counters = StateRow.Counters.getDefaultInstance();

    public ControllerState(Database database) {
        this.database = database;
        StateCopy.Builder storedRows = readRows(database).toBuilder();
        storedRows.getRowsBuilderList().forEach(ControllerState::removeDocumentIds);
        StateCopy rows = storedRows.build();
        rows.getRowsList().forEach(this::indexRow);
        // Format version 1 has no spare rows.
        if (!rows.equals(readRows(database, SPARE_ROWS))) {
            replaceRows(database, rows);
        }
    }

    /** Returns one consistent view of all rows. */
    public static StateCopy readRows(Database database) {
        return readRows(database, ROWS);
    }

    /** Like {@link #readRows}, but falls back to the spare rows. */
    public static StateCopy readDamagedRows(Database database) {
        try {
            return readRows(database);
        } catch (DiskException e) {
            StateCopy spareRows = readRows(database, SPARE_ROWS);
            if (spareRows.getRowsCount() == 0) {
                throw e;
            }
            return spareRows;
        }
    }

    private static void writeRows(Database database, WriteBatch batch) {
        for (WriteBatch.Mutation mutation : List.copyOf(batch.getMutations())) {
            switch (mutation) {
                case WriteBatch.Put put -> batch.put(SPARE_ROWS, put.key(), put.value());
                case WriteBatch.Delete delete -> batch.delete(SPARE_ROWS, delete.key());
                case WriteBatch.DeleteRange range -> batch.deleteRange(SPARE_ROWS, range.startKey(), range.endKey());
            }
        }
        database.write(batch);
    }

    private static StateCopy readRows(Database database, Table table) {
        StateCopy.Builder copy = StateCopy.newBuilder();
        try (DatabaseReader.Cursor cursor = database.openCursor(table, UNBOUNDED_KEY, UNBOUNDED_KEY)) {
            while (cursor.advance()) {
                copy.addRows(StateRow.parseFrom(cursor.getValue()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a row of the controller state is not a StateRow", e);
        }
        return copy.build();
    }

    /** Atomically replaces all rows of {@code database} with {@code copy}. */
    public static void replaceRows(Database database, StateCopy copy) {
        WriteBatch batch = new WriteBatch();
        readRows(database).getRowsList().forEach(row -> batch.delete(ROWS, createRowKey(row)));
        copy.getRowsList().forEach(row -> batch.put(ROWS, createRowKey(row), row.toByteArray()));
        writeRows(database, batch);
    }

    public long getAppliedIndex() {
        return counters.getAppliedIndex();
    }

    /** Returns the log index of the last change of a partition record, node record or API key. Read it before those. */
    public long getDirectoryVersion() {
        return counters.getDirectoryVersion();
    }

    public long getFoundingTimelineId() {
        return counters.getFoundingTimelineId();
    }

    public long getLastRecoveryMillis() {
        return counters.getLastRecoveryMillis();
    }

    public LimitTable getLimits() {
        return limits;
    }

    public EpochTable getEpochs() {
        return epochs;
    }

    public Collection<NodeRecord> getNodes() {
        return nodes.values();
    }

    public @Nullable NodeRecord findNode(String address) {
        return nodes.get(address);
    }

    public Collection<PartitionRecord> getPartitions() {
        return partitionsById.values();
    }

    public List<GroupMembership> listPartitionMemberships() {
        return getPartitions().stream()
                .filter(record -> !partitionIndex.isSuperseded(record))
                .map(ControllerState::toMembership)
                .toList();
    }

    public static GroupMembership toMembership(PartitionRecord partition) {
        return GroupMembership.newBuilder()
                .setGroupId(partition.getLocation().getPartitionId())
                .setTerm(partition.getMembershipTerm())
                .setIndex(partition.getMembershipIndex())
                .addAllMembers(partition.getMembersList())
                .build();
    }

    public Collection<PartitionRecord> getPartitionsChangedAfter(long version) {
        return partitionsByVersion.tailMap(version, false).values();
    }

    public @Nullable PartitionRecord findPartition(long partitionId) {
        return partitionsById.get(partitionId);
    }

    public @Nullable PartitionRecord findPartition(ByteString key) {
        return partitionIndex.findPartition(key);
    }

    /** Returns the partitions of the initial placement that are not in the directory, abandoned ones included. */
    public Map<Long, PlannedPartition> getPlannedPartitions() {
        return Collections.unmodifiableMap(plannedPartitions);
    }

    public Optional<PlannedPartition> findPlannedReplacement(long lostPartitionId) {
        return plannedPartitions.values().stream()
                .filter(planned -> planned.getLostPartitionId() == lostPartitionId && !planned.getAbandoned())
                .findFirst();
    }

    public Collection<OperationRecord> getOperations() {
        return operations.values();
    }

    public @Nullable OperationRecord findOperation(String operationId) {
        return operations.get(operationId);
    }

    public Optional<ApiKey> findApiKey(String keyId) {
        return Optional.ofNullable(apiKeys.get(keyId));
    }

    /** Returns the directory version of the key's last change, or 0 if that was before this state was loaded. */
    public long getApiKeyVersion(String keyId) {
        return apiKeyVersionsById.getOrDefault(keyId, 0L);
    }

    public Collection<ApiKey> getApiKeys() {
        return apiKeys.values();
    }

    /** Returns the embedder of the last reembedding that succeeded. */
    public String getEmbedder() {
        return counters.getEmbedder();
    }

    /** Returns the log index at which the last reembedding succeeded, or 0. */
    public long getReembeddingIndex() {
        return counters.getReembeddingIndex();
    }

    public List<ModelRecord> listModels(String embedder) {
        return models.values().stream()
                .filter(model -> model.getEmbedder().equals(embedder))
                .toList();
    }

    /** Returns the record of the named embedder of {@code model}, or for {@code default} the one with its model and dimensions. */
    public @Nullable ModelRecord findModel(ModelRecord model) {
        return models.get(getModelKey(model));
    }

    private static String getModelKey(ModelRecord model) {
        return model.getEmbedder().isEmpty()
                ? model.getDimensions() + "/" + model.getModel()
                : "embedder/" + model.getEmbedder();
    }

    /** Applies {@code command} in one write batch, and returns the first ID that it allocated. */
    public long applyCommand(long index, ControllerCommand command) {
        WriteBatch batch = new WriteBatch();
        StateRow.Counters.Builder next = counters.toBuilder().setAppliedIndex(index);
        for (String address : command.getForgottenAddressesList()) {
            NodeRecord node = nodes.remove(address);
            if (node != null) {
                deleteRow(batch, StateRow.newBuilder().setNode(node));
            }
        }
        command.getNodesList()
                .forEach(node -> putRow(batch, StateRow.newBuilder().setNode(node)));
        if (command.getNodesCount() + command.getForgottenAddressesCount() > 0) {
            next.setDirectoryVersion(index);
        }
        if (command.hasPartition() && publishPartition(batch, index, command.getPartition())) {
            next.setDirectoryVersion(index);
        }
        if (command.getPlannedPartitionsCount() > 0) {
            planPartitions(batch, command);
        }
        applyOperation(batch, index, command);
        OperationRecord updated = command.getUpdatedOperation();
        if (updated.hasReembedding() && updated.getStatus().getState() == OperationStatus.State.SUCCEEDED) {
            next.setEmbedder(updated.getReembedding().getRequest().getEmbedder())
                    .setReembeddingIndex(index);
        }
        epochs.applyCommand(command, row -> putRow(batch, row));
        if (command.hasModel() && findModel(command.getModel()) == null) {
            putRow(batch, StateRow.newBuilder().setModel(command.getModel()));
        }
        if (command.hasWorkspaceLimits()) {
            applyLimits(batch, command.getWorkspaceLimits());
        }
        if (command.hasApiKey()) {
            ApiKey known = apiKeys.get(command.getApiKey().getKeyId());
            apiKeyVersionsById.put(command.getApiKey().getKeyId(), index);
            boolean revoked = command.getApiKey().getRevoked() || (known != null && known.getRevoked());
            putRow(
                    batch,
                    StateRow.newBuilder()
                            .setApiKey(command.getApiKey().toBuilder().setRevoked(revoked)));
            next.setDirectoryVersion(index);
        }
        next.setLastRecoveryMillis(Math.max(counters.getLastRecoveryMillis(), command.getRecoveryMillis()));
        if (counters.getFoundingTimelineId() == 0) {
            next.setFoundingTimelineId(command.getFoundingTimelineId());
        }
        long lastId = Math.max(counters.getLastAllocatedId(), command.getHighestKnownId());
        putRow(
                batch,
                StateRow.newBuilder().setCounters(next.setLastAllocatedId(lastId + command.getAllocatedIdCount())));
        writeRows(database, batch);
        return lastId + 1;
    }

    private void applyLimits(WriteBatch batch, WorkspaceLimits changed) {
        StateRow.Builder row = StateRow.newBuilder().setWorkspaceLimits(changed);
        if (LimitTable.isEmpty(changed)) {
            limits.putLimits(changed);
            deleteRow(batch, row);
        } else {
            putRow(batch, row);
        }
    }

    private boolean publishPartition(WriteBatch batch, long index, PartitionRecord partition) {
        PlannedPartition planned = plannedPartitions.get(partition.getLocation().getPartitionId());
        if (planned != null && planned.getAbandoned()) {
            return false;
        }
        putRow(batch, StateRow.newBuilder().setPartition(partition.toBuilder().setVersion(index)));
        if (planned != null) {
            plannedPartitions.remove(planned.getPartitionId());
            deleteRow(batch, StateRow.newBuilder().setPlannedPartition(planned));
        }
        return true;
    }

    private void planPartitions(WriteBatch batch, ControllerCommand command) {
        long lostPartitionId = command.getPlannedPartitions(0).getLostPartitionId();
        PlannedPartition replaced = plannedPartitions.get(command.getReplacedPartitionId());
        if (replaced != null && !replaced.getAbandoned()) {
            putRow(
                    batch,
                    StateRow.newBuilder()
                            .setPlannedPartition(replaced.toBuilder().setAbandoned(true)));
        } else if (lostPartitionId == 0
                ? !plannedPartitions.isEmpty() || !partitionsById.isEmpty()
                : findPlannedReplacement(lostPartitionId).isPresent()) {
            return;
        }
        command.getPlannedPartitionsList()
                .forEach(planned -> putRow(batch, StateRow.newBuilder().setPlannedPartition(planned)));
    }

    private void applyOperation(WriteBatch batch, long index, ControllerCommand command) {
        OperationRecord started = command.getStartedOperation();
        if (command.hasStartedOperation()
                && !operations.containsKey(started.getStatus().getOperationId())) {
            putRow(
                    batch,
                    StateRow.newBuilder()
                            .setOperation(
                                    started.toBuilder().setStartIndex(index).setUpdateIndex(index)));
        }
        OperationRecord updated = command.getUpdatedOperation();
        OperationRecord known = operations.get(updated.getStatus().getOperationId());
        if (known == null || !isRunning(known)) {
            return;
        }
        putRow(
                batch,
                StateRow.newBuilder()
                        .setOperation(updated.toBuilder()
                                .setStartIndex(known.getStartIndex())
                                .setUpdateIndex(index)));
        if (!isRunning(updated)) {
            // ErasureRequests derives from the last two compactions what a returning node has missed.
            List<OperationRecord> lastCompactions = operations.values().stream()
                    .filter(operation -> operation.hasCompaction() && !isRunning(operation))
                    .sorted(Comparator.comparingLong(OperationRecord::getStartIndex)
                            .reversed())
                    .limit(2)
                    .toList();
            operations.values().stream()
                    .filter(operation -> !isRunning(operation) && operation.getAutomatic() == updated.getAutomatic())
                    .sorted(Comparator.comparingLong(OperationRecord::getUpdateIndex)
                            .reversed())
                    .skip(MAX_FINISHED_OPERATIONS)
                    .filter(operation -> !lastCompactions.contains(operation))
                    .toList()
                    .forEach(expired -> {
                        operations.remove(expired.getStatus().getOperationId());
                        deleteRow(batch, StateRow.newBuilder().setOperation(expired));
                    });
        }
    }

    public static boolean isRunning(OperationRecord operation) {
        return operation.getStatus().getState() == OperationStatus.State.RUNNING;
    }

    /** The rows and log entries of earlier releases can have document IDs. */
    private static void removeDocumentIds(StateRow.Builder row) {
        if (row.hasOperation()) {
            row.setOperation(VerificationRecords.removeDocumentIds(row.getOperation()));
        }
    }

    private void putRow(WriteBatch batch, StateRow.Builder builder) {
        removeDocumentIds(builder);
        StateRow row = builder.build();
        batch.put(ROWS, createRowKey(row), row.toByteArray());
        indexRow(row);
    }

    private static void deleteRow(WriteBatch batch, StateRow.Builder builder) {
        batch.delete(ROWS, createRowKey(builder.build()));
    }

    private void indexRow(StateRow row) {
        switch (row.getRowCase()) {
            case COUNTERS -> counters = row.getCounters();
            case NODE -> nodes.put(row.getNode().getNode().getAddress(), row.getNode());
            case PARTITION -> {
                PartitionRecord partition = row.getPartition();
                PartitionRecord previous =
                        partitionsById.put(partition.getLocation().getPartitionId(), partition);
                partitionIndex.putPartition(partition);
                partitionsByVersion.put(partition.getVersion(), partition);
                if (previous != null) {
                    partitionsByVersion.remove(previous.getVersion());
                }
            }
            case PLANNED_PARTITION ->
                plannedPartitions.put(row.getPlannedPartition().getPartitionId(), row.getPlannedPartition());
            case OPERATION -> operations.put(row.getOperation().getStatus().getOperationId(), row.getOperation());
            case MODEL -> models.put(getModelKey(row.getModel()), row.getModel());
            case API_KEY -> apiKeys.put(row.getApiKey().getKeyId(), row.getApiKey());
            case WORKSPACE_LIMITS -> limits.putLimits(row.getWorkspaceLimits());
            case EPOCH, BASE_EPOCH -> epochs.indexRow(row);
            case ROW_NOT_SET -> throw new IllegalStateException("a row of the controller state has no content");
        }
    }

    private static byte[] createRowKey(StateRow row) {
        String id = switch (row.getRowCase()) {
            case COUNTERS, BASE_EPOCH, ROW_NOT_SET -> "";
            case EPOCH -> row.getEpoch().getAddress();
            case NODE -> row.getNode().getNode().getAddress();
            case PARTITION -> Long.toString(row.getPartition().getLocation().getPartitionId());
            case PLANNED_PARTITION -> Long.toString(row.getPlannedPartition().getPartitionId());
            case OPERATION -> row.getOperation().getStatus().getOperationId();
            case MODEL -> getModelKey(row.getModel());
            case API_KEY -> row.getApiKey().getKeyId();
            case WORKSPACE_LIMITS -> row.getWorkspaceLimits().getWorkspaceId();
        };
        return (row.getRowCase().getNumber() + "/" + id).getBytes(StandardCharsets.UTF_8);
    }
}
