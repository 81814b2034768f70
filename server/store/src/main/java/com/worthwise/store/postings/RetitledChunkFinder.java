package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.SectionReader;
import com.worthwise.keyword.TermHashes;
import com.worthwise.keyword.TermRun;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finds the chunks whose frequencies of the terms of one search are changed by pending {@link TitleChanges}. */
final class RetitledChunkFinder {
    /** Bounds the pages in memory. */
    private static final int MAX_BATCH_DOCUMENT_COUNT = 32;

    private final PostingsContext context;
    private final WorkspacePostings postings;
    private final double logRate;
    private final TitleChanges changes = new TitleChanges();
    private final Map<PostingsSource, List<TitleChange.Range>> rangesBySource = new HashMap<>(0);

    RetitledChunkFinder(PostingsContext context, WorkspacePostings postings, double logRate) {
        this.context = context;
        this.postings = postings;
        this.logRate = logRate;
    }

    /** Call it once. The result lacks the sources without such chunks. */
    Map<PostingsSource, List<TitleChange.Range>> findRanges(ByteString workspaceKey, TermHashes hashes) {
        List<PostingsSource> changedSources = new ArrayList<>(postings.sources.size());
        for (PostingsSource source : postings.sources) {
            if (source.mayHaveTitleChanges()) {
                changedSources.add(source);
            }
        }
        if (changedSources.isEmpty()) {
            return rangesBySource;
        }
        visitPages(
                reader -> changedSources.forEach(source -> source.requestPage(0, reader)),
                () -> changedSources.forEach(
                        source -> changes.addChanges(workspaceKey, source.getPage(0).documents, hashes)));
        List<ByteString> keys = List.copyOf(changes.listDocumentKeys());
        for (int start = 0; start < keys.size(); start += MAX_BATCH_DOCUMENT_COUNT) {
            List<ByteString> batch = keys.subList(start, Math.min(keys.size(), start + MAX_BATCH_DOCUMENT_COUNT));
            visitPages(reader -> batch.forEach(key -> requestPages(key, reader)), () -> batch.forEach(this::addRanges));
        }
        return rangesBySource;
    }

    private void visitPages(Consumer<SectionReader> requestPages, Runnable visitor) {
        if (postings.isExact()) {
            visitor.run();
            return;
        }
        try (SectionReader reader = new SectionReader(context, logRate)) {
            requestPages.accept(reader);
            reader.readRequestedSections();
            visitor.run();
        } finally {
            postings.releasePages();
        }
    }

    private void requestPages(ByteString documentKey, SectionReader reader) {
        long documentHash = Keys.getDocumentHash(documentKey);
        listRuns(documentHash).forEach(run -> run.requestPage(run.findPageByHash(documentHash), reader));
    }

    private void addRanges(ByteString documentKey) {
        long documentHash = Keys.getDocumentHash(documentKey);
        for (PostingsSource run : listRuns(documentHash)) {
            DocumentPage page = run.getPage(run.findPageByHash(documentHash));
            List<EntryReference> entries = new ArrayList<>(1);
            page.addEntries(documentHash, entries);
            for (EntryReference entry : entries) {
                TitleChange change =
                        entry.getKey().equals(documentKey) ? changes.findChange(documentKey, entry.getVersion()) : null;
                if (change != null) {
                    DocumentList documents = page.documents;
                    rangesBySource
                            .computeIfAbsent(run, _ -> new ArrayList<>())
                            .add(new TitleChange.Range(
                                    change,
                                    page.firstOrdinal + documents.getFirstItemIndex(entry.documentIndex()),
                                    page.firstOrdinal + documents.getFirstItemIndex(entry.documentIndex() + 1)));
                }
            }
        }
    }

    /** A change applies only to compact runs: see {@link PostingsDatabase#countAllowedTitleChanges}. */
    private List<PostingsSource> listRuns(long documentHash) {
        List<PostingsSource> runs = postings.listSources(documentHash);
        runs.removeIf(
                source -> !(source instanceof RunSource) || source.getChunkCount() > TermRun.MAX_COMPACT_CHUNK_COUNT);
        return runs;
    }
}
