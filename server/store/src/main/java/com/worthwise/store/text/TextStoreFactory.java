package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.GetChunkTextsResponse;
import com.worthwise.protocol.message.GetStoredDocumentRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.store.ReadAdmission;
import com.worthwise.store.ReadOperation;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.StoreFactory;
import com.worthwise.store.postings.PostingsDatabase;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Plugs the text store into the replica runtime. */
public final class TextStoreFactory implements StoreFactory {
    /** The share of the node's cores that builds the postings of existing documents. */
    public static final double BACKFILL_CORE_SHARE = 0.25;

    private final KeywordContext keywordContext;
    /** All replicas of the node share it. */
    private final ValueCache chunkCache;

    /** {@code sharedCache} is that of the node's vector store, if it has one. */
    public TextStoreFactory(NodeEnvironment environment, @Nullable SectionCache sharedCache) {
        keywordContext = new KeywordContext(environment, sharedCache);
        chunkCache = environment.getDisk().createValueCache();
    }

    @Override
    public Role getRole() {
        return Role.TEXT;
    }

    @Override
    public RowFormat getRowFormat() {
        return new RowFormat(
                StoredFormat.TEXT_ROWS,
                Map.of(1, new BlockMigration(), 2, RowMigration.COMPATIBLE, 3, RowMigration.COMPATIBLE));
    }

    @Override
    public Table getDocumentTable() {
        return TextStore.DOCUMENTS;
    }

    @Override
    public List<Table> getDetailTables() {
        return List.of(TextStore.TEXTS);
    }

    @Override
    public List<Table> getLocalTables() {
        return PostingsDatabase.LOCAL_TABLES;
    }

    @Override
    public Database openDatabase(Disk disk, String path, List<Table> tables) {
        return PostingsDatabase.openDatabase(keywordContext.postings, getRowFormat(), path, tables);
    }

    @Override
    public void addDerivedData(Database database, WriteBatch copiedRows) {
        new DocumentIndexer((PostingsDatabase) database, keywordContext.indexedChunks).indexCopiedRows(copiedRows);
    }

    @Override
    public long estimateDerivedBytes(ByteString key, ByteString documentRow) {
        return PostingsSize.estimateStoredDocument(key, documentRow);
    }

    @Override
    public void registerHandlers(Transport transport, ReadAdmission admission) {
        transport.registerHandler(
                StoreMethods.GET_CHUNK_TEXTS,
                request -> admission.submitRead(
                        SearchableTextStore.class, request.getTarget(), new ChunkRead(request.getChunksList())));
        transport.registerHandler(
                StoreMethods.GET_CONTEXTS,
                request ->
                        admission.submitRead(SearchableTextStore.class, request.getTarget(), new ContextRead(request)));
        transport.registerHandler(
                StoreMethods.GET_STORED_DOCUMENT,
                request -> admission.isReplicaAbsent(request.getReplicaId())
                        ? CompletableFuture.completedFuture(Change.getDefaultInstance())
                        : readStoredDocument(admission, request));
        transport.registerHandler(
                StoreMethods.SEARCH_KEYWORDS,
                request -> admission.submitRead(
                        SearchableTextStore.class,
                        request.getTarget(),
                        new KeywordRead(
                                request, keywordContext, keywordContext.getNowMillis() + request.getTimeoutMillis())));
    }

    @Override
    public Store openStore(ReplicaHandle replica) {
        return new SearchableTextStore(replica, chunkCache, keywordContext);
    }

    private record ChunkRead(List<ChunkReference> chunks)
            implements ReadOperation<SearchableTextStore, GetChunkTextsResponse> {
        @Override
        public ByteString getFirstKey() {
            return chunks.isEmpty() ? ByteString.EMPTY : chunks.getFirst().getDocumentKey();
        }

        @Override
        public boolean isWithinRange(KeyRange range) {
            for (ChunkReference chunk : chunks) {
                if (!KeyRanges.containsKey(range, chunk.getDocumentKey())) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public GetChunkTextsResponse readRows(SearchableTextStore store, Freshness freshness) {
            return GetChunkTextsResponse.newBuilder()
                    .setFreshness(freshness)
                    .addAllTexts(store.getRows().readChunks(chunks))
                    .build();
        }
    }

    private static CompletableFuture<Change> readStoredDocument(
            ReadAdmission admission, GetStoredDocumentRequest request) {
        boolean applied =
                admission.hasAppliedVersion(request.getReplicaId(), request.getDocumentKey(), request.getVersion());
        return admission.submitPeerRead(SearchableTextStore.class, request.getReplicaId(), store -> {
            Change document = store.getRows().readDocument(request.getDocumentKey());
            return applied && document.getVersion() == 0
                    ? Change.newBuilder()
                            .setKind(Change.Kind.DOCUMENT_TOMBSTONE)
                            .build()
                    : document;
        });
    }
}
