package com.worthwise.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.Simulation;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorTables;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Simulated vector replicas, at first one shard with the owner 1 and the follower 2. */
final class VectorCluster {
    final Simulation simulation;
    final FakeLog log;
    final ScriptedEmbedder embedder;

    private final Settings settings;
    private final Transport client;
    private final Map<Long, TestReplica> replicas = new TreeMap<>();
    private final Map<Long, Long> hostIds = new TreeMap<>();
    private long epoch;

    VectorCluster(long seed, Settings settings) {
        this.settings = settings.values().containsKey(VectorSettings.WRITE_BUFFER_SIZE.key())
                ? settings
                : settings.with(VectorSettings.WRITE_BUFFER_SIZE, "1MiB");
        simulation = new Simulation(seed);
        log = new FakeLog(simulation);
        embedder = new ScriptedEmbedder(simulation);
        client = simulation.startNode("client:1", settings).getTransport();
        ShardDescriptor shard = createShard(KeyRanges.ALL_KEYS, 1, 2);
        startReplica(1, shard).openStore();
        startReplica(2, shard).openStore();
        runFor(500);
    }

    static String getAddress(long replicaId) {
        return "vector" + replicaId + ":1";
    }

    /** Makes a later replica share the node of {@code hostId}. */
    void placeReplica(long replicaId, long hostId) {
        hostIds.put(replicaId, hostId);
    }

    private String getNodeAddress(long replicaId) {
        return getAddress(hostIds.getOrDefault(replicaId, replicaId));
    }

    /** Returns a shard with a new epoch, whose owner is the first replica. */
    ShardDescriptor createShard(KeyRange range, long... replicaIds) {
        ShardDescriptor.Builder shard =
                ShardDescriptor.newBuilder().setEpoch(++epoch).setRange(range).setOwnerReplicaId(replicaIds[0]);
        for (long replicaId : replicaIds) {
            shard.addReplicasBuilder().setReplicaId(replicaId).setAddress(getNodeAddress(replicaId));
        }
        return shard.build();
    }

    TestReplica getReplica(long replicaId) {
        return replicas.get(replicaId);
    }

    TestReplica startReplica(long replicaId, ShardDescriptor shard) {
        TestReplica host = hostIds.containsKey(replicaId) ? getReplica(hostIds.get(replicaId)) : null;
        TestReplica replica = host == null
                ? new TestReplica(simulation.startNode(getAddress(replicaId), settings), replicaId, log, embedder)
                : new TestReplica(host.node, replicaId, log, embedder, host);
        replica.handle.shard = shard;
        replicas.put(replicaId, replica);
        return replica;
    }

    /** Kills the replica, which loses what it has not flushed, and starts it again. */
    void restartReplica(long replicaId) {
        TestReplica previous = getReplica(replicaId);
        if (previous.node.isRunning()) {
            previous.node.kill();
        }
        startReplica(replicaId, previous.handle.shard).openStore();
    }

    void announceShard(long replicaId, ShardDescriptor shard) {
        getReplica(replicaId).handle.shard = shard;
        getReplica(replicaId).handle.transitionTarget = false;
        getReplica(replicaId).announceChange();
    }

    void runFor(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    void importDocuments(String workspaceId, int documentCount, int chunkCount) {
        for (int document = 0; document < documentCount; document++) {
            String prefix = workspaceId + " document" + document + " chunk";
            log.putDocument(
                    workspaceId,
                    "document" + document,
                    IntStream.range(0, chunkCount)
                            .mapToObj(chunk -> prefix + chunk)
                            .toArray(String[]::new));
        }
    }

    void waitUntilEmbedded(long replicaId, Duration timeout) {
        simulation.runUntil(
                "replica " + replicaId + " has every vector",
                timeout,
                () -> getReplica(replicaId).isCaughtUp()
                        && getReplica(replicaId).store.getPendingCount() == 0);
    }

    /** Waits for the vectors of all running, unretired replicas, and checks that their rows are exactly the log's. */
    void assertConverged() {
        replicas.forEach((replicaId, replica) -> {
            if (!replica.node.isRunning() || replica.handle.state == StoreReplicaStatus.State.RETIRED) {
                return;
            }
            waitUntilEmbedded(replicaId, Duration.ofSeconds(120));
            simulation.runUntil(
                    "the indexes of replica " + replicaId + " have every vector",
                    Duration.ofSeconds(1),
                    () -> log.liveDocuments.keySet().stream()
                            .map(Keys::getWorkspaceKey)
                            .distinct()
                            .allMatch(key -> ((VectorStore) replica.store)
                                    .getIndexes()
                                    .readQueuedAge(key, 0)
                                    .equals(PendingAge.NONE)));
            assertThat(replica.verifyRows()).isEqualTo(VerificationCounts.getDefaultInstance());
            assertThat(replica.countRows(VectorTables.VECTORS))
                    .isEqualTo(log.liveDocuments.values().stream()
                            .filter(document -> KeyRanges.containsKey(replica.handle.getRange(), document.getKey()))
                            .mapToInt(document -> new ChunkList(
                                            document.getHeader().getChunkList())
                                    .collectHashes()
                                    .size())
                            .sum());
            assertThat(replica.countRows(VectorTables.PENDING)).isZero();
            assertThat(replica.countRows(VectorTables.SPILLED)).isZero();
            assertThat(replica.getMeter("chunks.pending")).isZero();
            assertThat(replica.store.getOldestPendingLogTimeMillis()).isEqualTo(Long.MAX_VALUE);
        });
    }

    static SearchVectorsRequest.Builder createSearch(String workspaceId, String query, int candidateCount) {
        return TestRequests.createSearch(
                Keys.createWorkspaceKey(workspaceId),
                FakeEmbedding.embedText(query, ScriptedEmbedder.DIMENSIONS),
                candidateCount);
    }

    SearchVectorsResponse searchReplica(long replicaId, SearchVectorsRequest.Builder request) {
        request.getTargetBuilder().setReplicaId(replicaId);
        return simulation.waitForResult(client.call(
                getNodeAddress(replicaId), StoreMethods.SEARCH_VECTORS, request.build(), Duration.ofSeconds(10)));
    }

    Freshness readFreshness(long replicaId, String workspaceId) {
        return searchReplica(replicaId, createSearch(workspaceId, "", 0).clearQueryVector())
                .getFreshness();
    }

    /** Returns the hashes of all vectors of a workspace that {@code "*"} may read. */
    List<ByteString> listHashes(long replicaId, String workspaceId) {
        return searchReplica(replicaId, createSearch(workspaceId, "any", 100_000)).getCandidatesList().stream()
                .map(Candidate::getChunkHash)
                .toList();
    }

    static ByteString hashText(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ChunkHash.hashText(bytes, 0, bytes.length).toBytes();
    }
}
