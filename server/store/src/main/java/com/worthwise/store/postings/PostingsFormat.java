package com.worthwise.store.postings;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.ExtentFormat;
import com.worthwise.extent.Segment;
import com.worthwise.keyword.TermRun;
import com.worthwise.keyword.TermRunWriter;
import com.worthwise.runtime.format.StoredFormat;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** Stores {@link PostingsItems} in {@link PageExtent}s. */
final class PostingsFormat implements ExtentFormat {
    private final int maxRunChunkCount;
    private final DigestReader.SharedDigests sharedDigests = new DigestReader.SharedDigests();

    /** A run ends with the page that reaches {@code maxRunChunkCount}. */
    PostingsFormat(int maxRunChunkCount) {
        this.maxRunChunkCount = maxRunChunkCount;
    }

    /** Returns the run in a result of {@link #summarizeItems}. */
    static TermRun openSummary(MemorySegment summary) {
        ByteBuffer bytes = summary.asByteBuffer();
        int runBytes = bytes.limit() - Integer.BYTES;
        return TermRun.openWholeRun(bytes.slice(0, runBytes), bytes.getInt(runBytes));
    }

    @Override
    public String getName() {
        return "keyword";
    }

    @Override
    public StoredFormat getStoredFormat() {
        return StoredFormat.KEYWORD_POSTINGS;
    }

    @Override
    public long getSizeBytes(ExtentEntry extent) {
        return new PageExtent(extent).getEndOffset() - extent.offset();
    }

    @Override
    public ItemReader createReader(Segment segment) {
        return new DigestReader(segment, sharedDigests);
    }

    @Override
    public ItemEncoder createEncoder(List<Segment> segments) {
        return new PostingsEncoder(maxRunChunkCount);
    }

    /** Returns a term run and the size of its root, or nothing if there is no chunk. */
    @Override
    public MemorySegment summarizeItems(BufferedDocuments documents) {
        List<ByteBuffer> terms = IntStream.range(0, documents.getFirstItemIndex(documents.getDocumentCount()))
                .mapToObj(index -> PostingsItems.getTerms(documents, index))
                .toList();
        FastByteArrayOutputStream bytes = new FastByteArrayOutputStream();
        if (!terms.isEmpty()) {
            int rootBytes = TermRunWriter.writeRun(terms, bytes::write).rootBytes();
            bytes.write(ByteBuffer.allocate(Integer.BYTES).putInt(rootBytes).array(), 0, Integer.BYTES);
        }
        bytes.trim();
        return MemorySegment.ofArray(bytes.array);
    }

    @Override
    public int getMinSummaryDocumentCount() {
        return 96;
    }

    @Override
    public int getSummaryCost() {
        return 16;
    }

    /** A search may have to summarize the whole buffer. */
    @Override
    public long getMaxBufferBytes() {
        return 8 << 20;
    }

    /** Each part has runs of its own, and a search looks up its terms in each run. */
    @Override
    public boolean allowsManyParts() {
        return false;
    }
}
