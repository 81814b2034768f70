package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.write.LeaderWriter;
import com.worthwise.log.write.LogClock;
import com.worthwise.log.write.WriteContext;
import com.worthwise.log.write.WriteMemory;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the leader's writer over a stub of its Raft group, which refuses, expires, discards and commits the proposals. A reference
 * replica applies the operations of the committed requests one at a time, and must give the same answers and documents.
 */
final class WritePipelineTest {
    private static final ByteString KEY = Operations.createKey(0, "page");
    private static final WriteOperation ENTRY_FILLER =
            Operations.createPatch(Operations.createKey(2, "absent"), "t".repeat(1 << 20));

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("a:1", Settings.DEFAULTS);
    private final EventLoop loop = node.createEventLoop("group");
    private final List<TestReplica> replicas = List.of(createReplica(), createReplica());
    private final TestReplica reference = createReplica();
    private final Deque<Proposal> appendedEntries = new ArrayDeque<>();

    /** The requests that have completed since the stub last completed a proposal. */
    private final List<Request> completedRequests = new ArrayList<>();

    private final Set<Outcome> checkedOutcomes = EnumSet.noneOf(Outcome.class);
    private TestReplica leader = replicas.getFirst();
    private LeaderWriter writer = createWriter();
    private boolean refusesNextProposal;
    private int mismatchedEntryCount;

    private record Request(List<WriteOperation> operations, CompletableFuture<WriteResponse> response) {}

    /** The entry does not name its {@code requests}. They are those that complete together with {@code outcome}. */
    private record Proposal(LogCommand command, CompletableFuture<Object> outcome, List<Request> requests) {}

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void concurrentWritesHaveTheResultsOfASequentialEvaluation(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // Only its answer shows that a delta got BASE_REPLACED, so a run with deltas expires no proposal.
        boolean usesDeltas = seed % 2 == 0;
        RandomOperations operations = new RandomOperations(random, usesDeltas);
        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (int step = 0; step < 500; step++) {
            for (int requestCount = random.nextInt(4); requestCount > 0; requestCount--) {
                List<WriteOperation> request = new ArrayList<>(operations.createRequest(leader));
                if (random.nextInt(5) == 0) {
                    request.add(ENTRY_FILLER);
                }
                responses.add(submitWrite(request));
            }
            if (step > 350 && leader.child == null && random.nextInt(10) == 0) {
                proposeSplit();
            }
            refusesNextProposal = random.nextInt(6) == 0;
            runWriter();
            switch (random.nextInt(30)) {
                case 0 -> electOtherLeader();
                case 1, 2, 3 -> loop.execute(writer::runPeriodicTasks);
                case 4, 5 -> replicas.get(random.nextInt(2)).finishPurging();
                case 6, 7 -> {
                    if (!usesDeltas) {
                        failProposals(RpcStatus.OUTCOME_UNKNOWN);
                    }
                }
                default -> {}
            }
            while (!appendedEntries.isEmpty() && random.nextInt(5) > 1) {
                commitEntry();
            }
        }
        refusesNextProposal = false;
        commitAllEntries();
        simulation.runFor(Duration.ofSeconds(1));
        loop.execute(writer::runPeriodicTasks);
        commitAllEntries();

        assertThat(responses).allMatch(CompletableFuture::isDone);
        assertThat(mismatchedEntryCount).isZero();
        assertThat(checkedOutcomes)
                .contains(Outcome.APPLIED, Outcome.VERSION_MISMATCH, Outcome.WORKSPACE_DELETED, Outcome.MOVED);
        assertEqualDocuments(leader, reference);
        assertEqualDocuments(leader.child, reference.child);
        replicas.forEach(TestReplica::finishPurging);
        assertThat(replicas.getFirst().dumpRows()).isEqualTo(replicas.getLast().dumpRows());
    }

    @Test
    void deposedLeaderGivesNoAnswerFromItsRows() {
        CompletableFuture<WriteResponse> response = submitWrite(List.of(Operations.createPatch(KEY, "absent")));
        runWriter();
        assertThat(response).isNotDone();

        electOtherLeader();

        assertFailure(response, RpcStatus.NOT_LEADER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mismatchedEntryDoesNothingAndIsNotAcknowledged(boolean changesRange) {
        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (WriteOperation operation :
                List.of(Operations.createPut(KEY, "text"), Operations.createPatch(KEY, "title"))) {
            responses.add(submitWrite(List.of(operation)));
            runWriter();
        }
        for (TestReplica replica : List.of(replicas.getFirst(), replicas.getLast(), reference)) {
            if (changesRange) {
                replica.split();
            } else {
                replica.applyCommand(
                        LogCommand.newBuilder().setSkipVersions(true).build());
            }
        }

        commitAllEntries();
        CompletableFuture<WriteResponse> later =
                submitWrite(List.of(Operations.createPatch(KEY, "title"), Operations.createDelete(KEY)));
        commitAllEntries();

        assertThat(mismatchedEntryCount).isEqualTo(2);
        responses.forEach(response -> assertFailure(response, RpcStatus.UNAVAILABLE));
        assertThat(later.resultNow().getResultsList())
                .extracting(WriteResult::getOutcome)
                .containsExactly(Outcome.NOT_FOUND, Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeBehindAnUndecidedSplitGetsADefiniteRefusal(boolean losesLeadership) {
        proposeSplit();
        CompletableFuture<WriteResponse> response = submitWrite(List.of(Operations.createPut(KEY, "text")));
        runWriter();

        if (losesLeadership) {
            loop.execute(writer::close);
        } else {
            failProposals(RpcStatus.OUTCOME_UNKNOWN);
        }
        commitAllEntries();

        assertFailure(response, losesLeadership ? RpcStatus.NOT_LEADER : RpcStatus.UNAVAILABLE);
        assertThat(leader.getAppliedVersion()).isZero();
    }

    @Test
    void patchesOfARowThatGrewAfterItWasReadMakeBoundedEntries() {
        WriteOperation.Builder put = Operations.createPut(KEY, "text").toBuilder();
        put.getPutBuilder().getReadersBuilder().addValues("r".repeat(200 << 10));
        WriteOperation patch = Operations.createPatch(KEY, "title");
        submitWrite(List.of(put.build()));
        CompletableFuture<WriteResponse> batch = submitWrite(Collections.nCopies(100, patch));
        List<CompletableFuture<WriteResponse>> responses = IntStream.range(0, 100)
                .mapToObj(_ -> submitWrite(List.of(patch)))
                .toList();

        runWriter();

        assertThat(appendedEntries).allMatch(entry -> entry.command().getSerializedSize() < 3 << 20);
        assertThat(appendedEntries.stream()
                        .mapToInt(entry -> entry.command().getSerializedSize())
                        .sum())
                .isLessThan(10 << 20);
        commitAllEntries();
        assertThat(batch.resultNow().getResultsList().getLast().getOutcome()).isEqualTo(Outcome.DEFERRED);
        assertThat(responses)
                .allMatch(response -> response.resultNow().getResults(0).getOutcome() == Outcome.APPLIED);
    }

    private static void assertEqualDocuments(TestReplica actual, TestReplica expected) {
        assertThat(describeDocuments(actual.scan(actual.getPartition().getRange(), 0)))
                .isEqualTo(describeDocuments(expected.scan(actual.getPartition().getRange(), 0)));
    }

    /** The encoding of a text, and so its text version, depends on which writes were concurrent. */
    private static List<Change> describeDocuments(List<Change> changes) {
        return changes.stream()
                .map(change -> change.toBuilder()
                        .clearLogTimeMillis()
                        .clearTextVersion()
                        .clearDelta()
                        .setPageText(
                                change.hasHeader()
                                        ? ByteString.copyFrom(
                                                DocumentText.fromChange(change).readText())
                                        : ByteString.EMPTY)
                        .build())
                .toList();
    }

    private static void assertFailure(CompletableFuture<?> response, RpcStatus expected) {
        assertThat(RpcException.fromFailure(response.exceptionNow()).getStatus())
                .isEqualTo(expected);
    }

    @Test
    void fullQueueAdmitsOnlyRequestsOfRevocations() {
        for (int index = 0; index < 40; index++) {
            submitWrite(List.of(ENTRY_FILLER));
        }
        WriteOperation delete = Operations.createDelete(KEY);

        assertThat(submitWrite(List.of(delete, Operations.createPut(KEY, "text")))
                        .exceptionNow())
                .hasMessageContaining("is full");
        assertThat(submitWrite(List.of(delete))).isNotDone();
    }

    @Test
    void starvedBackgroundWorkRefusesHalfOfThePutsAndNothingElse() {
        submitWrite(List.of(Operations.createPut(KEY, "text")));
        commitAllEntries();
        node.getBackgroundBudget().reportLateWork(1, 1);

        CompletableFuture<WriteResponse> response = submitWrite(List.of(
                Operations.createPatch(KEY, "title"),
                Operations.createPut(KEY, "first"),
                Operations.createPut(KEY, "second"),
                Operations.createDelete(KEY)));
        commitAllEntries();

        assertThat(response.resultNow().getResultsList())
                .extracting(WriteResult::getOutcome)
                .containsExactly(Outcome.APPLIED, Outcome.STORE_LAGGING, Outcome.APPLIED, Outcome.APPLIED);
    }

    private CompletableFuture<WriteResponse> submitWrite(List<WriteOperation> operations) {
        try {
            CompletableFuture<WriteResponse> response = writer.submitWrite(
                    WriteRequest.newBuilder().addAllOperations(operations).build());
            response.whenComplete((_, _) -> completedRequests.add(new Request(operations, response)));
            return response;
        } catch (RpcException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private void proposeSplit() {
        loop.execute(
                () -> writer.proposeChange(Operations.createSplit(1, Operations.SPLIT_KEY, TestReplica.ADDRESSES)));
    }

    private void runWriter() {
        simulation.runFor(Duration.ofMillis(20));
    }

    /** The new leader's log lacks the uncommitted entries. */
    private void electOtherLeader() {
        loop.execute(writer::close);
        runWriter();
        failProposals(RpcStatus.NOT_LEADER);
        appendedEntries.clear();
        leader = replicas.get(1 - replicas.indexOf(leader));
        writer = createWriter();
    }

    private void failProposals(RpcStatus status) {
        for (Proposal entry : appendedEntries) {
            completedRequests.clear();
            entry.outcome().completeExceptionally(new RpcException(status, "the proposal failed"));
            entry.requests().addAll(completedRequests);
        }
    }

    private void commitAllEntries() {
        for (runWriter(); !appendedEntries.isEmpty(); runWriter()) {
            commitEntry();
        }
    }

    private void commitEntry() {
        Proposal entry = appendedEntries.removeFirst();
        boolean applied = true;
        if (!entry.command().hasChange()) {
            applied = replicas.getFirst().applyCommand(entry.command());
            assertThat(replicas.getLast().applyCommand(entry.command())).isEqualTo(applied);
        } else if (leader.child == null) {
            replicas.forEach(TestReplica::split);
            reference.split();
        }
        completedRequests.clear();
        entry.outcome().complete(applied);
        entry.requests().addAll(completedRequests);
        if (applied) {
            entry.requests().forEach(this::checkResults);
        } else {
            mismatchedEntryCount++;
        }
    }

    private void checkResults(Request request) {
        if (request.response().isCompletedExceptionally()) {
            request.operations().forEach(this::writeToReference);
            return;
        }
        for (int index = 0; index < request.operations().size(); index++) {
            WriteResult result = request.response().resultNow().getResults(index);
            if (result.getOutcome() != Outcome.BASE_REPLACED
                    && result.getOutcome() != Outcome.DEFERRED
                    && !(result.getOutcome() == Outcome.STORE_LAGGING
                            && node.getBackgroundBudget().isStarved())) {
                assertThat(result)
                        .isEqualTo(writeToReference(request.operations().get(index)));
                checkedOutcomes.add(result.getOutcome());
            }
        }
    }

    private WriteResult writeToReference(WriteOperation operation) {
        return reference.write(TextDeltas.forbidDelta(operation));
    }

    /** Like the real group, it decides in a later task of the event loop. */
    private CompletableFuture<Object> proposeCommand(ByteString command) {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        loop.execute(() -> {
            if (refusesNextProposal) {
                refusesNextProposal = false;
                outcome.completeExceptionally(new RpcException(RpcStatus.OVERLOADED, "the WAL is full"));
            } else {
                appendedEntries.add(
                        new Proposal(LogTables.parseMessage(LogCommand.parser(), command), outcome, new ArrayList<>()));
            }
        });
        return outcome;
    }

    private static TestReplica createReplica() {
        return TestReplica.createInitialized(TestReplica.createSimulatedDisk());
    }

    private LeaderWriter createWriter() {
        RaftGroup group = (RaftGroup) Proxy.newProxyInstance(
                RaftGroup.class.getClassLoader(),
                new Class<?>[] {RaftGroup.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getEventLoop" -> loop;
                    case "getGroupId" -> Operations.PARTITION_ID;
                    case "listVoterDiskStatuses" -> List.of();
                    case "createNotLeaderException" -> new RpcException(RpcStatus.NOT_LEADER, "closed");
                    case "proposeCommand" -> proposeCommand((ByteString) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        WriteContext context = new WriteContext(
                node.getClock(),
                node::getCpuUtilization,
                node.getBackgroundBudget(),
                Runnable::run,
                () -> RuleSet.CURRENT,
                LogSettings.readWriteLimits(Settings.DEFAULTS),
                new WriteMemory(Long.MAX_VALUE),
                0,
                new LogMetrics(new SimpleMeterRegistry(), () -> 0, () -> 0));
        return new LeaderWriter(
                context, group, leader.state, new LogClock(node.getClock(), Duration.ZERO), Long.MAX_VALUE);
    }
}
