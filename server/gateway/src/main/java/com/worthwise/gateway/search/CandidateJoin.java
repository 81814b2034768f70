package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.DocumentMetadata;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns candidates into hits, for all rounds of one search.
 *
 * <p>A candidate becomes a hit only if the version map has its document live at some version V, a metadata row at V or
 * later lists its hash and passes the filter, and the text store has that hash. The first such row is pinned, so a
 * document has one version in the response. Each step runs after the previous one has completed, so no lock is needed.
 */
final class CandidateJoin {
    /** How long to wait for a text or metadata shard whose replicas are all behind the version map, unless half of the remaining time is longer. */
    private static final long LAG_WAIT_MILLIS = 1000;

    private static final long MAX_CHECK_AGE_MILLIS = 1000;

    /** The least time for a read, so that a scan that ends just before the deadline is not wasted. */
    private static final long MIN_READ_MILLIS = 100;

    /** What a hit on the title of a document without chunks refers to. */
    private static final ChunkList ONE_EMPTY_CHUNK =
            new ChunkList.Builder(new byte[0]).addChunk(0, 0).build();

    private final ShardPlan plan;
    private final SearchContext context;
    private final DocumentFilter filter;
    private final SearchMemory memory;
    private final PhaseTimer timer;
    private final long deadlineMillis;
    private final boolean hasSeveralShards;
    private final Map<ByteString, DocumentState> documentsByKey = new HashMap<>();
    private final Set<Long> missingShardIds = new HashSet<>();
    private final List<Freshness> freshnessLimits = new ArrayList<>();
    private final AtomicReference<CompletableFuture<?>> lastLargeRead =
            new AtomicReference<>(CompletableFuture.completedFuture(null));
    private @Nullable CheckVersionsResponse latestCheck;
    private long latestCheckMillis;

    /** A row and the freshness that was read before it. The freshness is null if the shard did not answer. */
    private static final class DocumentState {
        final ByteString key;
        final long candidateVersion;
        long liveVersion;
        DocumentMetadata row = DocumentMetadata.getDefaultInstance();

        @Nullable
        Freshness freshness;

        @Nullable
        ChunkList visibleChunks;

        DocumentState(ByteString key, long candidateVersion) {
            this.candidateVersion = candidateVersion;
            this.key = key;
        }

        /** An absent row at a replica that has reached the live version means that a later delete removed it. */
        boolean isLagging() {
            return row.getVersion() < liveVersion && freshness != null && freshness.getVersion() < liveVersion;
        }
    }

    private static final class ChunkState {
        final Candidate candidate;
        final DocumentState document;
        int chunkIndex = -1;
        ByteString text = ByteString.EMPTY;

        @Nullable
        Freshness freshness;

        ChunkState(Candidate candidate, DocumentState document) {
            this.candidate = candidate;
            this.document = document;
        }

        /** Returns false for the title of a document without chunks. */
        boolean needsText() {
            return !candidate.getChunkHash().isEmpty();
        }

        /** Missing text at a replica that has reached the pinned version means that a later edit removed it. */
        boolean isLagging() {
            return chunkIndex >= 0
                    && text.isEmpty()
                    && freshness != null
                    && freshness.getVersion() < document.row.getVersion();
        }
    }

    CandidateJoin(ShardPlan plan, DocumentFilter filter, SearchMemory memory, PhaseTimer timer, long deadlineMillis) {
        this.timer = timer;
        this.memory = memory;
        this.plan = plan;
        this.filter = filter;
        this.deadlineMillis = deadlineMillis;
        context = plan.context();
        hasSeveralShards = plan.listShards(Role.METADATA).size() > 1
                || plan.listShards(Role.TEXT).size() > 1;
    }

    /** Returns the freshness of each text or metadata shard that lagged or failed at the cost of a candidate. */
    List<Freshness> getFreshnessLimits() {
        return freshnessLimits;
    }

    boolean hasCheckedVersions() {
        return latestCheck != null;
    }

    WorkspaceState getWorkspace() {
        return Objects.requireNonNull(latestCheck).getWorkspace();
    }

    CheckVersionsResponse getLatestCheck() {
        return Objects.requireNonNull(latestCheck);
    }

    long estimateLogTimeMillis() {
        return Objects.requireNonNull(latestCheck).getLogTimeMillis() + context.getNowMillis() - latestCheckMillis;
    }

    /** Returns the hits among {@code candidates}, in their order. It fails without the version map, or with MOVED or OVERLOADED. */
    CompletableFuture<List<Hit>> joinCandidates(List<Candidate> candidates) {
        // Later rounds read many texts that are dropped, and a hit would keep their whole response reachable.
        boolean laterRound = hasCheckedVersions();
        List<DocumentState> newDocuments = new ArrayList<>();
        List<ChunkState> chunks = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            DocumentState document = documentsByKey.get(candidate.getDocumentKey());
            if (document == null) {
                document = new DocumentState(candidate.getDocumentKey(), candidate.getVersion());
                documentsByKey.put(document.key, document);
                newDocuments.add(document);
            }
            chunks.add(new ChunkState(candidate, document));
        }
        long readDeadlineMillis = getReadDeadlineMillis(Long.MAX_VALUE);
        return CompletableFuture.allOf(
                        checkVersions(newDocuments),
                        readMetadata(newDocuments, readDeadlineMillis, false),
                        readTexts(selectItems(chunks, ChunkState::needsText), readDeadlineMillis, false))
                .thenCompose(_ -> {
                    List<DocumentState> lagging = selectItems(newDocuments, DocumentState::isLagging);
                    return lagging.isEmpty()
                            ? finishJoin(newDocuments, chunks, laterRound)
                            : readMetadata(lagging, getLagDeadlineMillis(), true)
                                    .thenCompose(_ -> finishJoin(newDocuments, chunks, laterRound));
                });
    }

    /** Pins the rows, and waits for the text replicas that are behind them. */
    private CompletableFuture<List<Hit>> finishJoin(
            List<DocumentState> newDocuments, List<ChunkState> chunks, boolean laterRound) {
        for (DocumentState document : newDocuments) {
            pinMetadata(document);
        }
        for (ChunkState chunk : chunks) {
            locateChunk(chunk);
        }
        List<ChunkState> lagging = selectItems(chunks, ChunkState::isLagging);
        return lagging.isEmpty()
                ? CompletableFuture.completedFuture(collectHits(newDocuments, chunks, laterRound))
                : readTexts(lagging, getLagDeadlineMillis(), true)
                        .thenApply(_ -> collectHits(newDocuments, chunks, laterRound));
    }

    private List<Hit> collectHits(List<DocumentState> newDocuments, List<ChunkState> chunks, boolean laterRound) {
        List<Hit> hits = new ArrayList<>(chunks.size());
        for (ChunkState chunk : chunks) {
            decideChunk(chunk, hits);
        }
        memory.settleMetadata(newDocuments.size(), sumRowBytes(newDocuments));
        if (laterRound) {
            hits.replaceAll(Hit::copyText);
        }
        return hits;
    }

    private CompletableFuture<?> checkVersions(List<DocumentState> documents) {
        if (documents.isEmpty() && latestCheck != null) {
            timer.startPhase(PhaseTimer.Phase.JOIN);
            return CompletableFuture.completedFuture(null);
        }
        timer.startPhase(PhaseTimer.Phase.CHECK);
        long sentMillis = context.getNowMillis();
        List<Long> candidateVersions = new ArrayList<>(documents.size());
        for (DocumentState document : documents) {
            candidateVersions.add(document.candidateVersion);
        }
        return context.partitionReader()
                .checkVersions(
                        plan.workspaceKey(),
                        listKeys(documents),
                        candidateVersions,
                        context.confirmation(),
                        Math.max(MIN_READ_MILLIS, deadlineMillis - sentMillis))
                .thenAccept(check -> {
                    timer.startPhase(PhaseTimer.Phase.JOIN);
                    latestCheck = check;
                    // The leader read its log time after the last attempt was sent, so this overstates the time since.
                    latestCheckMillis = Math.max(sentMillis, context.getNowMillis() - MAX_CHECK_AGE_MILLIS);
                    for (int index = 0; index < documents.size(); index++) {
                        documents.get(index).liveVersion = check.getVersions(index);
                    }
                });
    }

    private CompletableFuture<?> readMetadata(List<DocumentState> documents, long readDeadlineMillis, boolean waiting) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (Map.Entry<ShardDescriptor, List<DocumentState>> entry :
                plan.groupByShard(Role.METADATA, documents, document -> document.key)) {
            List<DocumentState> group = entry.getValue();
            long minVersion = waiting
                    ? group.stream()
                            .mapToLong(document -> document.liveVersion)
                            .max()
                            .orElse(0)
                    : 0;
            reads.add(readRows(
                    entry.getKey(),
                    group,
                    minVersion,
                    readDeadlineMillis,
                    SearchMemory.estimateMetadataBytes(group.size()),
                    sumRowBytes(group)));
        }
        return waitForReads(reads);
    }

    /**
     * Reserves {@code maxBytes} before the rows arrive, and asks again if they are larger. {@code countedBytes} is the size
     * with which the rows of {@code group} already count against the limit of the search.
     */
    private CompletableFuture<?> readRows(
            ShardDescriptor shard,
            List<DocumentState> group,
            long minVersion,
            long readDeadlineMillis,
            long maxBytes,
            long countedBytes) {
        memory.reserveMetadata(maxBytes);
        AtomicLong requiredBytes = new AtomicLong();
        Supplier<CompletableFuture<?>> read = () -> readShard(
                shard,
                ShardRequest.forMetadata(listKeys(group), filter, maxBytes),
                minVersion,
                readDeadlineMillis,
                response -> {
                    requiredBytes.set(response.getRequiredBytes());
                    for (int index = 0; index < response.getRowsCount(); index++) {
                        group.get(index).row = response.getRows(index);
                        group.get(index).freshness = response.getFreshness();
                    }
                    memory.countMetadata(
                            (requiredBytes.get() == 0 ? sumRowBytes(group) : requiredBytes.get()) - countedBytes);
                });
        return (maxBytes < StoreMethods.MIN_CHARGED_RESPONSE_BYTES ? read.get() : enqueueLargeRead(read))
                .thenCompose(_ -> {
                    long rowBytes = requiredBytes.get();
                    if (rowBytes == 0) {
                        return CompletableFuture.completedFuture(null);
                    }
                    memory.reserveMetadata(-maxBytes);
                    return readRows(shard, group, minVersion, readDeadlineMillis, rowBytes * 9 / 8, rowBytes);
                });
    }

    private static CompletableFuture<?> waitForReads(List<CompletableFuture<?>> reads) {
        return reads.size() == 1
                ? reads.getFirst()
                : CompletableFuture.allOf(reads.toArray(new CompletableFuture<?>[0]));
    }

    private static long sumRowBytes(List<DocumentState> documents) {
        long rowBytes = 0;
        for (DocumentState document : documents) {
            rowBytes += document.row.getSerializedSize();
        }
        return rowBytes;
    }

    /** A store admits only one read above its budget at a time, so concurrent reads of one search would refuse each other. */
    private CompletableFuture<?> enqueueLargeRead(Supplier<CompletableFuture<?>> read) {
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        return lastLargeRead
                .getAndSet(finished)
                .thenCompose(_ -> read.get())
                .whenComplete((_, _) -> finished.complete(true));
    }

    private CompletableFuture<?> readTexts(List<ChunkState> chunks, long readDeadlineMillis, boolean waiting) {
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (Map.Entry<ShardDescriptor, List<ChunkState>> entry :
                plan.groupByShard(Role.TEXT, chunks, chunk -> chunk.document.key)) {
            List<ChunkState> group = entry.getValue();
            long minVersion = waiting
                    ? group.stream()
                            .mapToLong(chunk -> chunk.document.row.getVersion())
                            .max()
                            .orElse(0)
                    : 0;
            List<ChunkReference> references = new ArrayList<>(group.size());
            for (ChunkState chunk : group) {
                references.add(ChunkReference.newBuilder()
                        .setDocumentKey(chunk.document.key)
                        .setChunkHash(chunk.candidate.getChunkHash())
                        .build());
            }
            reads.add(readShard(
                    entry.getKey(), ShardRequest.forTexts(references), minVersion, readDeadlineMillis, response -> {
                        for (int index = 0; index < group.size(); index++) {
                            group.get(index).text = response.getTexts(index);
                            group.get(index).freshness = response.getFreshness();
                        }
                    }));
        }
        return waitForReads(reads);
    }

    /** The reads of one step complete concurrently, but each one's {@code onResponse} writes its own fields only. */
    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<?> readShard(
            ShardDescriptor shard,
            ShardRequest<Q, R> request,
            long minVersion,
            long readDeadlineMillis,
            Consumer<R> onResponse) {
        synchronized (this) {
            if (missingShardIds.contains(shard.getShardId())) {
                return CompletableFuture.completedFuture(null);
            }
        }
        return plan.readShard(shard, request, minVersion, readDeadlineMillis).thenAccept(answer -> {
            R response = answer.response();
            if (response != null) {
                onResponse.accept(response);
                return;
            }
            RpcException failure = answer.failure();
            if (failure != null && failure.getStatus() == RpcStatus.OVERLOADED) {
                throw failure;
            }
            synchronized (this) {
                missingShardIds.add(shard.getShardId());
                freshnessLimits.add(answer.freshness());
            }
        });
    }

    private void pinMetadata(DocumentState document) {
        DocumentMetadata row = document.row;
        if (document.liveVersion > 0 && row.getVersion() >= document.liveVersion) {
            document.visibleChunks = new ChunkList(row.getChunkList());
        }
    }

    private static void locateChunk(ChunkState chunk) {
        ChunkList visibleChunks = chunk.document.visibleChunks;
        if (visibleChunks != null && chunk.needsText()) {
            chunk.chunkIndex = visibleChunks.findChunk(ChunkHash.fromBytes(chunk.candidate.getChunkHash()));
        }
    }

    private void decideChunk(ChunkState chunk, List<Hit> hits) {
        DocumentState document = chunk.document;
        if (document.visibleChunks != null && chunk.chunkIndex >= 0 && !chunk.text.isEmpty()) {
            hits.add(new Hit(chunk.candidate, document.row, document.visibleChunks, chunk.chunkIndex, chunk.text));
            return;
        }
        // A row that does not pass the filter has no chunks either, but also no title.
        if (!chunk.needsText()
                && document.visibleChunks != null
                && document.visibleChunks.getChunkCount() == 0
                && !document.row.getTitleAndAttributes().isEmpty()) {
            hits.add(new Hit(chunk.candidate, document.row, ONE_EMPTY_CHUNK, 0, ByteString.EMPTY));
            return;
        }
        boolean lagging = document.isLagging() || chunk.isLagging();
        if (lagging) {
            freshnessLimits.add(Objects.requireNonNull(document.isLagging() ? document.freshness : chunk.freshness));
        }
        boolean unanswered = document.liveVersion > 0
                && (document.freshness == null || (chunk.needsText() && chunk.freshness == null));
        context.metrics()
                .countEvent(
                        lagging || unanswered
                                ? GatewayMetrics.Event.UNRESOLVED_CANDIDATE
                                : GatewayMetrics.Event.STALE_CANDIDATE);
    }

    private long getLagDeadlineMillis() {
        return getReadDeadlineMillis(Math.max(LAG_WAIT_MILLIS, (deadlineMillis - context.getNowMillis()) / 2));
    }

    /** Where another shard could replace the candidates of one that does not answer, leaves a quarter of the time. */
    private long getReadDeadlineMillis(long maxWaitMillis) {
        long nowMillis = context.getNowMillis();
        long remainingMillis = deadlineMillis - nowMillis;
        return nowMillis
                + Math.clamp(
                        hasSeveralShards ? remainingMillis * 3 / 4 : remainingMillis, MIN_READ_MILLIS, maxWaitMillis);
    }

    private static List<ByteString> listKeys(List<DocumentState> documents) {
        List<ByteString> keys = new ArrayList<>(documents.size());
        for (DocumentState document : documents) {
            keys.add(document.key);
        }
        return keys;
    }

    private static <T> List<T> selectItems(List<T> items, Predicate<T> predicate) {
        List<T> selected = new ArrayList<>();
        for (T item : items) {
            if (predicate.test(item)) {
                selected.add(item);
            }
        }
        return selected;
    }
}
