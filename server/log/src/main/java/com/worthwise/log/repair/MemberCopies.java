package com.worthwise.log.repair;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.copy.StateCopy;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.LogCommandChange;
import com.worthwise.log.message.RepairQuery;
import com.worthwise.log.message.RepairRows;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the members of a partition can read of one document or workspace. Immutable. */
public final class MemberCopies {
    private final List<RepairRows> copies;
    private final long version;
    private final boolean complete;
    private final boolean memberBehind;

    MemberCopies(RepairSource.Answers answers, long version) {
        this.version = version;
        copies = answers.answers().stream()
                .map(answer -> LogTables.parseMessage(RepairRows.parser(), answer.rows()))
                .toList();
        complete = answers.complete() && copies.stream().noneMatch(RepairRows::getReadFailed);
        memberBehind = IntStream.range(0, copies.size())
                .anyMatch(index -> answers.answers().get(index).advancing() && !hasApplied(copies.get(index)));
    }

    /** Asks every member for the row of {@code key}, which had a change at {@code version}. */
    static CompletableFuture<MemberCopies> queryMembers(RepairSource source, ByteString key, long version) {
        return source.queryMembers(RepairQuery.newBuilder()
                        .setKey(key)
                        .setVersion(version)
                        .build()
                        .toByteString())
                .thenApply(answers -> new MemberCopies(answers, version));
    }

    /** Answers a member's query with what {@code database} can read. */
    public static ByteString readRepairRows(Database database, ByteString queryBytes) {
        RepairQuery query = LogTables.parseMessage(RepairQuery.parser(), queryBytes);
        ByteString key = query.getKey();
        RepairRows.Builder rows = RepairRows.newBuilder();
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            PartitionReader reader = new PartitionReader(snapshot);
            tryRead(rows, () -> {
                if (!StateCopy.isUnfinished(snapshot)) {
                    rows.setPosition(reader.readPosition());
                }
            });
            if (LogTables.isWorkspaceKey(key)) {
                tryRead(rows, () -> rows.setWorkspace(reader.readWorkspace(key)));
            } else {
                tryRead(
                        rows,
                        () -> rows.setDocument(
                                LogTables.decodeDocument(snapshot.getValue(LogTables.ROWS, key.toByteArray()))));
                tryRead(
                        rows,
                        () -> rows.setVersionIndexed(
                                snapshot.getValue(LogTables.CHANGES, LogTables.encodeLong(query.getVersion()))
                                        != null));
                tryRead(rows, () -> {
                    PartitionDescriptor partition = reader.readPartition();
                    rows.addAllTextReplicas(selectTextReplicas(partition.getShardsList(), key));
                    partition
                            .getTransitionsList()
                            .forEach(transition -> rows.addAllTargetTextReplicas(
                                    selectTextReplicas(transition.getTargetsList(), key)));
                });
                tryRead(rows, () -> readText(snapshot, key.toByteArray()).ifPresent(rows::setPageText));
                tryRead(
                        rows,
                        () -> readText(snapshot, TextDeltas.createRowKey(key.toByteArray()))
                                .ifPresent(rows::setLiterals));
            }
        }
        return rows.build().toByteString();
    }

    /** Answers a member's query with what the log adds to a database, whose shard table can be as old as its last flush. */
    public static ByteString describeLog(
            Collection<ByteString> unappliedCommands, long lastIndex, ByteString queryBytes) {
        ByteString key =
                LogTables.parseMessage(RepairQuery.parser(), queryBytes).getKey();
        RepairRows.Builder rows = RepairRows.newBuilder().setLastLogIndex(lastIndex);
        for (ByteString command : unappliedCommands) {
            rows.addAllTargetTextReplicas(selectTextReplicas(
                    LogTables.parseMessage(LogCommandChange.parser(), command)
                            .getChange()
                            .getPrepareTransition()
                            .getTargetsList(),
                    key));
        }
        return rows.build().toByteString();
    }

    private static List<Replica> selectTextReplicas(List<ShardDescriptor> shards, ByteString key) {
        return shards.stream()
                .filter(shard -> shard.getStore() == Role.TEXT && KeyRanges.containsKey(shard.getRange(), key))
                .flatMap(shard -> shard.getReplicasList().stream())
                .toList();
    }

    private static Optional<ByteString> readText(Database.Snapshot snapshot, byte[] key) {
        return Optional.ofNullable(snapshot.getValue(LogTables.TEXTS, key)).map(ByteString::copyFrom);
    }

    /** Runs {@code read}, ignores CORRUPT, and records a read error in {@code rows}. */
    private static void tryRead(RepairRows.Builder rows, Runnable read) {
        try {
            read.run();
        } catch (DiskException e) {
            if (e.isReadError()) {
                rows.setReadFailed(true);
            } else if (e.getKind() != DiskException.Kind.CORRUPT) {
                throw e;
            }
        }
    }

    /** Returns true if every member answered without a read error. */
    boolean isComplete() {
        return complete;
    }

    /** Returns true if every member answered and none is yet to apply the version, so that what they lack is lost. */
    boolean isExhaustive() {
        return complete && !memberBehind;
    }

    /** Returns the refusal of whatever needs the damaged row or text of {@code key}, while a copy may still exist. */
    RpcException createWaitingException(ByteString key) {
        return new RpcException(
                RpcStatus.UNAVAILABLE,
                "workspaceId=" + Keys.getWorkspaceId(key)
                        + (LogTables.isWorkspaceKey(key) ? "" : " documentId=" + Keys.getDocumentId(key))
                        + " is damaged, and no replica has supplied version=" + version
                        + " yet: " + describeWait());
    }

    private String describeWait() {
        if (copies.stream().anyMatch(RepairRows::getReadFailed)) {
            return "the disk of a log node returns read errors for it";
        }
        String silentAddresses = copies.stream()
                .map(RepairRows::getSilentStoreAddress)
                .filter(address -> !address.isEmpty())
                .collect(Collectors.joining(" and "));
        return silentAddresses.isEmpty()
                ? "start its log and text nodes, or replace or delete it"
                : "start the text node at " + silentAddresses + ", with an empty data directory if its disk is lost";
    }

    /** Returns the text store replicas of the document, as the most recent member knows them. */
    List<Replica> listTextReplicas() {
        return copies.stream()
                .filter(copy -> copy.getTextReplicasCount() > 0)
                .max(Comparator.comparingLong(copy -> copy.getPosition().getAppliedIndex()))
                .map(RepairRows::getTextReplicasList)
                .orElse(List.of());
    }

    /** Returns {@link #listTextReplicas} and the replicas that can have succeeded them in a split or move. */
    List<Replica> listTextReplicasWithTargets() {
        return Stream.concat(
                        listTextReplicas().stream(),
                        copies.stream().flatMap(copy -> copy.getTargetTextReplicasList().stream()))
                .distinct()
                .toList();
    }

    long getLastLogIndex() {
        return copies.stream().mapToLong(RepairRows::getLastLogIndex).reduce(0, Math::max);
    }

    boolean hasCompleteDocument() {
        return findDocument()
                .filter(row -> completeText(row, StoredText.NONE).isCompleteAfter(row, 0))
                .isPresent();
    }

    /** Returns the document's row at the queried version. */
    Optional<DocumentRow> findDocument() {
        return copies.stream()
                .map(RepairRows::getDocument)
                .filter(row -> row.getVersion() == version && !row.getLost())
                .findFirst();
    }

    /** Returns {@code text} with the missing parts of the text of {@code row}, of the queried version, that a member has. */
    StoredText completeText(DocumentRow row, StoredText text) {
        ByteString page = text.page();
        ByteString literals = text.literals();
        for (RepairRows copy : copies) {
            DocumentRow other = !copy.hasDocument() && copy.getVersionIndexed() ? row : copy.getDocument();
            // Erasure can have cleared the parts of a base that a later text no longer uses.
            if (page == null
                    && row.hasHeader()
                    && copy.hasPageText()
                    && Changes.getBaseVersion(other) == Changes.getBaseVersion(row)
                    && other.getTextVersion() <= row.getTextVersion()) {
                page = copy.getPageText();
            }
            if (literals == null
                    && row.hasDelta()
                    && copy.hasLiterals()
                    && other.getTextVersion() == row.getTextVersion()) {
                literals = copy.getLiterals();
            }
        }
        return new StoredText(page, literals);
    }

    /** Returns the oldest state in which the queried version of the document has been replaced, purged or split off. */
    Optional<RepairRows> findSupersedingState() {
        return findOldestState(copy -> copy.hasDocument() && copy.getDocument().getVersion() != version);
    }

    /** Returns a row of the workspace that includes the queried version and no version above {@code maxVersion}. */
    Optional<WorkspaceRow> findWorkspace(long maxVersion) {
        return copies.stream()
                .map(RepairRows::getWorkspace)
                .filter(row -> row.getLatestVersion() >= version && row.getLatestVersion() <= maxVersion)
                .findFirst();
    }

    /** Returns the oldest state that includes the queried version and in which the workspace's row is readable. */
    Optional<RepairRows> findWorkspaceState() {
        return findOldestState(RepairRows::hasWorkspace);
    }

    private Optional<RepairRows> findOldestState(Predicate<RepairRows> condition) {
        return copies.stream()
                .filter(this::hasApplied)
                .filter(condition)
                .min(Comparator.comparingLong(copy -> copy.getPosition().getAppliedIndex()));
    }

    private boolean hasApplied(RepairRows copy) {
        return copy.getPosition().getAppliedVersion() >= version;
    }
}
