package com.worthwise.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.ObjectReference;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.simulator.Simulation;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A base of 30 objects takes 150 s of simulated time, and an object without pacing takes up to 0.4 s. */
class ChainExportTest {
    private static final ByteString ROWS = ByteString.copyFrom(new byte[2 << 20]);
    private static final int BASE_BLOCK_COUNT = 30;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.startNode("node:1", Settings.DEFAULTS);
    private final long startMillis = node.getMonotonicMillis();

    /** The read of the block with this version fails once. */
    private long failingVersion = -1;

    @Test
    void baseEndsWithinAnIntervalOfItsReplica() {
        LongSupplier version = () -> BASE_BLOCK_COUNT + (node.getMonotonicMillis() - startMillis) / 2000;

        ObjectChain base = exportBase(version);

        assertThat(version.getAsLong()).isGreaterThan(100);
        assertThat(base.getVersion()).isGreaterThanOrEqualTo(version.getAsLong() - 3);
        assertThat(base.getBaseBytes() / ROWS.size()).isEqualTo(base.getVersion());
    }

    @Test
    void baseOfAnUnchangedReplicaHasNoFurtherObjects() {
        assertThat(exportBase(() -> BASE_BLOCK_COUNT).getTotalBytes() / ROWS.size())
                .isEqualTo(BASE_BLOCK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowReadsOfAnIncrementReduceTheLoadButASlowBucketDoesNot(boolean readsSlowly) {
        simulation.setCpuUtilization(1);
        Executor slowExecutor = task -> node.getTimer().schedule(Duration.ofSeconds(1), task);

        exportChain(
                BackupJob.Export.newBuilder()
                        .setPrevious(ObjectChain.getDefaultInstance())
                        .build(),
                () -> BASE_BLOCK_COUNT,
                readsSlowly ? slowExecutor : node.getWorkerExecutor(),
                Duration.ofMillis(readsSlowly ? 20 : 10_000));

        assertThat(node.getBackgroundBudget().isStarved()).isEqualTo(readsSlowly);
    }

    @Test
    void incrementWhoseJournalIsDiscardedStartsAgainWithoutItsFirstObjects() {
        failingVersion = 3;

        ObjectChain chain = exportChain(
                BackupJob.Export.newBuilder()
                        .setPrevious(ObjectChain.getDefaultInstance())
                        .build(),
                () -> 5,
                node.getWorkerExecutor(),
                Duration.ofMillis(20));

        assertThat(chain.getObjectsList())
                .map(ObjectReference::getThroughVersion)
                .containsExactly(1L, 2L, 3L, 4L, 5L);
        assertThat(chain.getTotalBytes() / ROWS.size()).isEqualTo(5);
    }

    @Test
    void baseOutlastsTheDiscardedJournalOfItsCatchUp() {
        failingVersion = BASE_BLOCK_COUNT + 3;

        ObjectChain base = exportBase(() -> BASE_BLOCK_COUNT + (node.getMonotonicMillis() - startMillis) / 2000);

        assertThat(base.getVersion()).isEqualTo(BASE_BLOCK_COUNT);
        assertThat(base.getTotalBytes() / ROWS.size()).isEqualTo(BASE_BLOCK_COUNT);
    }

    private ObjectChain exportBase(LongSupplier version) {
        return exportChain(
                BackupJob.Export.getDefaultInstance(), version, node.getWorkerExecutor(), Duration.ofMillis(400));
    }

    private ObjectChain exportChain(
            BackupJob.Export request, LongSupplier version, Executor executor, Duration maxLatency) {
        SimulatedObjectStore store = new SimulatedObjectStore();
        store.setFaults(new SimulatedObjectStore.Faults(0, maxLatency, false));
        Bucket bucket = new Bucket(
                URI.create("s3://bucket"),
                store.createClient(node),
                new Tasks(node.getTimer(), node.createRandom()),
                executor,
                node.getMeterRegistry().counter("uploaded"));
        ChainExport export =
                new ChainExport(bucket, request, _ -> Duration.ofSeconds(5), _ -> {}, node, Duration.ofSeconds(5));
        CompletableFuture<Optional<ObjectChain>> chain = export.exportReplica(new Replica(version));
        simulation.runUntil("the base", Duration.ofHours(1), chain::isDone);
        return chain.join().orElseThrow();
    }

    /** Has one block for each version. */
    private final class Replica implements BackupReplica {
        private final LongSupplier version;

        Replica(LongSupplier version) {
            this.version = version;
        }

        @Override
        public CompletableFuture<?> prepareExport() {
            return CompletableFuture.completedFuture(true);
        }

        @Override
        public Optional<BlockReader> openExport(@Nullable ObjectChain previous) {
            long endVersion = version.getAsLong();
            return Optional.of(new BlockReader() {
                private long afterVersion = previous == null ? 0 : previous.getVersion();

                @Override
                public @Nullable DataBlock readBlock() {
                    if (afterVersion + 1 == failingVersion) {
                        failingVersion = -1;
                        throw new RpcException(RpcStatus.UNAVAILABLE, "its records were discarded");
                    }
                    return afterVersion == endVersion
                            ? null
                            : DataBlock.newBuilder()
                                    .setThroughVersion(++afterVersion)
                                    .setRows(ROWS)
                                    .build();
                }

                @Override
                public ObjectChain describeChain() {
                    return ObjectChain.newBuilder().setVersion(endVersion).build();
                }

                @Override
                public void close() {}
            });
        }

        @Override
        public long prepareLoad(BackupJob.Load load) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<?> loadBlocks(BackupJob.Load load, DataObject blocks) {
            throw new UnsupportedOperationException();
        }
    }
}
