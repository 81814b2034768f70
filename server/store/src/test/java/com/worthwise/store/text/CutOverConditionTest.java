package com.worthwise.store.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.store.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CutOverConditionTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode source = simulation.startNode("source:1", Settings.DEFAULTS);
    private final SimulatedNode target = simulation.startNode("target:1", Settings.DEFAULTS);
    private final KeywordTable table =
            new KeywordTable(target.getDisk().openDatabase("text", List.of(KeywordTable.TABLE)));
    private final CutOverCondition condition = new CutOverCondition(new KeywordContext(target));
    private final IndexedWorkspace workspace = table.addWorkspace(Keys.createWorkspaceKey("large"), 1);
    private boolean postingsUsed = true;

    @BeforeEach
    void startTransition() {
        table.finishDiscovery();
        source.getTransport()
                .registerHandler(
                        StoreMethods.GET_REPLICA_STATUS,
                        _ -> CompletableFuture.completedFuture(StoreReplicaStatus.newBuilder()
                                .setState(StoreReplicaStatus.State.SERVING)
                                .setPostingsUsed(postingsUsed)
                                .build()));
        assertThat(pollCondition()).isFalse();
    }

    @Test
    void holdsOnceThePostingsAreBuilt() {
        workspace.progress = new IndexedWorkspace.Progress(1, null);
        assertThat(pollCondition()).isTrue();
    }

    @Test
    void holdsIfTheSourceHasNoKeywordSearches() {
        postingsUsed = false;
        assertThat(pollCondition()).isTrue();
    }

    @Test
    void holdsIfTheSourceIsDown() {
        source.kill();
        assertThat(pollCondition()).isTrue();
    }

    @Test
    void eagerIndexingWaitsForPostingsWhileTheSourceServes() {
        postingsUsed = false;
        Settings settings = Settings.DEFAULTS.with(StoreSettings.KEYWORD_EAGER_INDEXING, "true");
        CutOverCondition eagerCondition =
                new CutOverCondition(new KeywordContext(simulation.startNode("eager:1", settings)));

        assertThat(pollCondition(eagerCondition)).isFalse();
        source.kill();
        assertThat(pollCondition(eagerCondition)).isTrue();
    }

    private boolean pollCondition() {
        return pollCondition(condition);
    }

    private boolean pollCondition(CutOverCondition condition) {
        ShardDescriptor shard = ShardDescriptor.newBuilder()
                .addReplicas(Replica.newBuilder().setAddress(source.getAddress()))
                .build();
        condition.isSatisfied(table, shard);
        simulation.runFor(Duration.ofSeconds(2));
        boolean satisfied = condition.isSatisfied(table, shard);
        simulation.runFor(Duration.ofSeconds(2));
        return satisfied;
    }
}
