package com.worthwise.store.postings;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.DocumentPresence;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.SectionReader;
import com.worthwise.extent.Segment;
import com.worthwise.extent.WorkspaceLayers;
import com.worthwise.keyword.TermRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sources of one searched workspace, and which of their chunks are live. For one thread. */
final class WorkspacePostings implements AutoCloseable {
    /** With more, a search cannot afford to read all documents, so its statistics include ended chunks. */
    private static final int MAX_EXACT_CHUNK_COUNT = TermRun.MAX_COMPACT_CHUNK_COUNT;

    private static final int MAX_EXACT_PAGES_BYTES = 8 << 20;

    /** Below this, finding the ended chunks costs too little to displace those of another workspace. */
    private static final int MIN_CACHED_CHUNK_COUNT = 512;

    /** The newest layer first, and in key order within a layer. */
    final List<PostingsSource> sources = new ArrayList<>();

    private final PostingsContext context;
    private final WorkspaceLayers workspace;
    private final SectionReader reader;

    /** For each layer, the index after its last source. */
    private final IntArrayList layerEnds = new IntArrayList();

    /** For each document hash of {@link #requestNewerPages}, one bit for each layer that is known to lack it. */
    private final Long2LongMap absentLayersByHash = new Long2LongOpenHashMap(0);

    /** By index among the segments. */
    private final @Nullable DocumentPresence[] presences;

    private final boolean exact;
    private long chunkCount;

    /** Requests the sections that every search needs. {@link #readSections} must follow. */
    WorkspacePostings(PostingsContext context, WorkspaceLayers workspace, double logRate) {
        this.context = context;
        this.workspace = workspace;
        reader = new SectionReader(context, logRate);
        presences = new DocumentPresence[workspace.ranges.size()];

        for (BufferedDocuments documents : workspace.bufferedDocuments) {
            sources.add(new BufferSource(layerEnds.size(), documents));
            layerEnds.add(sources.size());
            chunkCount += sources.getLast().getChunkCount();
        }
        List<List<RunLocation>> runsByLayer = new ArrayList<>(workspace.ranges.size());
        long pagesBytes = 0;
        for (Segment.ExtentRange range : workspace.ranges) {
            runsByLayer.add(RunLocation.listRuns(range));
            for (RunLocation run : runsByLayer.getLast()) {
                chunkCount += run.getChunkCount();
                pagesBytes += run.getPagesBytes();
            }
        }
        exact = chunkCount <= MAX_EXACT_CHUNK_COUNT && pagesBytes <= MAX_EXACT_PAGES_BYTES;
        for (List<RunLocation> runs : runsByLayer) {
            for (RunLocation run : runs) {
                sources.add(new RunSource(layerEnds.size(), workspace.workspaceKey, run, exact, reader));
            }
            layerEnds.add(sources.size());
        }
    }

    /** Returns true if the workspace is small enough for a search to read all its pages. */
    boolean isExact() {
        return exact;
    }

    void readSections() {
        reader.readRequestedSections();
    }

    /** Returns the ordinals of the ended chunks of each source, or null if the workspace is too large. See {@link EndedChunkCache#findEndedChunks}. */
    @Nullable
    List<BitSet> findEndedChunks(long startPutCount) {
        if (!exact) {
            return null;
        }
        boolean cached = layerEnds.size() > 1 && chunkCount >= MIN_CACHED_CHUNK_COUNT;
        Map<Object, BitSet> knownEnds =
                cached ? context.endedChunks.findEndedChunks(workspace.workspaceKey, startPutCount) : Map.of();
        List<BitSet> endedChunks = new ArrayList<>(sources.size());
        BitSet unknownLayers = new BitSet();
        BitSet transientLayers = new BitSet();
        for (PostingsSource source : sources) {
            Object key = cached ? source.getKey() : null;
            BitSet known = key == null ? null : knownEnds.get(key);
            endedChunks.add(known == null ? new BitSet(source.getChunkCount()) : (BitSet) known.clone());
            if (known == null) {
                (key == null ? transientLayers : unknownLayers).set(source.getLayerIndex());
            }
        }
        if (!unknownLayers.isEmpty()) {
            markEndedChunks(unknownLayers, transientLayers, endedChunks);
            Map<Object, BitSet> ends = new HashMap<>();
            for (int index = 0; index < sources.size(); index++) {
                Object key = sources.get(index).getKey();
                if (key != null) {
                    ends.put(key, (BitSet) endedChunks.get(index).clone());
                }
            }
            context.endedChunks.putEndedChunks(workspace.workspaceKey, ends);
        }
        markEndedChunks(transientLayers, new BitSet(), endedChunks);
        return endedChunks;
    }

    /** Requests the pages of the layers before {@code layerIndex} that can have {@code documentHash}. */
    void requestNewerPages(int layerIndex, long documentHash, SectionReader pageReader) {
        if (exact) {
            return;
        }
        // Other searches add to the filters, so a later test could name a page that was not requested.
        long absentLayers = absentLayersByHash.get(documentHash);
        for (int newerIndex = 0; newerIndex < layerIndex; newerIndex++) {
            DocumentPresence presence = findPresence(newerIndex);
            if (presence != null && !presence.mayHaveDocument(documentHash)) {
                absentLayers |= 1L << newerIndex;
            } else {
                PostingsSource source = sources.get(findSourceIndex(newerIndex, documentHash));
                source.requestPage(source.findPageByHash(documentHash), pageReader);
            }
        }
        absentLayersByHash.put(documentHash, absentLayers);
    }

    /** Returns the filter of a segment's documents, or null for a buffer, or if a search reads all pages anyway. */
    private @Nullable DocumentPresence findPresence(int layerIndex) {
        int rangeIndex = layerIndex - workspace.bufferedDocuments.size();
        if (exact || rangeIndex < 0 || layerIndex >= Long.SIZE) {
            return null;
        }
        if (presences[rangeIndex] == null) {
            presences[rangeIndex] = workspace.ranges.get(rangeIndex).getPresence();
        }
        return presences[rangeIndex];
    }

    /** Replaces {@code entries} by those of one document in the layers that are newer than {@code page}, the newest first. Their pages must be available. */
    void findNewerEntries(DocumentPage page, int documentIndex, List<EntryReference> entries) {
        long documentHash = page.documents.getDocumentHash(documentIndex);
        entries.clear();
        long absentLayers = exact ? 0 : absentLayersByHash.get(documentHash);
        for (int layerIndex = 0; layerIndex < page.layerIndex; layerIndex++) {
            DocumentPresence presence = findPresence(layerIndex);
            if (presence != null && (absentLayers & (1L << layerIndex)) != 0) {
                continue;
            }
            PostingsSource source = sources.get(findSourceIndex(layerIndex, documentHash));
            DocumentPage newerPage = source.getPage(source.findPageByHash(documentHash));
            int newerIndex = newerPage.documents.findSameDocument(page.documents, documentIndex);
            if (newerIndex >= 0) {
                entries.add(new EntryReference(newerPage, newerIndex));
            }
            if (presence != null) {
                presence.addExtent(documentHash, newerPage.documents);
            }
        }
    }

    /** Returns the one source of each layer that can have {@code documentHash}. */
    List<PostingsSource> listSources(long documentHash) {
        List<PostingsSource> found = new ArrayList<>(layerEnds.size());
        for (int layerIndex = 0; layerIndex < layerEnds.size(); layerIndex++) {
            found.add(sources.get(findSourceIndex(layerIndex, documentHash)));
        }
        return found;
    }

    /** Returns an unsigned upper bound of the document hashes of {@code source}. */
    long getLastDocumentHash(PostingsSource source) {
        int nextIndex = sources.indexOf(source) + 1;
        return nextIndex < layerEnds.getInt(source.getLayerIndex())
                ? sources.get(nextIndex).getFirstDocumentHash(0)
                : -1;
    }

    void releasePages() {
        if (!exact) {
            sources.forEach(PostingsSource::releasePages);
            absentLayersByHash.clear();
        }
    }

    @Override
    public void close() {
        reader.close();
    }

    /** Marks the ended chunks for each pair of layers of which one is in {@code includedLayers}, and none in {@code excludedLayers}. */
    private void markEndedChunks(BitSet includedLayers, BitSet excludedLayers, List<BitSet> endedChunks) {
        for (PostingsSource source : sources) {
            int newerIndex = source.getLayerIndex();
            for (int layerIndex = newerIndex + 1; layerIndex < layerEnds.size(); layerIndex++) {
                if (excludedLayers.get(newerIndex)
                        || excludedLayers.get(layerIndex)
                        || !(includedLayers.get(newerIndex) || includedLayers.get(layerIndex))) {
                    continue;
                }
                for (int pageIndex = 0; pageIndex < source.getPageCount(); pageIndex++) {
                    markEndedChunks(source.getPage(pageIndex), layerIndex, endedChunks);
                }
            }
        }
    }

    /** Marks the chunks of the layer at {@code layerIndex} that the entries of {@code newer} end. */
    private void markEndedChunks(DocumentPage newer, int layerIndex, List<BitSet> endedChunks) {
        DocumentList newerDocuments = newer.documents;
        for (int newerIndex = TitleChanges.skipChanges(newerDocuments);
                newerIndex < newerDocuments.getDocumentCount();
                newerIndex++) {
            long documentHash = newerDocuments.getDocumentHash(newerIndex);
            int sourceIndex = findSourceIndex(layerIndex, documentHash);
            PostingsSource source = sources.get(sourceIndex);
            if (source.getChunkCount() == 0) {
                continue;
            }
            DocumentPage page = source.getPage(source.findPageByHash(documentHash));
            int index = page.documents.findSameDocument(newerDocuments, newerIndex);
            if (index < 0) {
                continue;
            }
            BitSet ended = endedChunks.get(sourceIndex);
            for (int itemIndex = page.documents.getFirstItemIndex(index),
                            end = page.documents.getFirstItemIndex(index + 1);
                    itemIndex < end;
                    itemIndex++) {
                if (!ended.get(page.firstOrdinal + itemIndex) && newer.endsChunk(newerIndex, page, itemIndex)) {
                    ended.set(page.firstOrdinal + itemIndex);
                }
            }
        }
    }

    /** Returns the index of the only source of a layer that can have {@code documentHash}. */
    private int findSourceIndex(int layerIndex, long documentHash) {
        int low = layerIndex == 0 ? 0 : layerEnds.getInt(layerIndex - 1);
        for (int count = layerEnds.getInt(layerIndex) - low; count > 1; count -= count / 2) {
            low += Long.compareUnsigned(sources.get(low + count / 2).getFirstDocumentHash(0), documentHash) <= 0
                    ? count / 2
                    : 0;
        }
        return low;
    }
}
