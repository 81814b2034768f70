package com.worthwise.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.state.Changes;
import com.worthwise.log.state.LogTables;
import com.worthwise.log.write.LeaderWriter;
import com.worthwise.log.write.LogClock;
import com.worthwise.log.write.WriteContext;
import com.worthwise.log.write.WriteMemory;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader's writer with a stub of its Raft group, which refuses, expires and commits the proposals. */
final class RecordedConditionsTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("a:1", Settings.DEFAULTS);
    private final EventLoop loop = node.createEventLoop("group");
    private final TestReplica replica = TestReplica.createInitialized(node.getDisk());
    private final Deque<Proposal> appendedEntries = new ArrayDeque<>();
    private final LeaderWriter writer = createWriter();
    private boolean refusesNextProposal;
    private int checkedConditionCount;

    private record Proposal(LogCommand command, CompletableFuture<WriteResponse> outcome) {}

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recordedResultsEqualTheOutcomesOfConcurrentWrites(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<CompletableFuture<WriteResponse>> responses = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            for (int requestCount = random.nextInt(3); requestCount > 0; requestCount--) {
                responses.add(submitWrite(createRandomRequest(random)));
            }
            refusesNextProposal = random.nextInt(6) == 0;
            runWriter();
            if (random.nextInt(10) == 0) {
                expireProposals();
            }
            while (!appendedEntries.isEmpty() && random.nextInt(4) > 0) {
                commitEntry();
            }
        }
        commitAllEntries();

        assertThat(responses).allMatch(CompletableFuture::isDone);
        assertThat(checkedConditionCount).isGreaterThan(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeBehindAnExpiredProposalGetsADefiniteRefusal(boolean losesLeadership) {
        ByteString key = Operations.createKey(0, "page");
        submitWrite(List.of(Operations.createPut(key, "text")));
        runWriter();
        expireProposals();
        CompletableFuture<WriteResponse> response = submitWrite(
                List.of(Operations.createDelete(key).toBuilder().setIfVersion(1).build()));
        runWriter();

        if (losesLeadership) {
            loop.execute(writer::close);
        } else {
            expireProposals();
        }
        commitAllEntries();

        assertThat(RpcException.fromFailure(response.exceptionNow()).getStatus())
                .isEqualTo(losesLeadership ? RpcStatus.NOT_LEADER : RpcStatus.UNAVAILABLE);
        assertThat(replica.getAppliedVersion()).isEqualTo(1);
    }

    private List<WriteOperation> createRandomRequest(SplittableRandom random) {
        List<WriteOperation> operations = new ArrayList<>();
        for (int operationCount = 1 + random.nextInt(2); operationCount > 0; operationCount--) {
            operations.add(createRandomOperation(random));
        }
        if (random.nextInt(5) == 0) {
            // It fills the entry, so that one task of the writer proposes the next entry too.
            operations.add(Operations.createPatch(Operations.createKey(2, "absent"), "t".repeat(1 << 20)));
        }
        return operations;
    }

    private WriteOperation createRandomOperation(SplittableRandom random) {
        int workspaceIndex = random.nextInt(2);
        ByteString key = Operations.createKey(workspaceIndex, "page" + random.nextInt(2));
        WorkspaceRow workspace = readWorkspace(key);
        if (Changes.isDeleted(workspace) || random.nextInt(10) == 0) {
            return Operations.createReopening(workspaceIndex, workspace.getDeletedVersion());
        }
        if (random.nextInt(15) == 0) {
            return addCondition(
                    Operations.createWorkspaceDeletion(workspaceIndex), workspace.getLatestVersion(), random);
        }
        WriteOperation operation = switch (random.nextInt(5)) {
            case 0 -> Operations.createDelete(key);
            case 1 -> Operations.createPatch(key, "title");
            default -> Operations.createPut(key, "text");
        };
        long version = replica.read(reader -> reader.readDocument(key)).getVersion();
        return switch (random.nextInt(5)) {
            case 0 -> operation;
            case 1 -> operation.toBuilder().setSourceVersion(random.nextInt(10)).build();
            default -> addCondition(operation, version, random);
        };
    }

    private static WriteOperation addCondition(WriteOperation operation, long version, SplittableRandom random) {
        return version == 0
                ? operation
                : operation.toBuilder()
                        .setIfVersion(random.nextInt(4) == 0 ? version - 1 : version)
                        .build();
    }

    private WorkspaceRow readWorkspace(ByteString key) {
        return LogTables.parseMessage(
                WorkspaceRow.parser(), replica.state.readStoredWorkspace(Keys.getWorkspaceKey(key)));
    }

    private CompletableFuture<WriteResponse> submitWrite(List<WriteOperation> operations) {
        try {
            return writer.submitWrite(
                    WriteRequest.newBuilder().addAllOperations(operations).build());
        } catch (RpcException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private void runWriter() {
        simulation.runFor(Duration.ofMillis(20));
    }

    private void expireProposals() {
        appendedEntries.forEach(
                entry -> entry.outcome().completeExceptionally(new RpcException(RpcStatus.OUTCOME_UNKNOWN, "expired")));
    }

    private void commitAllEntries() {
        for (runWriter(); !appendedEntries.isEmpty(); runWriter()) {
            commitEntry();
        }
    }

    private void commitEntry() {
        Proposal entry = appendedEntries.removeFirst();
        long previousVersion = replica.getAppliedVersion();
        WriteResponse response =
                replica.state.applyWrites(replica.state.getApplied().position().getAppliedIndex() + 1, entry.command());
        entry.outcome().complete(response);
        for (int index = 0; index < response.getResultsCount(); index++) {
            WriteOperation operation = LogTables.parseMessage(
                    WriteOperation.parser(), entry.command().getOperations(index));
            WriteResult result = response.getResults(index);
            boolean applied = result.getOutcome() == Outcome.APPLIED && result.getVersion() > previousVersion;
            previousVersion = applied ? result.getVersion() : previousVersion;
            // A write behind a deletion of its workspace needs no result.
            boolean refused = result.getOutcome() == Outcome.VERSION_MISMATCH
                    && readWorkspace(operation.getKey()).getDeletedVersion()
                            <= entry.command().getHintVersion();
            if (operation.hasIfVersion() && !operation.hasPutWorkspace() && (applied || refused)) {
                RowHint hint = entry.command().getHints(index);
                assertThat(hint.hasConditionHolds()).isTrue();
                assertThat(hint.getConditionHolds()).isEqualTo(applied);
                checkedConditionCount++;
            }
        }
    }

    /** Like the real group, it decides in a later task of the event loop. */
    private CompletableFuture<WriteResponse> proposeCommand(ByteString command) {
        CompletableFuture<WriteResponse> outcome = new CompletableFuture<>();
        loop.execute(() -> {
            if (refusesNextProposal) {
                refusesNextProposal = false;
                outcome.completeExceptionally(new RpcException(RpcStatus.OVERLOADED, "the WAL is full"));
            } else {
                appendedEntries.add(new Proposal(LogTables.parseMessage(LogCommand.parser(), command), outcome));
            }
        });
        return outcome;
    }

    private LeaderWriter createWriter() {
        RaftGroup group = (RaftGroup) Proxy.newProxyInstance(
                RaftGroup.class.getClassLoader(),
                new Class<?>[] {RaftGroup.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getEventLoop" -> loop;
                    case "listVoterDiskStatuses" -> List.of();
                    case "createNotLeaderException" -> new RpcException(RpcStatus.NOT_LEADER, "closed");
                    case "proposeCommand" -> proposeCommand((ByteString) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        WriteContext context = new WriteContext(
                node.getClock(),
                Runnable::run,
                LogSettings.readWriteLimits(Settings.DEFAULTS),
                new WriteMemory(Long.MAX_VALUE),
                0,
                new LogMetrics(node.getMeterRegistry(), () -> 0, () -> 0));
        return new LeaderWriter(context, group, replica.state, new LogClock(node.getClock()));
    }
}
