package com.worthwise.vector.embedding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PullBatcherTest {
    @Test
    void pullsShareOneCallAndASlowOrFailingOneIsRepeatedAlone() {
        Simulation simulation = new Simulation(1);
        SimulatedNode owner = simulation.startNode("owner:1", Settings.DEFAULTS);
        PullBatcher server = new PullBatcher(owner, Duration.ofSeconds(3));
        PullBatcher client =
                new PullBatcher(simulation.startNode("follower:1", Settings.DEFAULTS), Duration.ofSeconds(3));
        Function<PullVectorsRequest, CompletableFuture<PullVectorsResponse>> handler = request -> {
            if (request.getReplicaId() == 0) {
                throw new RpcException(RpcStatus.REJECTED, "another model");
            }
            return Futures.createDelay(owner.getTimer(), Duration.ofMillis(request.getReplicaId() == 1 ? 2000 : 50))
                    .thenApply(_ -> PullVectorsResponse.newBuilder()
                            .setAppliedVersion(request.getReplicaId())
                            .build());
        };
        List<Integer> pullCountsByCall = new ArrayList<>();
        owner.getTransport().registerHandler(PullBatcher.PULL_BATCH, batch -> {
            pullCountsByCall.add(batch.getPullsCount());
            return server.handleBatch(batch, handler);
        });
        owner.getTransport().registerHandler(PullServer.PULL_VECTORS, request -> {
            pullCountsByCall.add(1);
            return handler.apply(request);
        });

        List<CompletableFuture<Long>> versions = LongStream.range(0, 10)
                .mapToObj(replicaId -> client.sendInBatch(
                                "owner:1",
                                PullVectorsRequest.newBuilder()
                                        .setReplicaId(replicaId)
                                        .setMaxWaitMillis(200)
                                        .build())
                        .thenApply(PullVectorsResponse::getAppliedVersion))
                .toList();
        simulation.runFor(Duration.ofMillis(500));

        for (int index = 2; index < versions.size(); index++) {
            assertThat(versions.get(index)).isCompletedWithValue((long) index);
        }
        assertThatThrownBy(() -> simulation.waitForResult(versions.get(0))).hasMessageContaining("another model");
        assertThat(simulation.waitForResult(versions.get(1))).isEqualTo(1);
        assertThat(pullCountsByCall).containsExactly(10, 1, 1);
    }
}
