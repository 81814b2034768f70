package com.worthwise.index;

import com.worthwise.index.terms.DocumentSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An inverted file of residual sign codes. An entry is named by a positive, dense document ID and a chunk tag. Searches
 * may run concurrently with each other only.
 *
 * <p>To change its codebook, the caller calls {@link #startRebuild} and passes every entry to {@link #moveEntry}. Each
 * entry is in the lists of exactly one codebook, so the index stays searchable and needs no second copy.
 */
public final class CodeIndex implements AutoCloseable {
    /** The most planes of an entry's residual that an index holds in addition to the signs. */
    public static final int MAX_RESIDUAL_PLANE_COUNT = 2;

    public static final int NO_ASSIGNMENT = -1;

    private static final long[] NO_ENTRIES = {};
    private static final int[] NO_IDS = {};
    private static final int GENERATION_SHIFT = 30;

    /** In place of a generation, it marks an entry that has no posting yet. */
    private static final int EXPECTED = 2;

    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);
    private static final double CAPACITY_FACTOR = 1.06;
    private static final int DOCUMENT_HEAP_BYTES = 22;
    private static final double MAX_OUTLIER_SHARE = 2 * CodebookTrainer.OUTLIER_SHARE;

    /** A filter avoids the query's topic if it passes less than this times its usual share in the nearest lists. */
    private static final double MIN_NEAR_MATCH_RATIO = 0.2;

    /** A filter that passes at most this many entries gets a scan of all of them. */
    private static final int MAX_EXHAUSTIVE_COUNT = 1024;

    private static final int PREFETCHED_DOCUMENT_COUNT = 128;

    private static final int RELOCATED_LISTS_PER_TASK = 64;

    private final int probingThreshold;

    /** Shared by the files, so that a rebuild reuses the memory that it frees. */
    private final ListAllocator allocator = new ListAllocator();

    /** By generation. Only a rebuild has both. */
    private final @Nullable InvertedFile[] files = new InvertedFile[2];

    /** Each entry is its chunk tag (32 bits), its generation (2 bits) and its assignment (30 bits). */
    private final List<long[]> entriesByDocumentId = new ArrayList<>();

    private int generation;
    private int documentCount;

    /** Creates an empty index. Searches scan all of it while its workspace has fewer than {@code probingThreshold} entries. */
    public CodeIndex(Codebook codebook, int probingThreshold) {
        this.probingThreshold = probingThreshold;
        files[0] = new InvertedFile(codebook, allocator);
    }

    /** Returns the approximate bytes outside the heap of one entry, unused capacity included. */
    public static int estimateNativeEntryBytes(VectorCodec codec) {
        return (int) (CodeList.getPostingBytes(codec.getWordsPerPlane())
                * (1 + CodebookTrainer.SECONDARY_SHARE)
                * CAPACITY_FACTOR);
    }

    /** Returns the same for one residual plane of one entry. */
    public static int estimateResidualPlaneBytes(VectorCodec codec) {
        return (int) (ResidualPlanes.getRecordBytes(codec.getWordsPerPlane()) * CAPACITY_FACTOR);
    }

    public int getEntryCount() {
        return (int) sumOverFiles(InvertedFile::getEntryCount);
    }

    public long computeResidualPlaneBytes() {
        return sumOverFiles(InvertedFile::computeResidualPlaneBytes);
    }

    /** Returns the bytes outside the heap, without the residual planes. */
    public long getNativeBytes() {
        return allocator.getNativeBytes();
    }

    public long estimateHeapBytes() {
        return sumOverFiles(InvertedFile::estimateHeapBytes)
                + (long) Long.BYTES * getEntryCount()
                + (long) DOCUMENT_HEAP_BYTES * entriesByDocumentId.size();
    }

    /** Returns true if {@link #startCompaction} would free much memory. */
    public boolean isFragmented() {
        return allocator.isFragmented();
    }

    /** Returns tasks that pack the lists densely. Each is a change of the index. They must run in order, and outside a rebuild. */
    public List<Runnable> startCompaction() {
        allocator.sealRegions();
        CodeList[] lists = getFile(generation).sortListsByAddress();
        return StagedComputation.divideRange(
                lists.length, RELOCATED_LISTS_PER_TASK, index -> lists[index].relocatePostings());
    }

    /** Returns true if many entries are far from every centroid. */
    public boolean hasDrifted() {
        InvertedFile file = getFile(generation);
        return file.getEntryCount() > MAX_EXHAUSTIVE_COUNT
                && file.getOutlierCount() > MAX_OUTLIER_SHARE * file.getEntryCount();
    }

    /** Adds {@code entry}, which the newest codebook must have encoded, unless the document has {@code chunkTag}. */
    public void addEntry(int documentId, int chunkTag, EncodedEntry entry) {
        long[] entries = getEntries(documentId);
        if (isEntryExpected(documentId, chunkTag)) {
            entries[findEntry(entries, chunkTag)] = insertEntry(documentId, chunkTag, entry);
        } else if (findEntry(entries, chunkTag) < 0) {
            long[] extended = Arrays.copyOf(entries, entries.length + 1);
            extended[entries.length] = insertEntry(documentId, chunkTag, entry);
            setEntries(documentId, extended);
        }
    }

    /**
     * Gives a document without entries one without a posting for each of the distinct {@code chunkTags}. {@link ListCodec} or
     * {@link #addEntry} must complete each, or {@link #updateDocument} remove it, before a search or a rebuild.
     */
    public void expectEntries(int documentId, int[] chunkTags) {
        long[] entries = new long[chunkTags.length];
        Arrays.setAll(entries, index -> (long) chunkTags[index] << Integer.SIZE | (long) EXPECTED << GENERATION_SHIFT);
        setEntries(documentId, entries);
    }

    public boolean isEntryExpected(int documentId, int chunkTag) {
        long[] entries = getEntries(documentId);
        int index = findEntry(entries, chunkTag);
        return index >= 0 && getGeneration(entries[index]) == EXPECTED;
    }

    /** Returns the lowest ID from {@code startId} on that has an expected entry, or -1. */
    public int findExpectingDocument(int startId) {
        for (int documentId = startId; documentId < entriesByDocumentId.size(); documentId++) {
            for (long entry : getEntries(documentId)) {
                if (getGeneration(entry) == EXPECTED) {
                    return documentId;
                }
            }
        }
        return -1;
    }

    /**
     * Assigns to {@code centroidId} the named entries that are expected, or, unless {@code primary}, that have no secondary posting.
     * It clears the other {@code documentIds}, and returns the number that remain. Calls may be concurrent.
     */
    int claimEntries(int[] documentIds, int[] chunkTags, int centroidId, boolean primary) {
        // These short loops let the cache misses of many documents overlap.
        long[][] entriesByPosting = new long[documentIds.length][];
        Arrays.setAll(entriesByPosting, posting -> getEntries(documentIds[posting]));
        for (int posting = 0; posting < documentIds.length; posting++) {
            documentIds[posting] = entriesByPosting[posting].length == 0 ? CodeList.NO_DOCUMENT : documentIds[posting];
        }
        int claimedCount = 0;
        for (int posting = 0; posting < documentIds.length; posting++) {
            long[] entries = entriesByPosting[posting];
            int index = findEntry(entries, chunkTags[posting]);
            if (index >= 0 && tryClaimEntry(entries, index, centroidId, primary)) {
                claimedCount++;
            } else {
                documentIds[posting] = CodeList.NO_DOCUMENT;
            }
        }
        return claimedCount;
    }

    private boolean tryClaimEntry(long[] entries, int index, int centroidId, boolean primary) {
        long entry = entries[index];
        int primaryId = InvertedFile.getPrimaryId((int) entry);
        boolean claimable = primary
                ? getGeneration(entry) == EXPECTED
                : getGeneration(entry) == generation
                        && InvertedFile.getSecondaryId((int) entry) == InvertedFile.NO_CENTROID
                        && primaryId != centroidId;
        int assignment = primary
                ? InvertedFile.packAssignment(centroidId, InvertedFile.NO_CENTROID)
                : InvertedFile.packAssignment(primaryId, centroidId);
        return claimable && ENTRY.compareAndSet(entries, index, entry, packEntry(getChunkTag(entry), assignment));
    }

    InvertedFile getCurrentFile() {
        return getFile(generation);
    }

    /** Removes the entries of a document whose chunk tags fail {@code isRetained}, and gives the others to {@code newDocumentId}. */
    public void updateDocument(int documentId, int newDocumentId, IntPredicate isRetained) {
        long[] entries = getEntries(documentId);
        int retainedCount = 0;
        for (long entry : entries) {
            int targetId = isRetained.test(getChunkTag(entry)) ? newDocumentId : CodeList.NO_DOCUMENT;
            if (targetId != documentId && getGeneration(entry) != EXPECTED) {
                getFile(getGeneration(entry)).reassignEntry(documentId, getChunkTag(entry), (int) entry, targetId);
            }
            if (targetId != CodeList.NO_DOCUMENT) {
                entries[retainedCount++] = entry;
            }
        }
        setEntries(documentId, NO_ENTRIES);
        if (retainedCount > 0) {
            setEntries(newDocumentId, LongArrays.trim(entries, retainedCount));
        }
    }

    /** Sets the residual planes of new entries, and frees further ones. Existing entries need {@link #addResidualPlanes}. */
    public void setResidualPlaneCount(int planeCount) {
        Objects.checkIndex(planeCount, MAX_RESIDUAL_PLANE_COUNT + 1);
        for (InvertedFile file : files) {
            if (file != null) {
                file.setResidualPlaneCount(planeCount);
            }
        }
    }

    public int[] listChunkTags(int documentId) {
        return Arrays.stream(getEntries(documentId))
                .mapToInt(CodeIndex::getChunkTag)
                .toArray();
    }

    /** Returns the assignment of an entry by the newest codebook, or {@link #NO_ASSIGNMENT}. */
    public int findAssignment(int documentId, int chunkTag) {
        long[] entries = getEntries(documentId);
        int index = findEntry(entries, chunkTag);
        return index >= 0 && getGeneration(entries[index]) == generation
                ? (int) entries[index] & ((1 << GENERATION_SHIFT) - 1)
                : NO_ASSIGNMENT;
    }

    /** Adds the residual planes of {@code entry} if the index holds exactly that. Returns the bytes that it allocated. */
    public long addResidualPlanes(int documentId, int chunkTag, EncodedEntry entry) {
        InvertedFile file = getFile(generation);
        if (entry.isEncodedBy(file.codebook) && findAssignment(documentId, chunkTag) == entry.getAssignment()) {
            return file.addResidualPlanes(documentId, chunkTag, entry);
        }
        return 0;
    }

    public void startRebuild(Codebook codebook) {
        if (files[1 - generation] != null) {
            throw new IllegalStateException("the previous rebuild has not finished");
        }
        generation = 1 - generation;
        files[generation] = new InvertedFile(codebook, allocator);
        setResidualPlaneCount(getFile(1 - generation).getResidualPlaneCount());
    }

    /** Replaces an entry of the previous codebook by {@code entry}. It has no effect if there is none. */
    public void moveEntry(int documentId, int chunkTag, EncodedEntry entry) {
        long[] entries = getEntries(documentId);
        int index = findEntry(entries, chunkTag);
        if (index >= 0 && getGeneration(entries[index]) != generation) {
            getFile(1 - generation).reassignEntry(documentId, chunkTag, (int) entries[index], CodeList.NO_DOCUMENT);
            entries[index] = insertEntry(documentId, chunkTag, entry);
        }
    }

    /** Every entry of the previous codebook must have been moved or removed. */
    public void finishRebuild() {
        InvertedFile previous = getFile(1 - generation);
        if (previous.getEntryCount() > 0) {
            throw new IllegalStateException("the rebuild left entryCount=" + previous.getEntryCount());
        }
        previous.freeMemory();
        files[1 - generation] = null;
    }

    /** Returns the entries of {@code documents} that may be among the {@code resultCount} nearest to {@code query}. */
    public Shortlist findCandidates(QueryVector query, int resultCount, DocumentSet documents, ScanOptions options) {
        return findCandidates(query, resultCount, documents, options, NO_IDS, NO_IDS);
    }

    /** The same, and also those entries of {@code documents} that the parallel arrays name, wherever they are. */
    public Shortlist findCandidates(
            QueryVector query,
            int resultCount,
            DocumentSet documents,
            ScanOptions options,
            int[] documentIds,
            int[] chunkTags) {
        try {
            return searchFiles(query, resultCount, documents, options, documentIds, chunkTags);
        } finally {
            // An unreachable file frees its lists.
            Reference.reachabilityFence(this);
        }
    }

    private Shortlist searchFiles(
            QueryVector query,
            int resultCount,
            DocumentSet documents,
            ScanOptions options,
            int[] documentIds,
            int[] chunkTags) {
        CandidateCollector collector =
                new CandidateCollector(documents, resultCount, StopRule.computeSampleCount(options.workspaceShare()));
        List<Candidate> namedCandidates = new ArrayList<>();
        // The previous codebook's file comes first. Results from the other would hide the topics that this codebook
        // does not know.
        for (int fileGeneration : new int[] {1 - generation, generation}) {
            if (files[fileGeneration] != null && getFile(fileGeneration).getEntryCount() > 0) {
                InvertedFile file = getFile(fileGeneration);
                ResidualScorer scorer = new ResidualScorer(
                        file,
                        CenteredVector.centerVector(query.getPlanes(), file.codebook.meanDirection),
                        (documentId, chunkTag) ->
                                (int) getEntries(documentId)[findEntry(getEntries(documentId), chunkTag)]);
                searchFile(fileGeneration, scorer, documents, options, collector);
                namedCandidates.addAll(findEntries(fileGeneration, scorer, documents, documentIds, chunkTags));
            }
        }
        return collector.createShortlist(getFile(generation).getResidualPlaneCount() > 0, namedCandidates);
    }

    /** Returns a candidate without an estimate for each named entry that is in one file and in {@code documents}. */
    private List<Candidate> findEntries(
            int fileGeneration, ResidualScorer scorer, DocumentSet documents, int[] documentIds, int[] chunkTags) {
        // This short loop lets the cache misses of many documents overlap.
        for (int documentId : documentIds) {
            scorer.prefetcher.consumeValue(getEntries(documentId).length);
        }
        List<Candidate> candidates = new ArrayList<>(documentIds.length);
        for (int index = 0; index < documentIds.length; index++) {
            long[] entries = getEntries(documentIds[index]);
            int entryIndex = findEntry(entries, chunkTags[index]);
            if (entryIndex >= 0
                    && getGeneration(entries[entryIndex]) == fileGeneration
                    && documents.containsDocument(documentIds[index])) {
                CodeList list =
                        getFile(fileGeneration).getList(InvertedFile.getPrimaryId((int) entries[entryIndex]), false);
                candidates.add(new Candidate(scorer, list, documentIds[index], chunkTags[index]));
            }
        }
        return candidates;
    }

    private void searchFile(
            int fileGeneration,
            ResidualScorer scorer,
            DocumentSet documents,
            ScanOptions options,
            CandidateCollector collector) {
        InvertedFile file = getFile(fileGeneration);
        boolean exhaustive = getEntryCount() < probingThreshold * options.workspaceShare();
        double sampleShare = fileGeneration == generation ? (double) file.getEntryCount() / getEntryCount() : 1;
        int matchCount = documents.countDocuments();
        Selectivity selectivity = Selectivity.classifyFilter(matchCount, documentCount);
        if (selectivity != Selectivity.SELECTIVE || matchCount >= file.codebook.centroids.getCount()) {
            InvertedFileSearch search = new InvertedFileSearch(file, null, scorer, documents, selectivity, collector);
            if (selectivity == Selectivity.BROAD
                    || search.measureNearMatchShare() >= MIN_NEAR_MATCH_RATIO * matchCount / documentCount) {
                search.scanLists(exhaustive || file.getEntryCount() <= MAX_EXHAUSTIVE_COUNT, options, sampleShare);
                return;
            }
        }
        long[] primaryBits = new long[Math.ceilDiv(file.codebook.centroids.getCount(), Long.SIZE)];
        int entryCount = collectPrimaryIds(documents, fileGeneration, primaryBits);
        if (entryCount > 0) {
            new InvertedFileSearch(
                            file,
                            listIds(BitSet.valueOf(primaryBits)),
                            scorer,
                            documents,
                            Selectivity.LOCALIZED,
                            collector)
                    .scanLists(exhaustive || entryCount <= MAX_EXHAUSTIVE_COUNT, options, sampleShare);
        }
    }

    private static short[] listIds(BitSet centroidIds) {
        short[] ids = new short[centroidIds.cardinality()];
        for (int index = 0, id = -1; index < ids.length; index++) {
            id = centroidIds.nextSetBit(id + 1);
            ids[index] = (short) id;
        }
        return ids;
    }

    /** Frees the memory outside the heap. The index must not be used afterwards. */
    @Override
    public void close() {
        for (InvertedFile file : files) {
            if (file != null) {
                file.freeMemory();
            }
        }
        Arrays.fill(files, null);
    }

    /** Sets the bit of the primary centroid of each entry of {@code documents} in one file, and returns the number of those entries. */
    private int collectPrimaryIds(DocumentSet documents, int fileGeneration, long[] centroidBits) {
        int entryCount = 0;
        int[] documentIds = documents.listDocumentIds();
        Prefetcher prefetcher = new Prefetcher();
        for (int start = 0; start < documentIds.length; start += PREFETCHED_DOCUMENT_COUNT) {
            int end = Math.min(documentIds.length, start + PREFETCHED_DOCUMENT_COUNT);
            // These short loops let the cache misses of many documents overlap.
            for (int index = start; index < end; index++) {
                prefetcher.consumeValue(getEntries(documentIds[index]).length);
            }
            for (int index = start; index < end; index++) {
                long[] entries = getEntries(documentIds[index]);
                prefetcher.consumeValue(entries.length == 0 ? 0 : entries[entries.length - 1]);
            }
            for (int index = start; index < end; index++) {
                for (long entry : getEntries(documentIds[index])) {
                    if (getGeneration(entry) == fileGeneration) {
                        int centroidId = InvertedFile.getPrimaryId((int) entry);
                        centroidBits[centroidId >> 6] |= 1L << centroidId;
                        entryCount++;
                    }
                }
            }
        }
        return entryCount;
    }

    private long insertEntry(int documentId, int chunkTag, EncodedEntry entry) {
        if (!entry.isEncodedBy(getFile(generation).codebook)) {
            throw new IllegalArgumentException("another codebook encoded the entry of documentId=" + documentId);
        }
        getFile(generation).addEntry(documentId, chunkTag, entry);
        return packEntry(chunkTag, entry.getAssignment());
    }

    private long packEntry(int chunkTag, int assignment) {
        return (long) chunkTag << Integer.SIZE | (long) generation << GENERATION_SHIFT | assignment;
    }

    private long sumOverFiles(ToLongFunction<InvertedFile> measure) {
        long sum = 0;
        for (InvertedFile file : files) {
            sum += file == null ? 0 : measure.applyAsLong(file);
        }
        return sum;
    }

    private InvertedFile getFile(int fileGeneration) {
        return Objects.requireNonNull(files[fileGeneration]);
    }

    private long[] getEntries(int documentId) {
        return documentId < entriesByDocumentId.size() ? entriesByDocumentId.get(documentId) : NO_ENTRIES;
    }

    private void setEntries(int documentId, long[] entries) {
        while (entriesByDocumentId.size() <= documentId) {
            entriesByDocumentId.add(NO_ENTRIES);
        }
        documentCount +=
                Integer.signum(entries.length) - Integer.signum(entriesByDocumentId.set(documentId, entries).length);
    }

    private static int findEntry(long[] entries, int chunkTag) {
        for (int index = 0; index < entries.length; index++) {
            if (getChunkTag(entries[index]) == chunkTag) {
                return index;
            }
        }
        return -1;
    }

    private static int getChunkTag(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    private static int getGeneration(long entry) {
        return (int) entry >>> GENERATION_SHIFT;
    }
}
