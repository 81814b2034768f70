package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.ChangePartitionRequest;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.simulator.SimulatedNetwork;
import com.worthwise.simulator.SimulatedNetwork.Message;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills, pauses or destroys each participant at each step of a split or move, under checked traffic. The operation must
 * succeed exactly once. {@code -Dsimulation.first_seed} selects other schedules.
 */
@Execution(ExecutionMode.CONCURRENT)
class TopologyFaultTest {
    private static final String TOPOLOGY = "log=5,text=3,metadata=3,vector=3,gateway=1";
    private static final List<String> STORES = List.of("vector", "text", "metadata");

    enum Change {
        SHARD_SPLIT(
                Step.PREPARING, Step.PREPARED, Step.COPYING, Step.CONFIRMED_READY, Step.CUTTING_OVER, Step.CUT_OVER),
        SHARD_MOVE(Step.PREPARED, Step.COPYING, Step.CONFIRMED_READY, Step.CUT_OVER),
        LOG_SPLIT(Step.PREPARED, Step.SPLITTING_PARTITION, Step.PARTITION_SPLIT),
        LOG_MOVE(Step.ADDING_LEARNER, Step.LEARNER_ADDED, Step.PROMOTING, Step.REMOVING);

        @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
        final List<Step> steps;

        Change(Step... steps) {
            this.steps = List.of(steps);
        }
    }

    /** The moment at which a message of the change is sent. */
    enum Step {
        PREPARING,
        PREPARED,
        COPYING,
        CONFIRMED_READY,
        CUTTING_OVER,
        CUT_OVER,
        SPLITTING_PARTITION,
        PARTITION_SPLIT,
        ADDING_LEARNER,
        LEARNER_ADDED,
        PROMOTING,
        REMOVING
    }

    /** The source is the embedding owner, the drained node or, for a log split, a follower. */
    enum Participant {
        CONTROLLER,
        PARTITION_LEADER,
        SOURCE,
        TARGET
    }

    enum Fault {
        KILL_AND_RESTART,
        PAUSE_PAST_THE_END,
        DESTROY
    }

    static List<Arguments> listCases() {
        List<Arguments> cases = new ArrayList<>();
        long seed = Long.getLong("simulation.first_seed", 1);
        for (Change change : Change.values()) {
            for (Step step : change.steps) {
                for (Participant participant : Participant.values()) {
                    for (Fault fault : Fault.values()) {
                        cases.add(Arguments.of(change, step, participant, fault, seed++));
                    }
                }
            }
        }
        return cases;
    }

    @ParameterizedTest(name = "{0} {1} {2} {3} seed {4}")
    @MethodSource("listCases")
    void finishesTheChange(Change change, Step step, Participant participant, Fault fault, long seed) {
        System.out.println("case " + List.of(change, step, participant, fault, seed));
        LoadedCluster loaded = new LoadedCluster(seed, TOPOLOGY, Map.of());
        // Consecutive seeds differ in the fault, so the division pairs every fault with every store.
        String store = change == Change.LOG_SPLIT || change == Change.LOG_MOVE
                ? "log"
                : STORES.get(Math.floorMod(seed + seed / 3, 3));
        ClusterStatus.Shard shard =
                loaded.listShards(store, LoadedCluster.BUSY_WORKSPACE_ID).getFirst();
        int shardCount = loaded.listShards(store, "").size();
        String sourceName = store.equals("vector")
                ? shard.leader()
                : shard.replicas()
                        .get(Math.floorMod(seed / 3, shard.replicas().size()))
                        .node();
        Injector injector = new Injector(loaded, step, participant, fault, sourceName);
        loaded.load.startTraffic();
        loaded.cluster.getSimulation().getNetwork().setInterceptor(injector);

        boolean split = change == Change.SHARD_SPLIT || change == Change.LOG_SPLIT;
        String operationId = split ? loaded.startSplit(store) : loaded.startDrain(sourceName);
        loaded.operator.waitForValue(
                "the step", ClusterOperator.RECOVERY_TIMEOUT, () -> Optional.ofNullable(injector.victimName));
        if (change == Change.SHARD_MOVE && participant == Participant.TARGET && fault != Fault.KILL_AND_RESTART) {
            // Without the source and the target, one node remains for two replicas.
            loaded.cluster.addNode(store);
        }
        loaded.waitForSuccess(operationId);
        loaded.cluster.waitFor(Duration.ofSeconds(4));
        if (fault == Fault.PAUSE_PAST_THE_END) {
            loaded.cluster.resumeNode(injector.victimName);
            loaded.cluster.waitFor(Duration.ofSeconds(2));
        } else if (fault == Fault.DESTROY) {
            loaded.cluster.addNode(injector.victimName.substring(0, injector.victimName.indexOf('-')));
        }
        loaded.waitUntilSettled();
        assertThat(loaded.listShards(store, "")).hasSize(shardCount + (split ? 1 : 0));
        loaded.checkPromises();
    }

    /** Follows the controller's messages, and injects the fault when the first one of {@code step} is sent. */
    private static final class Injector implements SimulatedNetwork.Interceptor {
        private final LoadedCluster loaded;
        private final Step step;
        private final Participant participant;
        private final Fault fault;
        private final Map<Participant, String> addresses = new EnumMap<>(Participant.class);
        private final Set<Long> newReplicaIds = new HashSet<>();
        private Step stepAtResponse;
        String victimName;

        Injector(LoadedCluster loaded, Step step, Participant participant, Fault fault, String sourceName) {
            this.loaded = loaded;
            this.step = step;
            this.participant = participant;
            this.fault = fault;
            addresses.put(Participant.SOURCE, SimulatedCluster.getAddress(sourceName));
        }

        @Override
        public void interceptMessage(Message message, Consumer<MessageLite> deliver) {
            if (victimName == null && classifyMessage(message) == step) {
                String address = addresses.get(participant);
                victimName = address.substring(0, address.indexOf(':'));
                loaded.cluster.getSimulation().schedule(Duration.ZERO, this::injectFault);
            }
            deliver.accept(message.payload());
        }

        private Step classifyMessage(Message message) {
            if (message.payload() instanceof ChangePartitionRequest change && !change.hasSetOwner()) {
                if (change.hasPrepareTransition()) {
                    Replica target = change.getPrepareTransition()
                            .getTargets(0)
                            .getReplicasList()
                            .getLast();
                    addresses.put(Participant.TARGET, target.getAddress());
                    newReplicaIds.add(target.getReplicaId());
                    return recordRequest(message, Step.PREPARING, Step.PREPARED);
                }
                return change.hasSplitPartition()
                        ? recordRequest(message, Step.SPLITTING_PARTITION, Step.PARTITION_SPLIT)
                        : recordRequest(message, Step.CUTTING_OVER, Step.CUT_OVER);
            }
            if (message.payload() instanceof ChangeMembershipRequest change) {
                if (change.getAction() == Action.ADD_LEARNER) {
                    addresses.put(Participant.TARGET, change.getReplica().getAddress());
                    return recordRequest(message, Step.ADDING_LEARNER, Step.LEARNER_ADDED);
                }
                return recordRequest(
                        message,
                        change.getAction() == Action.PROMOTE_LEARNER
                                ? Step.PROMOTING
                                : change.getAction() == Action.REMOVE_MEMBER ? Step.REMOVING : null,
                        null);
            }
            if (message.response()
                    && (message.method().equals(LogMethods.CHANGE_PARTITION)
                            || message.method().equals(LogMethods.CHANGE_MEMBERSHIP))) {
                return stepAtResponse;
            }
            if (message.response()
                    && message.method().equals(StoreMethods.GET_REPLICA_STATUS)
                    && message.payload() instanceof StoreReplicaStatus status
                    && newReplicaIds.contains(status.getReplicaId())) {
                return Step.CONFIRMED_READY;
            }
            boolean storeToStore = message.method().id() >= StoreMethods.COPY_ROWS.id()
                    && message.method().id() < 500;
            return storeToStore && !message.response() && !newReplicaIds.isEmpty() ? Step.COPYING : null;
        }

        private Step recordRequest(Message request, Step requestStep, Step responseStep) {
            addresses.put(Participant.CONTROLLER, request.sender());
            addresses.put(Participant.PARTITION_LEADER, request.receiver());
            stepAtResponse = responseStep;
            return requestStep;
        }

        private void injectFault() {
            System.out.println("fault " + fault + " on " + victimName);
            if (fault == Fault.PAUSE_PAST_THE_END) {
                loaded.cluster.pauseNode(victimName);
                return;
            }
            loaded.cluster.killNode(victimName);
            if (fault == Fault.KILL_AND_RESTART) {
                loaded.cluster
                        .getSimulation()
                        .schedule(Duration.ofSeconds(1), () -> loaded.cluster.startNode(victimName));
            }
        }
    }
}
