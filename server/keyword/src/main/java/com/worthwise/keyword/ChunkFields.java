package com.worthwise.keyword;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermFrequencyAttribute;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.AttributeFactory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The Lucene document of one chunk. Every term starts with the number of its workspace, so no term statistic crosses workspaces.
 * An instance is reused for each chunk, by one thread.
 */
final class ChunkFields {
    /** The terms of the text and the title. */
    static final String TEXT = "text";
    /** The empty term, with the chunk's length plus 1 as its frequency. Its statistics are those of the workspace. */
    static final String WORKSPACE = "workspace";
    /** A hash of the document key. */
    static final String DOCUMENT = "document";
    /** The document's readers and attributes, or the empty term, which passes every filter. */
    static final String ACCESS = "access";
    /** A hash that changes with any term of the chunk. */
    static final String FINGERPRINT = "fingerprint";
    /** Stored: a Candidate without score, whose key lacks the workspace key. */
    static final String CANDIDATE = "candidate";
    /** Stored without a value, and only if {@link #ACCESS} has the empty term. */
    static final String UNFILTERED = "unfiltered";

    static final byte[] EMPTY_TERM = {};

    private final TermStream text = new TermStream();
    private final TermStream workspace = new TermStream();
    private final TermStream access = new TermStream();
    private final Field document = new StringField(DOCUMENT, new BytesRef(), Field.Store.NO);
    private final Field fingerprint = new BinaryDocValuesField(FINGERPRINT, new BytesRef());
    private final Field candidate = new StoredField(CANDIDATE, EMPTY_TERM);
    private final List<Field> fields = List.of(
            new Field(TEXT, text, createType(IndexOptions.DOCS_AND_FREQS, true)),
            new Field(WORKSPACE, workspace, createType(IndexOptions.DOCS_AND_FREQS, false)),
            new Field(ACCESS, access, createType(IndexOptions.DOCS, false)),
            document,
            fingerprint,
            candidate);
    private final List<Field> unfilteredFields = Stream.concat(
                    fields.stream(), Stream.of(new StoredField(UNFILTERED, EMPTY_TERM)))
            .toList();

    static BytesRef createTerm(int workspaceNumber, byte[] term) {
        return new BytesRef(ByteBuffer.allocate(Integer.BYTES + term.length)
                .putInt(workspaceNumber)
                .put(term)
                .array());
    }

    static int getWorkspaceNumber(BytesRef term) {
        return ByteBuffer.wrap(term.bytes).getInt(term.offset);
    }

    static Term createDocumentTerm(int workspaceNumber, ByteString documentKey) {
        ByteString hash = ChunkHash.hashText(documentKey.toByteArray(), 0, documentKey.size())
                .toBytes();
        return new Term(DOCUMENT, createTerm(workspaceNumber, hash.toByteArray()));
    }

    /** The result is valid until the next call. */
    List<Field> fillFields(Term documentTerm, IndexedDocument source, KeywordDocument.Chunk chunk) {
        int workspaceNumber = source.getWorkspaceNumber();
        List<byte[]> textTerms = new ArrayList<>(256);
        chunk.visitTexts(part -> textTerms.addAll(
                TextAnalyzer.listTerms(TextAnalyzer.removeEncodedData(part), WordAnalyzer.FOR_DOCUMENTS)));
        text.setTerms(workspaceNumber, textTerms);
        workspace.setTerms(workspaceNumber, List.of(EMPTY_TERM));
        workspace.frequency = textTerms.size() + 1;
        access.setTerms(workspaceNumber, source.getAccessTerms());
        document.setBytesValue(documentTerm.bytes());
        fingerprint.setBytesValue(source.computeFingerprint(chunk).toBytes().toByteArray());
        ByteString key = source.getDocument().key();
        candidate.setBytesValue(Candidate.newBuilder()
                .setDocumentKey(key.substring(Keys.getWorkspaceKey(key).size()))
                .setChunkHash(chunk.hash())
                .setVersion(source.getDocument().version())
                .build()
                .toByteArray());
        return source.isAccessIndexed() ? fields : unfilteredFields;
    }

    private static FieldType createType(IndexOptions options, boolean hasNorms) {
        FieldType type = new FieldType();
        type.setIndexOptions(options);
        type.setOmitNorms(!hasNorms);
        type.freeze();
        return type;
    }

    private static final class TermStream extends TokenStream {
        private final BytesTermAttribute attribute = addAttribute(BytesTermAttribute.class);
        private final TermFrequencyAttribute frequencyAttribute = addAttribute(TermFrequencyAttribute.class);
        private final PositionIncrementAttribute incrementAttribute = addAttribute(PositionIncrementAttribute.class);
        private final BytesRefBuilder buffer = new BytesRefBuilder();
        private Iterator<byte[]> terms = Collections.emptyIterator();
        private int frequency = 1;

        TermStream() {
            // With the default factory, adding a frequency would also replace the term attribute.
            super(AttributeFactory.DEFAULT_ATTRIBUTE_FACTORY);
        }

        void setTerms(int workspaceNumber, List<byte[]> newTerms) {
            buffer.copyBytes(createTerm(workspaceNumber, EMPTY_TERM));
            terms = newTerms.iterator();
        }

        @Override
        public boolean incrementToken() {
            if (!terms.hasNext()) {
                return false;
            }
            byte[] term = terms.next();
            buffer.setLength(Integer.BYTES);
            buffer.append(term, 0, term.length);
            frequencyAttribute.setTermFrequency(frequency);
            incrementAttribute.setPositionIncrement(1);
            attribute.setBytesRef(buffer.get());
            return true;
        }
    }
}
