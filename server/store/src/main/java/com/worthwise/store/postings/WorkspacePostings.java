package com.worthwise.store.postings;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.SectionReader;
import com.worthwise.extent.Segment;
import com.worthwise.extent.WorkspaceLayers;
import com.worthwise.keyword.TermRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    private final List<RunLocation.Key> runKeys = new ArrayList<>();
    private final boolean exact;
    private long storedChunkCount;

    /** Requests the sections that every search needs. {@link #readSections} must follow. */
    WorkspacePostings(PostingsContext context, WorkspaceLayers workspace, double logRate) {
        this.context = context;
        this.workspace = workspace;
        reader = new SectionReader(context, logRate);
        long chunkCount = 0;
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
                storedChunkCount += run.getChunkCount();
                pagesBytes += run.getPagesBytes();
            }
        }
        exact = chunkCount + storedChunkCount <= MAX_EXACT_CHUNK_COUNT && pagesBytes <= MAX_EXACT_PAGES_BYTES;
        for (List<RunLocation> runs : runsByLayer) {
            for (RunLocation run : runs) {
                sources.add(new RunSource(layerEnds.size(), workspace.workspaceKey, run, exact, reader));
                runKeys.add(run.getKey());
            }
            layerEnds.add(sources.size());
        }
    }

    void readSections() {
        reader.readRequestedSections();
    }

    /** Returns the ordinals of the ended chunks of each source, or null if the workspace is too large. */
    @Nullable
    List<BitSet> findEndedChunks() {
        if (!exact) {
            return null;
        }
        int bufferCount = workspace.bufferedDocuments.size();
        Supplier<List<BitSet>> findStoredEnds = () -> {
            List<BitSet> ended =
                    Stream.generate(BitSet::new).limit(sources.size()).toList();
            markEndedChunks(bufferCount, sources.size(), ended);
            return ended.subList(bufferCount, ended.size());
        };
        List<BitSet> storedEnds = workspace.ranges.size() < 2 || storedChunkCount < MIN_CACHED_CHUNK_COUNT
                ? findStoredEnds.get()
                : context.endedChunks.getEndedChunks(workspace.workspaceKey, runKeys, findStoredEnds);
        if (bufferCount == 0) {
            return storedEnds;
        }
        List<BitSet> endedChunks = new ArrayList<>(sources.size());
        for (int index = 0; index < sources.size(); index++) {
            endedChunks.add(new BitSet());
            if (index >= bufferCount) {
                endedChunks.getLast().or(storedEnds.get(index - bufferCount));
            }
        }
        markEndedChunks(0, bufferCount, endedChunks);
        return endedChunks;
    }

    /** Requests the pages of the layers before {@code layerIndex} that can have {@code documentHash}. */
    void requestNewerPages(int layerIndex, long documentHash, SectionReader pageReader) {
        for (int newerIndex = 0; newerIndex < layerIndex; newerIndex++) {
            PostingsSource source = sources.get(findSourceIndex(newerIndex, documentHash));
            source.requestPage(source.findPageByHash(documentHash), pageReader);
        }
    }

    /** Returns the entries of one document in the layers that are newer than {@code page}, the newest first. Their pages must be available. */
    List<EntryReference> listNewerEntries(DocumentPage page, int documentIndex) {
        long documentHash = page.documents.getDocumentHash(documentIndex);
        List<EntryReference> entries = new ArrayList<>(0);
        for (int layerIndex = 0; layerIndex < page.layerIndex; layerIndex++) {
            PostingsSource source = sources.get(findSourceIndex(layerIndex, documentHash));
            source.getPage(source.findPageByHash(documentHash)).addEntries(documentHash, entries);
        }
        if (!entries.isEmpty()) {
            byte[] key = page.documents.copyKey(documentIndex);
            entries.removeIf(entry -> !Arrays.equals(entry.source().documents.copyKey(entry.documentIndex()), key));
        }
        return entries;
    }

    /** Returns an unsigned upper bound of the document hashes of {@code source}. */
    long getLastDocumentHash(PostingsSource source) {
        int nextIndex = sources.indexOf(source) + 1;
        return nextIndex < layerEnds.getInt(source.getLayerIndex())
                ? sources.get(nextIndex).getFirstDocumentHash(0)
                : -1;
    }

    void releasePages() {
        sources.forEach(PostingsSource::releasePages);
    }

    @Override
    public void close() {
        reader.close();
    }

    /** Marks the chunks that the documents of the sources from {@code startIndex} up to {@code endIndex} end. */
    private void markEndedChunks(int startIndex, int endIndex, List<BitSet> endedChunks) {
        for (PostingsSource source : sources.subList(startIndex, endIndex)) {
            for (int layerIndex = source.getLayerIndex() + 1; layerIndex < layerEnds.size(); layerIndex++) {
                for (int pageIndex = 0; pageIndex < source.getPageCount(); pageIndex++) {
                    DocumentPage page = source.getPage(pageIndex);
                    for (int index = 0; index < page.documents.getDocumentCount(); index++) {
                        markEndedChunks(new EntryReference(page, index), layerIndex, endedChunks);
                    }
                }
            }
        }
    }

    private void markEndedChunks(EntryReference newer, int layerIndex, List<BitSet> endedChunks) {
        DocumentList newerDocuments = newer.source().documents;
        long documentHash = newerDocuments.getDocumentHash(newer.documentIndex());
        int sourceIndex = findSourceIndex(layerIndex, documentHash);
        DocumentPage page =
                sources.get(sourceIndex).getPage(sources.get(sourceIndex).findPageByHash(documentHash));
        DocumentList documents = page.documents;
        for (int index = documents.findDocument(documentHash);
                index < documents.getDocumentCount() && documents.getDocumentHash(index) == documentHash;
                index++) {
            int start = documents.getFirstItemIndex(index);
            int end = documents.getFirstItemIndex(index + 1);
            if (start < end && Arrays.equals(documents.copyKey(index), newerDocuments.copyKey(newer.documentIndex()))) {
                for (int itemIndex = start; itemIndex < end; itemIndex++) {
                    if (page.isEndedBy(newer, page.getHash(itemIndex))) {
                        endedChunks.get(sourceIndex).set(page.firstOrdinal + itemIndex);
                    }
                }
            }
        }
    }

    /** Returns the index of the only source of a layer that can have {@code documentHash}. */
    private int findSourceIndex(int layerIndex, long documentHash) {
        int startIndex = layerIndex == 0 ? 0 : layerEnds.getInt(layerIndex - 1);
        return startIndex
                + DocumentList.findFirstIndex(
                        layerEnds.getInt(layerIndex) - startIndex - 1,
                        index -> Long.compareUnsigned(
                                        sources.get(startIndex + index + 1).getFirstDocumentHash(0), documentHash)
                                > 0);
    }
}
