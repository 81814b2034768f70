package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.check.StoredSample;
import com.worthwise.extent.SectionCache;
import com.worthwise.index.KernelSelection;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.VectorCapacity;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.NodeContext;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.memory.OffHeapBudget;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.store.ReadAdmission;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.StoreFactory;
import com.worthwise.vector.backup.VectorBackupContext;
import com.worthwise.vector.embedding.EmbeddingContext;
import com.worthwise.vector.embedding.EmbeddingScheduler;
import com.worthwise.vector.embedding.PullBatcher;
import com.worthwise.vector.embedding.PullServer;
import com.worthwise.vector.extent.ExtentContext;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.extent.ExtentMigration;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.ModelIdentity;
import com.worthwise.vector.rows.VectorTables;
import com.worthwise.vector.search.BuildQueue;
import com.worthwise.vector.search.IndexCache;
import com.worthwise.vector.search.PeerIndexes;
import com.worthwise.vector.search.SearchContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The vector store of one node. Its replicas share one embedding scheduler and one index cache. Thread-safe. */
public final class VectorStoreFactory implements StoreFactory {
    private static final double INDEX_REBUILD_CORE_SHARE = 0.125;

    /** A replica does not serve until the indexes of its large workspaces are loaded. */
    private static final double INDEX_LOAD_CORE_SHARE = 0.5;

    private static final int MAX_INDEX_LOAD_COUNT = 3;
    private static final double INDEX_ENCODING_CORE_SHARE = 0.25;

    /** Indexes may take all of the memory for codes, and the cache of extents then exceeds it by this share. */
    private static final double MIN_CODE_CACHE_SHARE = 0.05;

    /** A chunk takes about one byte of disk for each dimension, and this many for its hash and rows. */
    private static final int FIXED_CHUNK_BYTES = 200;

    private static final int MIGRATION_BATCH_BYTES = 32 << 20;
    private static final int MAX_CANDIDATE_COUNT = 1 << 17;

    private final NodeEnvironment environment;
    private final String modelName;
    private final EmbeddingContext embedding;
    private final SearchContext search;
    private final ExtentContext extents;
    private final OpenStores openStores;
    private final ModelSamples samples;
    private volatile @Nullable ReadAdmission admission;
    private volatile Supplier<@Nullable String> modelMismatch = () -> null;

    public VectorStoreFactory(NodeContext context, Embedder embedder) {
        environment = context.environment();
        modelName = embedder.getModel();
        Settings settings = environment.getSettings();
        VectorMetrics metrics = new VectorMetrics(environment.getMeterRegistry());
        VectorCodec codec = new VectorCodec(embedder.getDimensions());
        int maxCallCount = settings.get(VectorSettings.MAX_CONCURRENT_EMBEDDER_CALLS);
        embedding = new EmbeddingContext(
                context,
                new EmbeddingScheduler(embedder, codec, environment, maxCallCount, metrics),
                new PullBatcher(environment, settings.get(VectorSettings.OWNER_TIMEOUT)),
                codec,
                ModelIdentity.describeModel(modelName, codec),
                settings.get(VectorSettings.OWNER_TIMEOUT),
                settings.get(VectorSettings.COALESCING_INTERVAL),
                metrics);
        MemoryPlan plan = environment.getMemoryPlan();
        // The settings of the environment have the planned heap bytes in place of the default 0.
        long cacheBytes = plan.settings().get(VectorSettings.INDEX_CACHE_SIZE);
        long codeCacheBytes = environment.getMemoryPlan().getBytes(OffHeapBudget.VECTOR_CODES);
        long minCodeCacheBytes = (long) (MIN_CODE_CACHE_SHARE * (double) codeCacheBytes);
        IndexCache cache = new IndexCache(
                new IndexCache.Size(
                        Math.min(plan.getBytes(HeapBudget.INDEX_CACHE), plan.heapBytes() / 2),
                        cacheBytes > 0 ? cacheBytes : plan.getMaxIndexBytes() + minCodeCacheBytes),
                cacheBytes > 0 ? cacheBytes : codeCacheBytes,
                codeCacheBytes,
                cacheBytes > 0 ? cacheBytes : Long.MAX_VALUE,
                metrics);
        search = new SearchContext(
                codec,
                cache,
                settings.get(VectorSettings.CACHE_THRESHOLD),
                settings.get(VectorSettings.CLUSTERING_THRESHOLD),
                settings.get(VectorSettings.REFINEMENT_THRESHOLD),
                settings.get(ClusterSettings.ERASURE_MAX_DELAY),
                new BuildQueue(environment.createWorkerPool(INDEX_REBUILD_CORE_SHARE), 1),
                new BuildQueue(environment.createWorkerPool(INDEX_LOAD_CORE_SHARE), MAX_INDEX_LOAD_COUNT),
                environment.createWorkerPool(INDEX_ENCODING_CORE_SHARE),
                environment.createWorkerPool(1),
                environment.getDisk(),
                environment.getTransport(),
                environment.getClock(),
                environment::reportDefect,
                metrics);
        MemoryGovernor governor = environment.getMemoryGovernor();
        extents = new ExtentContext(
                environment.getDisk(),
                environment.getBackgroundExecutor(),
                environment.createWorkerPool(0),
                codec,
                () -> Math.max(
                        Math.max(minCodeCacheBytes, cache.getSectionBytes()),
                        cache.getSectionBytes() + cache.getSpareCodeBytes() - governor.getWithheldBytes()),
                environment.getMemoryPlan().getBytes(HeapBudget.VECTOR_BUFFERS),
                settings.get(VectorSettings.CACHE_THRESHOLD),
                metrics);
        governor.addListener(extents::evictExcessSections);
        VectorCapacity capacity = VectorCapacity.newBuilder()
                .setIndexBytes(cache.getCapacityBytes())
                .setChunkBytes(FIXED_CHUNK_BYTES + Math.ceilDiv(codec.getDimensions(), Long.SIZE) * Long.SIZE)
                .build();
        context.controllerLink().addParticipant(new ControllerLink.Participant() {
            @Override
            public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
                heartbeat.setVectorCapacity(capacity);
            }
        });
        openStores = new OpenStores(settings.get(VectorSettings.MAX_RESIDENT_CHUNKS));
        samples = new ModelSamples(embedding, openStores);
    }

    /** Switches this process to the SIMD kernels once they are compiled. It blocks for seconds, and needs a real clock. */
    public static void selectKernels(NodeEnvironment environment, Runnable pause) {
        VectorCodec codec = new VectorCodec(environment.getSettings().get(EmbedderSettings.DIMENSIONS));
        List<String> names = KernelSelection.selectKernels(codec, environment.getClock()::getMonotonicNanos, pause);
        LoggerFactory.getLogger(VectorStoreFactory.class).info("vector kernels selected: simdKernels={}", names);
    }

    @Override
    public Role getRole() {
        return Role.VECTOR;
    }

    @Override
    public RowFormat getRowFormat() {
        return new RowFormat(
                StoredFormat.VECTOR_ROWS,
                Map.of(1, new ExtentMigration(search.codec(), MIGRATION_BATCH_BYTES), 2, RowMigration.COMPATIBLE));
    }

    @Override
    public Database openDatabase(Disk disk, String path, List<Table> tables) {
        return new ExtentDatabase(extents, getRowFormat(), path, tables);
    }

    @Override
    public Table getDocumentTable() {
        return VectorTables.DOCUMENTS;
    }

    @Override
    public List<Table> getDetailTables() {
        return List.of(
                VectorTables.VECTORS,
                VectorTables.SAMPLES,
                VectorTables.PENDING,
                VectorTables.REJECTED,
                VectorTables.PROVISIONAL);
    }

    @Override
    public List<Table> getLocalTables() {
        return List.of(VectorTables.SPILLED, VectorTables.MODEL, VectorTables.RESTORED);
    }

    @Override
    public void registerHandlers(Transport transport, ReadAdmission admission) {
        this.admission = admission;
        samples.registerHandler(admission);
        transport.registerHandler(
                PeerIndexes.GET_CODEBOOK,
                request -> admission.submitPeerRead(
                        VectorStore.class,
                        request.getReplicaId(),
                        store -> store.getIndexes().readCodebook(request.getWorkspaceKey())));
        transport.registerHandler(
                PeerIndexes.GET_ASSIGNMENTS,
                request -> admission.submitPeerRead(
                        VectorStore.class,
                        request.getReplicaId(),
                        store -> store.getIndexes().readAssignments(request)));
        transport.registerHandler(StoreMethods.SEARCH_VECTORS, request -> {
            validateSearch(request);
            return admission.submitRead(VectorStore.class, request.getTarget(), new SearchOperation(request));
        });
        transport.registerHandler(
                StoreMethods.GET_EMBEDDING_STATE,
                request -> admission.submitRead(
                        VectorStore.class, request.getTarget(), new EmbeddingStateRead(request.getDocumentKey())));
        transport.registerHandler(PullServer.PULL_VECTORS, this::handlePull);
        transport.registerHandler(
                PullBatcher.PULL_BATCH, batch -> embedding.pullBatcher().handleBatch(batch, this::handlePull));
    }

    /** Returns the cache that the node's keyword postings share. */
    public SectionCache getSectionCache() {
        return extents.cache;
    }

    public VectorBackupContext getBackupContext() {
        return openStores.backupContext;
    }

    /** Returns an open replica, or throws UNAVAILABLE. */
    public BackupReplica getBackupReplica(long replicaId) {
        return openStores.getStore(replicaId).getBackup();
    }

    private CompletableFuture<PullVectorsResponse> handlePull(PullVectorsRequest request) {
        return openStores.getStore(request.getReplicaId()).getPullServer().handleRequest(request);
    }

    @Override
    public Store openStore(ReplicaHandle replica) {
        long replicaId = replica.getReplicaId();
        String storedModel = embedding.model().findConflictingModel(replica.getDatabase());
        if (storedModel != null) {
            environment.halt(
                    "vector replicaId=" + replicaId + " holds vectors of " + storedModel + ", but this node has "
                            + embedding.model().description() + "; restore embedder.model and embedder.dimensions",
                    null);
        }
        embedding.model().recordModel(replica.getDatabase());
        VectorStore store = new VectorStore(
                replica,
                embedding,
                search,
                openStores,
                read -> Objects.requireNonNull(admission)
                        .submitPeerRead(VectorStore.class, replicaId, _ -> read.get()));
        openStores.addStore(replicaId, store);
        try {
            store.start();
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
        return store;
    }

    /** Refuses the vectors of text queries while {@code cause} returns a description of a model mismatch. */
    public void refuseTextQueriesWhile(Supplier<@Nullable String> cause) {
        modelMismatch = cause;
    }

    public StoredSample.Source getSampleSource() {
        return samples;
    }

    private void validateSearch(SearchVectorsRequest request) {
        // Only a query that a gateway has embedded names a model.
        String mismatch = request.getModel().isEmpty() ? null : modelMismatch.get();
        if (mismatch != null) {
            throw new RpcException(RpcStatus.REJECTED, mismatch);
        }
        int candidateCount = request.getCandidateCount();
        if (candidateCount < 0 || candidateCount > MAX_CANDIDATE_COUNT) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "candidateCount=" + Integer.toUnsignedString(candidateCount) + " exceeds " + MAX_CANDIDATE_COUNT);
        }
        int queryBytes = request.getQueryVector().size();
        boolean otherModel =
                !request.getModel().isEmpty() && !request.getModel().equals(modelName);
        if (candidateCount > 0 && (otherModel || queryBytes != search.codec().getDimensions() * Float.BYTES)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the query has model=" + request.getModel() + " dimensions=" + queryBytes / Float.BYTES
                            + ", but the vectors have " + embedding.model().description());
        }
    }

    private final class SearchOperation implements ReadOperation<VectorStore, SearchVectorsResponse> {
        private final SearchVectorsRequest request;
        private final long arrivalMillis = environment.getClock().getMonotonicMillis();

        SearchOperation(SearchVectorsRequest request) {
            this.request = request;
        }

        @Override
        public ByteString getFirstKey() {
            return request.getWorkspaceKey();
        }

        @Override
        public DocumentFilter getFilter() {
            return request.getFilter();
        }

        @Override
        public boolean isWithinRange(KeyRange range) {
            return KeyRanges.isOverlapping(range, Keys.getPrefixRange(request.getWorkspaceKey()));
        }

        @Override
        public boolean reflectsVersion(VectorStore store, long minVersion) {
            boolean complete =
                    store.getPendingAgeBound(request.getWorkspaceKey()).version() > minVersion;
            // A request without candidates is a gateway's probe, which follows any search that reports lag.
            if (!complete && request.getCandidateCount() > 0) {
                store.expediteChunks(request.getWorkspaceKey(), minVersion);
            }
            return complete;
        }

        @Override
        public ReadCost estimateCost(VectorStore store) {
            return store.estimateSearchCost(request);
        }

        @Override
        public SearchVectorsResponse readRows(VectorStore store, Freshness freshness) {
            return startRead(store, freshness).get();
        }

        @Override
        public Supplier<SearchVectorsResponse> startRead(VectorStore store, Freshness freshness) {
            long waitMillis = Integer.toUnsignedLong(request.getTarget().getMaxWaitMillis());
            long timeoutMillis = Integer.toUnsignedLong(request.getTimeoutMillis());
            long deadlineMillis = timeoutMillis == 0 ? Long.MAX_VALUE : arrivalMillis + waitMillis + timeoutMillis;
            return store.startSearch(request, freshness, deadlineMillis);
        }
    }
}
