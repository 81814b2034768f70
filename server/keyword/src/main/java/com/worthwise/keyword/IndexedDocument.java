package com.worthwise.keyword;

import com.worthwise.protocol.ChunkHash;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.lucene.index.IndexWriter;

/** A document as a {@link PostingsIndex} should hold it. */
public final class IndexedDocument {
    /** Each chunk repeats the access terms. Beyond this size in all, they are left to the {@link DocumentCheck} of a search. */
    private static final long MAX_ACCESS_BYTES = 4 << 20;

    private static final int BYTES_PER_POSTING = 16;
    /** Lucene's limit, less the workspace number. Release 0.1.0 accepted longer readers. */
    private static final int MAX_TERM_BYTES = IndexWriter.MAX_TERM_LENGTH - Integer.BYTES;

    private final int workspaceNumber;
    private final KeywordDocument document;
    private final List<byte[]> accessTerms;
    private final boolean accessIndexed;
    private final byte[] accessHash;

    /** {@code accessTerms} encodes the readers and attributes, for the clauses of {@link PostingsSearch#findCandidates}. */
    public IndexedDocument(int workspaceNumber, KeywordDocument document, List<byte[]> accessTerms) {
        this.workspaceNumber = workspaceNumber;
        this.document = document;
        long bytesPerChunk = accessTerms.stream()
                .mapToLong(term -> term.length + BYTES_PER_POSTING)
                .sum();
        accessIndexed = bytesPerChunk * document.text().getChunks().getChunkCount() <= MAX_ACCESS_BYTES
                && accessTerms.stream().allMatch(term -> term.length <= MAX_TERM_BYTES);
        this.accessTerms = accessIndexed ? accessTerms : List.of(ChunkFields.EMPTY_TERM);
        accessHash = hashParts(this.accessTerms).toBytes().toByteArray();
    }

    int getWorkspaceNumber() {
        return workspaceNumber;
    }

    KeywordDocument getDocument() {
        return document;
    }

    List<byte[]> getAccessTerms() {
        return accessTerms;
    }

    boolean isAccessIndexed() {
        return accessIndexed;
    }

    /** An indexed chunk with this fingerprint is kept, and users choose the input, so the hash is cryptographic. */
    ChunkHash computeFingerprint(KeywordDocument.Chunk chunk) {
        return hashParts(List.of(accessHash, chunk.title(), chunk.hash().toByteArray()));
    }

    private static ChunkHash hashParts(List<byte[]> parts) {
        byte[] bytes = new byte
                [parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum()];
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        parts.forEach(part -> buffer.putInt(part.length).put(part));
        return ChunkHash.hashText(bytes, 0, bytes.length);
    }
}
