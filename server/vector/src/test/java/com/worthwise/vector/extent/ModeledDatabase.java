package com.worthwise.vector.extent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An {@link ExtentDatabase} together with a model of the documents that it should hold. */
final class ModeledDatabase {
    static final String PATH = "replica";
    static final VectorCodec CODEC = new VectorCodec(128);

    /** {@code storedSeeds} are those of {@code chunkSeeds} whose vectors were written. */
    record Document(long version, String reader, Set<Integer> chunkSeeds, Set<Integer> storedSeeds) {
        byte[] encodeRow() {
            return DocumentRow.encodeRow(
                    Change.newBuilder()
                            .setVersion(version)
                            .addAllReaders(reader.isEmpty() ? List.of() : List.of(reader))
                            .build(),
                    0,
                    chunkSeeds.stream().map(ModeledDatabase::createHash).toList());
        }
    }

    record Hit(ByteString documentKey, int chunkSeed, long version) {}

    final ExtentContext context;
    final VectorMetrics metrics;
    final NavigableMap<ByteString, Document> documents = new TreeMap<>(Keys::compareKeys);
    final ExtentDatabase database;
    private long version;

    ModeledDatabase(Disk disk, Executor executor, long cacheBytes, long bufferBytes) {
        this(
                new ExtentContext(
                        disk,
                        executor,
                        executor,
                        CODEC,
                        () -> cacheBytes,
                        bufferBytes,
                        Integer.MAX_VALUE,
                        new VectorMetrics(new SimpleMeterRegistry())),
                PATH);
    }

    ModeledDatabase(ExtentContext context, String path) {
        this.context = context;
        metrics = context.vectorMetrics;
        RowFormat format = new RowFormat(
                StoredFormat.VECTOR_ROWS,
                Map.of(1, new ExtentMigration(CODEC, 20_000), 2, RowMigration.COMPATIBLE, 3, RowMigration.COMPATIBLE));
        database = new ExtentDatabase(context, format, path, List.of(VectorTables.DOCUMENTS, VectorTables.SAMPLES));
    }

    /** The first 20 documents have equal hashes in pairs. */
    static ByteString createKey(String workspaceId, int documentIndex) {
        ByteString workspaceKey = createWorkspaceKey(workspaceId);
        byte[] key = Keys.createDocumentKey(workspaceKey, "page" + documentIndex + ".")
                .toByteArray();
        ByteBuffer.wrap(key)
                .putLong(
                        workspaceKey.size(),
                        FakeEmbedding.mixBits(documentIndex < 20 ? documentIndex / 2 : documentIndex));
        return ByteString.copyFrom(key);
    }

    /** The workspaces {@code w4} and {@code w5} have the hash of {@code w0}. */
    static ByteString createWorkspaceKey(String workspaceId) {
        String hashedId = Set.of("w4", "w5").contains(workspaceId) ? "w0" : workspaceId;
        return Keys.createWorkspaceKey(hashedId)
                .substring(0, Long.BYTES)
                .concat(Keys.createWorkspaceKey(workspaceId).substring(Long.BYTES));
    }

    static ChunkHash createHash(int seed) {
        return new ChunkHash(FakeEmbedding.mixBits(seed + 1L), seed);
    }

    static float[] createVector(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        float[] vector = new float[CODEC.getDimensions()];
        for (int index = 0; index < vector.length; index++) {
            vector[index] = (float) random.nextGaussian();
        }
        return vector;
    }

    static byte[] createValue(int seed) {
        return VectorRows.createValue(createHash(seed), ByteString.copyFrom(CODEC.encodeVector(createVector(seed))));
    }

    void putDocument(ByteString key, String reader, IntStream chunkSeeds) {
        Set<Integer> seeds = new TreeSet<>(chunkSeeds.boxed().toList());
        Set<Integer> storedSeeds =
                new TreeSet<>(documents.containsKey(key) ? documents.get(key).storedSeeds : Set.of());
        storedSeeds.retainAll(seeds);
        documents.put(key, new Document(++version, reader, seeds, storedSeeds));
        writeBatch(batch -> batch.put(
                VectorTables.DOCUMENTS, key.toByteArray(), documents.get(key).encodeRow()));
    }

    void storeVectors(ByteString key) {
        Document document = documents.get(key);
        documents.put(key, new Document(document.version, document.reader, document.chunkSeeds, document.chunkSeeds));
        writeBatch(batch -> document.chunkSeeds.stream()
                .filter(seed -> !document.storedSeeds.contains(seed))
                .forEach(seed -> batch.put(
                        VectorTables.VECTORS, VectorRows.createKey(key, createHash(seed)), createValue(seed))));
    }

    /** Writes documents of eight chunks in key order. The seed of a chunk is its index in the workspace. */
    void importDocuments(String workspaceId, int documentCount) {
        IntStream.range(0, documentCount)
                .boxed()
                .sorted(Comparator.comparing(index -> createKey(workspaceId, index), Keys::compareKeys))
                .forEach(index -> {
                    ByteString key = createKey(workspaceId, index);
                    Set<Integer> seeds = new TreeSet<>(
                            IntStream.range(8 * index, 8 * index + 8).boxed().toList());
                    documents.put(key, new Document(++version, "*", seeds, seeds));
                    writeBatch(batch -> {
                        batch.put(
                                VectorTables.DOCUMENTS,
                                key.toByteArray(),
                                documents.get(key).encodeRow());
                        seeds.forEach(seed -> batch.put(
                                VectorTables.VECTORS, VectorRows.createKey(key, createHash(seed)), createValue(seed)));
                    });
                });
    }

    void deleteDocument(ByteString key) {
        Document document = documents.remove(key);
        writeBatch(batch -> {
            batch.delete(VectorTables.DOCUMENTS, key.toByteArray());
            document.chunkSeeds.forEach(
                    seed -> batch.delete(VectorTables.VECTORS, VectorRows.createKey(key, createHash(seed))));
        });
    }

    void deleteWorkspace(String workspaceId) {
        ByteString workspaceKey = createWorkspaceKey(workspaceId);
        documents.keySet().removeIf(key -> key.startsWith(workspaceKey));
        writeBatch(batch -> List.of(VectorTables.DOCUMENTS, VectorTables.VECTORS)
                .forEach(table ->
                        batch.deleteRange(table, workspaceKey.toByteArray(), VectorTables.getPrefixEnd(workspaceKey))));
    }

    /** Returns the best hits for the vector of {@code querySeed} among the documents of {@code reader}, best first. */
    List<Hit> searchWorkspace(String workspaceId, String reader, int querySeed, int candidateCount, boolean exact) {
        return searchWorkspace(workspaceId, reader, querySeed, candidateCount, exact, null);
    }

    List<Hit> searchWorkspace(
            String workspaceId,
            String reader,
            int querySeed,
            int candidateCount,
            boolean exact,
            @Nullable ScoreEstimates estimates) {
        ByteString access =
                DocumentRow.encodeAccess(Change.newBuilder().addReaders(reader).build());
        HitCollector hits = new HitCollector(access, candidateCount, estimates);
        try (WorkspaceView view = database.openWorkspace(createWorkspaceKey(workspaceId))) {
            boolean exhausted = view.findCandidates(CODEC.prepareQuery(createVector(querySeed)), exact, hits);
            assertThat(exhausted).isEqualTo(hits.listHits().size() < candidateCount);
        }
        return hits.listHits();
    }

    /** Compares searches, a cursor and reads by key with the model. A returned chunk may have its vector early. */
    void assertWorkspace(String workspaceId, String reader) {
        ByteString workspaceKey = createWorkspaceKey(workspaceId);
        Set<Hit> required = new HashSet<>();
        Set<Hit> allowed = new HashSet<>();
        documents
                .subMap(workspaceKey, Keys.getPrefixRange(workspaceKey).getEndKey())
                .forEach((key, document) -> {
                    document.storedSeeds.forEach(seed -> required.add(new Hit(key, seed, document.version)));
                    document.chunkSeeds.forEach(seed -> allowed.add(new Hit(key, seed, document.version)));
                });
        List<Hit> rows = new ArrayList<>();
        List<byte[]> keys = new ArrayList<>();
        List<ByteBuffer> values = new ArrayList<>();
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(database, VectorTables.VECTORS, workspaceKey)) {
            while (cursor.advance()) {
                ByteString key = VectorRows.getDocumentKey(cursor.getKey());
                rows.add(new Hit(
                        key, (int) VectorRows.getKeyHash(cursor.getKey()).low(), documents.get(key).version));
                keys.add(cursor.getKey());
                values.add(ByteBuffer.wrap(cursor.getValue()));
            }
        }
        assertHits(rows, required, allowed);
        assertThat(keys).isSortedAccordingTo(Arrays::compareUnsigned);
        assertThat(values)
                .isEqualTo(rows.stream()
                        .map(hit -> ByteBuffer.wrap(createValue(hit.chunkSeed)))
                        .toList())
                .isEqualTo(database.getValues(VectorTables.VECTORS, keys).stream()
                        .map(ByteBuffer::wrap)
                        .toList());
        allowed.removeIf(hit -> !documents.get(hit.documentKey).reader.equals(reader));
        required.retainAll(allowed);
        assertHits(searchWorkspace(workspaceId, reader, 0, 1 << 20, false), required, allowed);
        assertHits(searchWorkspace(workspaceId, reader, 0, 1 << 20, true), required, allowed);
    }

    private static void assertHits(List<Hit> hits, Set<Hit> required, Set<Hit> allowed) {
        Set<Hit> distinct = new HashSet<>(hits);
        assertThat(hits).hasSameSizeAs(distinct).allMatch(allowed::contains);
        assertThat(required).allMatch(distinct::contains);
    }

    private void writeBatch(Consumer<WriteBatch> addMutations) {
        WriteBatch batch = new WriteBatch();
        addMutations.accept(batch);
        database.write(batch);
    }
}
