package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.LayeredDatabase;
import com.worthwise.extent.Segment;
import com.worthwise.extent.WorkspaceLayers;
import com.worthwise.keyword.SearchBuffers;
import com.worthwise.keyword.TermRun;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database of a text replica: its rows, and the postings that {@link PostingsChanges} adds to their batches. Postings that are
 * damaged or of an older format are deleted when it opens, which leaves them to a backfill.
 */
public final class PostingsDatabase extends LayeredDatabase {
    /** Has no rows. A cursor on it is a {@link ScrubCursor}. */
    private static final Table SEGMENTS = new Table("postings_segments", Table.Layout.QUEUE);

    /** The tables that the replica must list, besides those of its rows. */
    public static final List<Table> LOCAL_TABLES = List.of(PostingsCoverage.TABLE, SEGMENTS);

    private static final Logger LOGGER = LoggerFactory.getLogger(PostingsDatabase.class);

    private static final int EXTENDED_ANALYSIS_CLUSTER_VERSION = 5;

    /** Holds the Lucene index of an earlier release. */
    private static final String OBSOLETE_DIRECTORY = "/keyword";

    // The limits of the pending title changes of one workspace, in its segments and in the buffers.
    private static final int MAX_TITLE_CHANGE_BYTES = 128 << 10;
    private static final int MAX_BUFFERED_TITLE_CHANGE_COUNT = 128;

    private final PostingsContext context;
    private final String path;
    private volatile PostingsCoverage coverage;
    private volatile PostingsCoverage extendedCoverage;

    private PostingsDatabase(
            PostingsContext context, RowFormat format, String path, List<Table> tables, boolean damaged) {
        super(
                context,
                format,
                path,
                tables.stream().filter(table -> !table.equals(SEGMENTS)).toList(),
                new PostingsChanges(),
                rows -> preparePostings(context, path, rows, tables.getFirst(), damaged));
        this.context = context;
        this.path = path;
        try {
            coverage = Objects.requireNonNull(PostingsCoverage.readCoverage(rows));
            extendedCoverage = PostingsCoverage.readExtendedCoverage(rows);
        } catch (DiskException e) {
            close();
            throw e;
        }
    }

    /** Opens or creates the database at {@code path}. The first of {@code tables} has a row for each document. */
    public static PostingsDatabase openDatabase(
            PostingsContext context, RowFormat format, String path, List<Table> tables) {
        context.disk.deletePath(path + OBSOLETE_DIRECTORY);
        try {
            return new PostingsDatabase(context, format, path, tables, context.takeDamageReport(path));
        } catch (DiskException e) {
            // If the damage is in the rows, the second attempt fails too.
            if (!context.takeDamageReport(path) && (e.getKind() != DiskException.Kind.CORRUPT || e.isReadError())) {
                throw e;
            }
            return new PostingsDatabase(context, format, path, tables, true);
        }
    }

    /** Returns false, after it has reset the coverage, if the stored postings must be deleted. */
    private static boolean preparePostings(
            PostingsContext context, String path, Database rows, Table documentTable, boolean damaged) {
        if (!damaged && PostingsCoverage.readCoverage(rows) != null) {
            return true;
        }
        boolean hasDocuments = hasRows(rows, documentTable);
        boolean hadPostings = hasRows(rows, PostingsCoverage.TABLE);
        WriteBatch batch = new WriteBatch();
        if (hadPostings) {
            batch.deleteRange(PostingsCoverage.TABLE, new byte[0], new byte[0]);
        }
        (hasDocuments ? PostingsCoverage.EMPTY : PostingsCoverage.COMPLETE).putRow(batch);
        if (allowsExtendedAnalysis(context) || (!hasDocuments && requiresExtendedAnalysisVersion(context))) {
            PostingsCoverage.COMPLETE.putExtendedRow(batch);
        }
        rows.write(batch);
        if (damaged) {
            LOGGER.error("rebuilding damaged keyword postings: path={}", path);
            context.discardedPostings.increment();
        }
        return !hadPostings;
    }

    private static boolean hasRows(Database rows, Table table) {
        try (Cursor cursor = rows.openCursor(table, new byte[0], new byte[0])) {
            return cursor.advance();
        }
    }

    /** Read it before a search, which then sees at least those postings. */
    public PostingsCoverage getCoverage() {
        return coverage;
    }

    /** Returns the documents whose postings, if they have any, follow {@link Analysis#EXTENDED}. */
    public PostingsCoverage getExtendedCoverage() {
        return extendedCoverage;
    }

    /** Returns the analysis that the postings of a document have, and that its changes must use. */
    public Analysis selectAnalysis(ByteString documentKey) {
        return extendedCoverage.selectAnalysis(documentKey);
    }

    /** An earlier release would subtract other terms at the change of a title, and find the postings wrong in a verification. */
    public boolean allowsExtendedAnalysis() {
        return allowsExtendedAnalysis(context);
    }

    private static boolean allowsExtendedAnalysis(PostingsContext context) {
        return context.disk.getClusterVersion().isActive(EXTENDED_ANALYSIS_CLUSTER_VERSION);
    }

    /**
     * A new cluster assigns its first replicas after it requires the version, but before it activates it. No earlier release can open
     * this data directory or connect to this node by then.
     */
    private static boolean requiresExtendedAnalysisVersion(PostingsContext context) {
        return context.disk.getClusterVersion().getState().required() >= EXTENDED_ANALYSIS_CLUSTER_VERSION;
    }

    /** Returns the response to {@code request}, without its freshness. {@code deadline} is asked between steps. */
    public SearchKeywordsResponse.Builder searchWorkspace(SearchKeywordsRequest request, SearchDeadline deadline) {
        // The vector store counts the same search in the same cache, under the first bytes of the key.
        double logRate = context.cache.recordSearch(request.getWorkspaceKey().substring(1));
        long startPutCount = context.endedChunks.getPutCount();
        SearchBuffers buffers = context.searchBuffers.takeBuffers();
        try (WorkspaceLayers workspace = new WorkspaceLayers(context, layers, request.getWorkspaceKey(), null);
                PostingsSearch search = new PostingsSearch(context, workspace, logRate, request, deadline)) {
            return search.runSearch(startPutCount, buffers);
        } finally {
            context.searchBuffers.releaseBuffers(buffers);
        }
    }

    /**
     * Returns how many further {@link TitleChanges} the next batch may have for a workspace. A search reads all pending ones, so their number is
     * limited. A large workspace gets none, so the chunks that a change applies to are never in a large run: every merge that adds later
     * chunks to their run also applies the change.
     */
    public int countAllowedTitleChanges(ByteString workspaceKey) {
        LayerSet.WorkspaceSize size = layers.measureWorkspace(
                workspaceKey.toByteArray(), TitleChanges.DOCUMENT_HASH, TermRun.MAX_COMPACT_CHUNK_COUNT);
        if (size == null) {
            return 0;
        }
        long sizeBytes = 0;
        for (Segment.ExtentRange range : size.ranges()) {
            PageExtent firstPage = new PageExtent(range.segment().getExtent(range.startIndex()));
            sizeBytes += firstPage.hasTitleChanges() ? firstPage.entry().documentBytes() : 0;
        }
        return sizeBytes > MAX_TITLE_CHANGE_BYTES ? 0 : MAX_BUFFERED_TITLE_CHANGE_COUNT - size.entryCount();
    }

    /**
     * Adds the postings of a new version of a document to {@code batch}, like {@link PostingsChanges#putDocument}. The chunks that {@code isIndexed} accepts
     * have the title that {@code change} replaces, and {@link #countAllowedTitleChanges} must allow the change.
     */
    public int putRetitledDocument(
            WriteBatch batch,
            KeywordDocument document,
            List<KeywordDocument.Chunk> chunks,
            Predicate<KeywordDocument.Chunk> isIndexed,
            int endedChunkCount,
            TitleChange change) {
        byte[] key = document.key().toByteArray();
        return PostingsChanges.putDocument(
                batch,
                document,
                chunks,
                isIndexed,
                endedChunkCount,
                new PostingsChanges.Retitling(change, hash -> layers.findBufferedItem(key, hash)));
    }

    /** Returns the number of document pages, of up to 256 chunks, that the workspace has in segments. */
    public int countPages(ByteString workspaceKey) {
        byte[] key = workspaceKey.toByteArray();
        int pageCount = 0;
        for (Segment segment : layers.getSegments()) {
            Segment.ExtentRange range = segment.findWorkspace(key);
            pageCount += range.endIndex() - range.startIndex();
        }
        return pageCount;
    }

    /** Returns a workspace with at least {@code minPageCount} pages, or null. It can miss one that has under a quarter of those in each segment. */
    public @Nullable ByteString findLargeWorkspace(int minPageCount) {
        int interval = Math.ceilDiv(minPageCount, 4);
        for (Segment segment : layers.getSegments()) {
            for (int index = interval - 1; index < segment.getExtentCount(); index += interval) {
                ByteString workspaceKey = segment.directory.getWorkspaceKey(index);
                if (countPages(workspaceKey) >= minPageCount) {
                    return workspaceKey;
                }
            }
        }
        return null;
    }

    @Override
    public synchronized PostingsSnapshot createSnapshot() {
        return new PostingsSnapshot(rows.createSnapshot(), layers.createView(ByteString.EMPTY), coverage);
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        return table.equals(SEGMENTS)
                ? new ScrubCursor(layers.createSegmentView(), startKey)
                : rows.openCursor(table, startKey, endKey);
    }

    /** Only the replica's loop may call it. */
    @Override
    public void write(WriteBatch batch) {
        super.write(batch);
        for (WriteBatch.Mutation mutation : batch.getMutations()) {
            if (mutation instanceof WriteBatch.Put put && put.table().equals(PostingsCoverage.TABLE)) {
                if (PostingsCoverage.isExtendedKey(put.key())) {
                    extendedCoverage = PostingsCoverage.parseRow(put.value());
                } else {
                    coverage = PostingsCoverage.parseRow(put.value());
                }
            }
        }
        // One document can exceed the budget of all buffers, and many replicas must not each keep such a buffer.
        writeOverfullBuffer();
    }

    /** It precedes the installation of copied files, so damage is the caller's to handle. */
    @Override
    public void verifyChecksums() {
        rows.verifyChecksums();
        try {
            verifyTable(SEGMENTS);
        } finally {
            context.takeDamageReport(path);
        }
    }
}
