package com.worthwise.log.repair;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RepairSource;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RepairQuery;
import com.worthwise.log.message.RepairRows;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.GetStoredDocumentRequest;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.StringList;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds the copies of the text stores to the members' answers, for a document that no member can read. Thread-safe. */
public final class TextStoreCopies implements RepairSource {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final RepairSource members;
    private final Transport transport;
    private final Predicate<String> isDeclaredLost;

    /** @param isDeclaredLost accepts the address of a node whose copy must not be waited for */
    public TextStoreCopies(RepairSource members, Transport transport, Predicate<String> isDeclaredLost) {
        this.isDeclaredLost = isDeclaredLost;
        this.members = members;
        this.transport = transport;
    }

    @Override
    public CompletableFuture<Answers> queryMembers(ByteString queryBytes) {
        RepairQuery query = LogTables.parseMessage(RepairQuery.parser(), queryBytes);
        return members.queryMembers(queryBytes).thenCompose(answers -> {
            MemberCopies copies = new MemberCopies(answers, query.getVersion());
            boolean rowMissing = copies.findDocument().isEmpty();
            // Only a member has the row's source versions, so a store does not replace one that may still supply it.
            return LogTables.isWorkspaceKey(query.getKey())
                            || (rowMissing
                                    && (!copies.isComplete()
                                            || copies.findSupersedingState().isPresent()))
                            || copies.hasCompleteDocument()
                    ? CompletableFuture.completedFuture(answers)
                    : addStoreAnswers(
                            answers,
                            rowMissing ? copies.listTextReplicasWithTargets() : copies.listTextReplicas(),
                            query,
                            rowMissing);
        });
    }

    private CompletableFuture<Answers> addStoreAnswers(
            Answers memberAnswers, List<Replica> listedReplicas, RepairQuery query, boolean rowMissing) {
        // The replacement of such a replica can itself be waiting for this document.
        List<Replica> replicas = listedReplicas.stream()
                .filter(replica -> !isDeclaredLost.test(replica.getAddress()))
                .toList();
        List<CompletableFuture<Optional<Change>>> calls = replicas.stream()
                .map(replica -> transport
                        .call(
                                replica.getAddress(),
                                StoreMethods.GET_STORED_DOCUMENT,
                                GetStoredDocumentRequest.newBuilder()
                                        .setReplicaId(replica.getReplicaId())
                                        .setDocumentKey(query.getKey())
                                        .setVersion(query.getVersion())
                                        .build(),
                                CALL_TIMEOUT)
                        .handle((document, _) -> Optional.ofNullable(document)))
                .toList();
        return Futures.collectResults(calls)
                .thenApply(documents -> new Answers(
                        Stream.concat(
                                        memberAnswers.answers().stream(),
                                        IntStream.range(0, replicas.size())
                                                .mapToObj(index -> documents
                                                        .get(index)
                                                        .map(document -> createAnswer(
                                                                rowMissing
                                                                        ? rewindPatches(document, query.getVersion())
                                                                        : document))
                                                        .orElseGet(() -> createSilentAnswer(replicas.get(index)))))
                                .toList(),
                        memberAnswers.complete()
                                && (documents.stream().allMatch(Optional::isPresent)
                                        || (rowMissing && containsTombstone(documents)))));
    }

    /** No store keeps the row of a deleted document, so the silent ones cannot have it either. */
    private static boolean containsTombstone(List<Optional<Change>> documents) {
        return documents.stream()
                .flatMap(Optional::stream)
                .anyMatch(document -> document.getKind() == Change.Kind.DOCUMENT_TOMBSTONE);
    }

    /**
     * Returns {@code document} at {@code version} if its text is no newer, so that it has been live with that text ever since. Its
     * title, readers and attributes can be newer, and the replay of the later entries ends at the same values.
     */
    private static Change rewindPatches(Change document, long version) {
        return document.hasHeader() && document.getTextVersion() <= version && version < document.getVersion()
                ? document.toBuilder().setVersion(version).build()
                : document;
    }

    private static Answer createSilentAnswer(Replica replica) {
        return new Answer(
                RepairRows.newBuilder()
                        .setSilentStoreAddress(replica.getAddress())
                        .build()
                        .toByteString(),
                false);
    }

    /** A store keeps no source versions and no log time, so the row has none. */
    private static Answer createAnswer(Change document) {
        RepairRows.Builder rows = RepairRows.newBuilder();
        DocumentRow.Builder row = rows.getDocumentBuilder()
                .setVersion(document.getVersion())
                .setTextVersion(document.getTextVersion())
                .setHeader(document.getHeader())
                .setReaders(StringList.newBuilder().addAllValues(document.getReadersList()))
                .setSourcesLost(true)
                .setLost(!document.hasHeader());
        if (document.hasPageText()) {
            rows.setPageText(document.getPageText());
        }
        if (document.hasDelta()) {
            row.setDelta(document.getDelta().toBuilder().clearLiterals());
            rows.setLiterals(document.getDelta().getLiterals());
        }
        return new Answer(rows.build().toByteString(), false);
    }
}
