package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.index.KernelSelection;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.KeywordChunks;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.VectorCapacity;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.node.NodeContext;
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
import com.worthwise.vector.embedding.BackfillGate;
import com.worthwise.vector.embedding.BackfillSignals;
import com.worthwise.vector.embedding.EmbeddingContext;
import com.worthwise.vector.embedding.EmbeddingScheduler;
import com.worthwise.vector.embedding.PullBatcher;
import com.worthwise.vector.embedding.PullServer;
import com.worthwise.vector.extent.ExtentContext;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.extent.ExtentMigration;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.message.ReadSamplesRequest;
import com.worthwise.vector.message.ReadSamplesResponse;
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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The vector store of one node. Its replicas share one index cache, and those of one embedder a {@link VectorModel}. Thread-safe. */
public final class VectorStoreFactory implements StoreFactory {
    private static final double INDEX_REBUILD_CORE_SHARE = 0.125;

    /** A replica does not serve until the indexes of its large workspaces are loaded. */
    private static final double INDEX_LOAD_CORE_SHARE = 0.5;

    private static final int MAX_INDEX_LOAD_COUNT = 3;
    private static final double INDEX_ENCODING_CORE_SHARE = 0.25;

    /** Indexes may take all of the memory for codes, and the cache of extents then exceeds it by this share. */
    private static final double MIN_CODE_CACHE_SHARE = 0.05;

    /** Of the memory for codes, on a node with other roles. Its searches of keywords and small workspaces need the rest as a cache. */
    private static final double PREFERRED_INDEX_SHARE = 2.0 / 3;
    /** A chunk takes about one byte of disk for each dimension, and this many for its hash and rows. */
    private static final int FIXED_CHUNK_BYTES = 200;

    private static final int MIGRATION_BATCH_BYTES = 32 << 20;
    private static final int MAX_CANDIDATE_COUNT = 1 << 17;

    private final NodeEnvironment environment;
    private final Map<String, VectorModel> modelsByEmbedder = new TreeMap<>();
    private final PullBatcher pullBatcher;
    private final ExtentContext extents;
    private final OpenStores openStores;
    private volatile @Nullable ReadAdmission admission;

    /** {@code embedders} has at least one entry. Its keys are the names that shards have. */
    public VectorStoreFactory(NodeContext context, SortedMap<String, Embedder> embedders) {
        environment = context.environment();
        Settings settings = environment.getSettings();
        VectorMetrics metrics = new VectorMetrics(environment.getMeterRegistry());
        VectorCodec codec = new VectorCodec(embedders.firstEntry().getValue().getDimensions());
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
        SearchContext search = new SearchContext(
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
                new AtomicBoolean(),
                environment.getDisk(),
                environment.getTransport(),
                environment.getClock(),
                environment::reportDefect,
                metrics);
        MemoryGovernor governor = environment.getMemoryGovernor();
        cache.limitAdmission(governor::getAdmittedIndexBytes);
        governor.setIndexes(cache);
        extents = new ExtentContext(
                environment.getDisk(),
                environment.getBackgroundExecutor(),
                environment.createWorkerPool(0),
                codec,
                () -> Math.max(minCodeCacheBytes, cache.computeExtentCacheBytes(governor.getUnavailableCacheBytes())),
                environment.getMemoryPlan().getBytes(HeapBudget.VECTOR_BUFFERS),
                settings.get(VectorSettings.CACHE_THRESHOLD),
                metrics);
        extents.cache.setMinCapacity(cache::getSectionBytes);
        governor.addListener(extents::evictExcessSections);
        openStores = new OpenStores(settings.get(VectorSettings.MAX_RESIDENT_CHUNKS));
        pullBatcher = new PullBatcher(environment, settings.get(VectorSettings.OWNER_TIMEOUT));
        BackfillSignals signals =
                new BackfillSignals(environment.getClock(), settings.get(VectorSettings.COALESCING_INTERVAL));
        embedders.forEach((name, embedder) -> {
            EmbeddingContext embedding = createEmbeddingContext(context, name, embedder, signals, metrics);
            modelsByEmbedder.put(
                    name,
                    new VectorModel(
                            embedder.getModel(),
                            embedding,
                            search.withCodec(embedding.codec()),
                            new ExtentContext(extents, embedding.codec(), search.cacheThreshold()),
                            openStores));
        });
        VectorCapacity capacity = describeCapacity(
                cache.getCapacityBytes(),
                cacheBytes > 0 || plan.vectorOnly() ? 0 : (long) (PREFERRED_INDEX_SHARE * (double) codeCacheBytes),
                embedders);
        context.controllerLink().addParticipant(new ControllerLink.Participant() {
            @Override
            public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
                heartbeat.setVectorCapacity(capacity);
            }

            @Override
            public void handleHeartbeatFailure() {
                signals.recordCongestion();
            }

            @Override
            public void handleHeartbeatResponse(HeartbeatResponse response) {
                signals.setRateLimit(response.getBackfillChunksPerSecond());
                if (response.getBackfillYields()) {
                    signals.recordCongestion();
                }
            }
        });
    }

    private EmbeddingContext createEmbeddingContext(
            NodeContext context, String name, Embedder embedder, BackfillSignals signals, VectorMetrics metrics) {
        Settings settings = environment.getSettings();
        VectorCodec codec = new VectorCodec(embedder.getDimensions());
        EmbeddingScheduler scheduler = new EmbeddingScheduler(
                embedder, codec, environment, settings.get(VectorSettings.MAX_CONCURRENT_EMBEDDER_CALLS), metrics);
        return new EmbeddingContext(
                context,
                scheduler,
                new BackfillGate(scheduler, embedder.getMaxBatchInputs(), signals, environment),
                signals,
                pullBatcher,
                codec,
                ModelIdentity.describeModel(name, embedder.getModel(), codec),
                settings.get(VectorSettings.OWNER_TIMEOUT),
                settings.get(VectorSettings.COALESCING_INTERVAL),
                metrics);
    }

    private static VectorCapacity describeCapacity(
            long indexBytes, long preferredIndexBytes, Map<String, Embedder> embedders) {
        VectorCapacity.Builder capacity =
                VectorCapacity.newBuilder().setIndexBytes(indexBytes).setPreferredIndexBytes(preferredIndexBytes);
        embedders.forEach((name, embedder) -> {
            int chunkBytes = FIXED_CHUNK_BYTES + Math.ceilDiv(embedder.getDimensions(), Long.SIZE) * Long.SIZE;
            capacity.putChunkBytesByEmbedder(name, chunkBytes)
                    .setChunkBytes(Math.max(chunkBytes, capacity.getChunkBytes()));
        });
        return capacity.build();
    }

    /** Switches this process to the SIMD kernels once they are compiled. It blocks for seconds, and needs a real clock. */
    public static void selectKernels(NodeEnvironment environment, Runnable pause) {
        VectorCodec codec = new VectorCodec(EmbedderSettings.describeModels(environment.getSettings())
                .getFirst()
                .getDimensions());
        List<String> names = KernelSelection.selectKernels(codec, environment.getClock()::getMonotonicNanos, pause);
        LoggerFactory.getLogger(VectorStoreFactory.class).info("vector kernels selected: simdKernels={}", names);
    }

    @Override
    public Role getRole() {
        return Role.VECTOR;
    }

    @Override
    public RowFormat getRowFormat() {
        return createRowFormat(
                modelsByEmbedder.values().iterator().next().search.codec());
    }

    private static RowFormat createRowFormat(VectorCodec codec) {
        return new RowFormat(
                StoredFormat.VECTOR_ROWS,
                Map.of(
                        1,
                        new ExtentMigration(codec, MIGRATION_BATCH_BYTES),
                        2,
                        RowMigration.COMPATIBLE,
                        3,
                        RowMigration.COMPATIBLE));
    }

    @Override
    public boolean supportsEmbedder(String embedder) {
        return modelsByEmbedder.containsKey(embedder);
    }

    @Override
    public Database openDatabase(Disk disk, String path, List<Table> tables) {
        return openDatabase(disk, path, tables, EmbedderNames.DEFAULT);
    }

    @Override
    public Database openDatabase(Disk disk, String path, List<Table> tables, String embedder) {
        VectorModel model = getModel(embedder);
        return new ExtentDatabase(model.extents, createRowFormat(model.search.codec()), path, tables);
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
        modelsByEmbedder.values().forEach(model -> model.samples.setAdmission(admission));
        transport.registerHandler(ModelSamples.READ_SAMPLES, this::readSamples);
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
        transport.registerHandler(
                PeerIndexes.GET_INDEX_STATE,
                request -> CompletableFuture.completedFuture(openStores
                        .getStore(request.getReplicaId())
                        .getIndexes()
                        .readIndexState(request.getWorkspaceKey())));
        transport.registerHandler(StoreMethods.SEARCH_VECTORS, request -> {
            validateSearch(request);
            return admission.submitRead(VectorStore.class, request.getTarget(), new SearchOperation(request));
        });
        transport.registerHandler(
                StoreMethods.GET_EMBEDDING_STATE,
                request -> admission.submitRead(
                        VectorStore.class, request.getTarget(), new EmbeddingStateRead(request.getDocumentKey())));
        transport.registerHandler(PullServer.PULL_VECTORS, this::handlePull);
        transport.registerHandler(PullBatcher.PULL_BATCH, batch -> pullBatcher.handleBatch(batch, this::handlePull));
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
        String embedder = replica.getShard().getEmbedder();
        VectorModel model = getModel(embedder);
        EmbeddingContext embedding = model.embedding;
        String storedModel = embedding.model().findConflictingModel(replica.getDatabase());
        if (storedModel != null) {
            environment.halt(
                    "vector replicaId=" + replicaId + " holds vectors of " + storedModel + ", but this node has "
                            + embedding.model().description() + "; restore "
                            + EmbedderNames.formatKey(embedder, "model") + " and "
                            + EmbedderNames.formatKey(embedder, "dimensions"),
                    null);
        }
        embedding.model().recordModel(replica.getDatabase());
        VectorStore store = new VectorStore(
                replica,
                model,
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

    /** Returns the model of {@code embedder}, which must be among those of the constructor. */
    public VectorModel getModel(String embedder) {
        return Objects.requireNonNull(modelsByEmbedder.get(embedder), embedder);
    }

    private CompletableFuture<ReadSamplesResponse> readSamples(ReadSamplesRequest request) {
        for (VectorModel model : modelsByEmbedder.values()) {
            if (model.embedding.model().description().equals(request.getModelIdentity())) {
                return model.samples.sampleReplicas();
            }
        }
        throw new RpcException(RpcStatus.REJECTED, "the peer has no embedder with " + request.getModelIdentity());
    }

    private static void validateSearch(SearchVectorsRequest request) {
        KeywordChunks keywords = request.getKeywordChunks();
        if (keywords.getDocumentHashesCount() != keywords.getScoresCount()
                || keywords.getChunkTagsCount() != keywords.getScoresCount()) {
            throw new RpcException(RpcStatus.REJECTED, "the lists of keywordChunks differ in length");
        }
        int candidateCount = request.getCandidateCount();
        if (candidateCount < 0 || candidateCount > MAX_CANDIDATE_COUNT) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "candidateCount=" + Integer.toUnsignedString(candidateCount) + " exceeds " + MAX_CANDIDATE_COUNT);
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
            store.getModel().validateQuery(request);
            long waitMillis = Integer.toUnsignedLong(request.getTarget().getMaxWaitMillis());
            long timeoutMillis = Integer.toUnsignedLong(request.getTimeoutMillis());
            long deadlineMillis = timeoutMillis == 0 ? Long.MAX_VALUE : arrivalMillis + waitMillis + timeoutMillis;
            return store.startSearch(request, freshness, deadlineMillis);
        }
    }
}
