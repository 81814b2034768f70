package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.format.StoredFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.store.NRTCachingDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One Lucene index with the chunks of any number of workspaces, which the caller identifies by numbers.
 *
 * <p>One thread at a time may update, refresh, commit and erase, and it may update a document once between two refreshes.
 * The other methods are thread-safe. Every method blocks, and can throw {@link DiskException} or {@link PostingsException}.
 */
public final class PostingsIndex {
    private static final String COMMIT_NUMBER = "commit_number";
    private static final String FORMAT_VERSION = "format_version";
    /** Each segment costs a search some reads for each term. */
    private static final int SEGMENTS_PER_TIER = 6;

    private final PostingsResources resources;
    private final DiskDirectory files;
    private final NRTCachingDirectory directory;
    private final MergeRunner merges;
    private final IndexWriter writer;
    private final ReaderManager readers;
    private final Set<IndexReader.CacheKey> openReaderKeys = ConcurrentHashMap.newKeySet();
    private final ChunkFields fields = new ChunkFields();
    private final Object commitLock = new Object();

    private DirectoryReader latestReader;
    private @Nullable ChunkFinder finder;
    private long commitNumber;
    private volatile boolean closed;

    /**
     * Opens the last commit at {@code path}, whose number must be at least {@code minCommitNumber}, or an empty index for 0.
     *
     * @param mergeListener is called on any thread after each merge, with its failure or null. A refresh then releases space.
     * A merge that fails as NO_SPACE is retried.
     */
    public static PostingsIndex openIndex(
            PostingsResources resources,
            String path,
            long minCommitNumber,
            Consumer<@Nullable RuntimeException> mergeListener) {
        DiskDirectory files = new DiskDirectory(resources.disk, path, resources.blockCache);
        NRTCachingDirectory directory = resources.createSegmentBuffer(files);
        try {
            return new PostingsIndex(resources, files, directory, minCommitNumber, mergeListener);
        } catch (IOException | RuntimeException e) {
            resources.releaseSegmentBuffer(directory);
            files.close();
            throw translateFailure(e);
        }
    }

    private PostingsIndex(
            PostingsResources resources,
            DiskDirectory files,
            NRTCachingDirectory directory,
            long minCommitNumber,
            Consumer<@Nullable RuntimeException> mergeListener)
            throws IOException {
        this.resources = resources;
        this.files = files;
        this.directory = directory;
        if (DirectoryReader.indexExists(files)) {
            Map<String, String> commitData =
                    SegmentInfos.readLatestCommit(files).getUserData();
            int formatVersion = Integer.parseInt(commitData.getOrDefault(FORMAT_VERSION, "0"));
            StoredFormat.KEYWORD_POSTINGS.checkReadable(formatVersion, "a keyword index");
            if (formatVersion < StoredFormat.KEYWORD_POSTINGS.getCurrentVersion()) {
                throw new PostingsException.OutdatedFormatException(formatVersion);
            }
            commitNumber = Long.parseLong(commitData.getOrDefault(COMMIT_NUMBER, "0"));
        }
        if (commitNumber < minCommitNumber) {
            throw new IOException("commitNumber=" + commitNumber + " is below minCommitNumber=" + minCommitNumber);
        }
        merges = new MergeRunner(resources, mergeListener);
        writer = new IndexWriter(
                directory,
                new IndexWriterConfig(null)
                        .setSimilarity(Bm25.SIMILARITY)
                        .setRAMBufferSizeMB(resources.getWriteBufferMib())
                        .setMergeScheduler(merges)
                        .setMaxFullFlushMergeWaitMillis(0)
                        .setMergePolicy(new TieredMergePolicy()
                                .setSegmentsPerTier(SEGMENTS_PER_TIER)
                                .setFloorSegmentMB(1)
                                .setMaxMergedSegmentMB(resources.getMaxSegmentMib())
                                .setForceMergeDeletesPctAllowed(0)));
        latestReader = DirectoryReader.open(writer);
        readers = new ReaderManager(latestReader);
        trackReader(latestReader);
    }

    /** Replaces the chunks of {@code document} that differ from the indexed ones, and returns the number of added chunks. */
    public int updateDocument(IndexedDocument document) {
        return callLucene(() -> {
            Term documentTerm = ChunkFields.createDocumentTerm(
                    document.getWorkspaceNumber(), document.getDocument().key());
            Collection<KeywordDocument.Chunk> newChunks = deleteOldChunks(documentTerm, document);
            for (KeywordDocument.Chunk chunk : newChunks) {
                writer.addDocument(fields.fillFields(documentTerm, document, chunk));
            }
            return newChunks.size();
        });
    }

    /** Prepares updates of the documents {@code keys}. */
    public void prefetchDocuments(int workspaceNumber, List<ByteString> keys) {
        callLucene(() -> {
            getFinder()
                    .prefetchDocuments(keys.stream()
                            .map(key -> ChunkFields.createDocumentTerm(workspaceNumber, key))
                            .toList());
            return true;
        });
    }

    public void deleteDocument(int workspaceNumber, ByteString documentKey) {
        callLucene(() -> writer.deleteDocuments(ChunkFields.createDocumentTerm(workspaceNumber, documentKey)));
    }

    /** Deletes the chunks, as of the last refresh, of each workspace whose number {@code isLive} rejects. */
    public void retainWorkspaces(IntPredicate isLive) {
        callLucene(() -> {
            Terms terms = MultiTerms.getTerms(latestReader, ChunkFields.WORKSPACE);
            TermsEnum workspaces = terms == null ? TermsEnum.EMPTY : terms.iterator();
            for (BytesRef term = workspaces.next(); term != null; term = workspaces.next()) {
                if (!isLive.test(ChunkFields.getWorkspaceNumber(term))) {
                    writer.deleteDocuments(new Term(ChunkFields.WORKSPACE, term));
                }
            }
            return true;
        });
    }

    /** Makes the updates visible to later searches, and releases the write buffer. */
    public void refreshReader() {
        callLucene(() -> {
            finder = null;
            readers.maybeRefreshBlocking();
            // The manager keeps its own reference until the next refresh.
            latestReader = readers.acquire();
            readers.release(latestReader);
            trackReader(latestReader);
            return true;
        });
    }

    public boolean hasUncommittedChanges() {
        return writer.hasUncommittedChanges();
    }

    /** Makes the updates durable, and returns the number of the commit. */
    public long commitUpdates() {
        synchronized (commitLock) {
            commitNumber++;
            callLucene(() -> {
                writer.setLiveCommitData(List.of(
                        Map.entry(FORMAT_VERSION, Integer.toString(StoredFormat.KEYWORD_POSTINGS.getCurrentVersion())),
                        Map.entry(COMMIT_NUMBER, Long.toString(commitNumber))));
                return writer.commit();
            });
            return commitNumber;
        }
    }

    /** Starts to erase the chunks that were deleted before the last refresh. */
    public PostingsErasure startErasure() {
        return new PostingsErasure(this, merges.createCompletionCheck());
    }

    /** Applies {@code action} to a search of the last refresh. {@code isExpired} tells it when to stop. */
    public <R> R searchWorkspace(
            int workspaceNumber, QueryTerms terms, BooleanSupplier isExpired, Function<PostingsSearch, R> action) {
        // Cached blocks stay readable, but the queues that complete a discarded index are deleted.
        if (closed) {
            throw createClosedFailure();
        }
        DirectoryReader reader = callLucene(readers::acquire);
        try {
            return action.apply(
                    new PostingsSearch(reader, resources.searchExecutor, workspaceNumber, terms, isExpired));
        } catch (IOException | UncheckedIOException | DiskException e) {
            // Any other exception is specific to the query, and no reason to build the index again.
            throw closed ? createClosedFailure() : translateFailure(e);
        } finally {
            releaseReader(reader);
        }
    }

    /** Returns true if the last refresh has exactly the chunks of {@code document}. */
    public boolean matchesDocument(IndexedDocument document) {
        DirectoryReader reader = callLucene(readers::acquire);
        try {
            Term documentTerm = ChunkFields.createDocumentTerm(
                    document.getWorkspaceNumber(), document.getDocument().key());
            Set<ChunkHash> missingFingerprints = document.getDocument().listChunks().stream()
                    .map(document::computeFingerprint)
                    .collect(Collectors.toCollection(HashSet::new));
            return callLucene(() -> new ChunkFinder(reader).findChunks(documentTerm)).stream()
                            .allMatch(stored -> missingFingerprints.remove(stored.fingerprint()))
                    && missingFingerprints.isEmpty();
        } finally {
            releaseReader(reader);
        }
    }

    /** Runs {@code rowCheckpoint}, and links the files of the commit that was the last one meanwhile into {@code path}. */
    public void createCheckpoint(String path, Runnable rowCheckpoint) {
        synchronized (commitLock) {
            rowCheckpoint.run();
            if (commitNumber > 0) {
                callLucene(() -> SegmentInfos.readLatestCommit(files).files(true))
                        .forEach(name -> files.linkFile(name, path));
            }
        }
    }

    public long getSizeBytes() {
        return files.getSizeBytes();
    }

    /** Closes the files without a commit. Running merges, updates and searches fail, and are not waited for. */
    public void close() {
        closed = true;
        merges.close();
        resources.releaseSegmentBuffer(directory);
        files.close();
    }

    /** Returns the names of the segments that had deleted chunks at the last refresh. */
    Set<String> listSegmentsWithDeletions() {
        return latestReader.leaves().stream()
                .filter(leaf -> leaf.reader().hasDeletions())
                .map(leaf -> ((SegmentReader) leaf.reader()).getSegmentName())
                .collect(Collectors.toSet());
    }

    void startMergingDeletions() {
        callLucene(() -> {
            writer.forceMergeDeletes(false);
            return true;
        });
    }

    /** Returns a condition that holds once the current merges and the readers before the last refresh have released their files. */
    BooleanSupplier createReleaseCheck() {
        Set<IndexReader.CacheKey> oldKeys = new HashSet<>(openReaderKeys);
        oldKeys.remove(latestReader.getReaderCacheHelper().getKey());
        BooleanSupplier mergesEnded = merges.createCompletionCheck();
        return () -> mergesEnded.getAsBoolean() && Collections.disjoint(oldKeys, openReaderKeys);
    }

    static RuntimeException translateFailure(Exception failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof DiskException diskFailure) {
                return diskFailure;
            }
        }
        return new PostingsException(failure);
    }

    /** Deletes the indexed chunks that {@code document} no longer has, and returns those that the index lacks. */
    private Collection<KeywordDocument.Chunk> deleteOldChunks(Term documentTerm, IndexedDocument document)
            throws IOException {
        List<KeywordDocument.Chunk> chunks = document.getDocument().listChunks();
        Map<ChunkHash, KeywordDocument.Chunk> missingChunks = new LinkedHashMap<>();
        chunks.forEach(chunk -> missingChunks.put(document.computeFingerprint(chunk), chunk));
        for (ChunkFinder.StoredChunk stored : getFinder().findChunks(documentTerm)) {
            if (missingChunks.remove(stored.fingerprint()) == null
                    && writer.tryDeleteDocument(latestReader, stored.luceneId()) < 0) {
                // A merge has renumbered the chunk since the refresh.
                writer.deleteDocuments(documentTerm);
                return chunks;
            }
        }
        return missingChunks.values();
    }

    private ChunkFinder getFinder() throws IOException {
        if (finder == null) {
            finder = new ChunkFinder(latestReader);
        }
        return finder;
    }

    private void trackReader(DirectoryReader reader) {
        if (openReaderKeys.add(reader.getReaderCacheHelper().getKey())) {
            reader.getReaderCacheHelper().addClosedListener(openReaderKeys::remove);
        }
    }

    private void releaseReader(DirectoryReader reader) {
        callLucene(() -> {
            readers.release(reader);
            return true;
        });
    }

    private <T> T callLucene(IOSupplier<T> action) {
        try {
            return action.get();
        } catch (IOException | RuntimeException e) {
            throw closed ? createClosedFailure() : translateFailure(e);
        }
    }

    private static DiskException createClosedFailure() {
        return new DiskException(DiskException.Kind.CLOSED, "the keyword index is closed", null);
    }
}
