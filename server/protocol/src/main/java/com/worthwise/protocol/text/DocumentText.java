package com.worthwise.protocol.text;

import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.TextDelta;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the text of a document from a page, or from a base page and a {@link TextDelta}. Thread-safe. */
public final class DocumentText {
    private final ChunkList chunks;
    private final @Nullable PageText basePage;
    private final @Nullable PageText literals;
    /** For each chunk, its start in the base page, or the complement of its start in the literals. */
    private final int[] sourceOffsets;

    /** Without {@code basePage}, only the chunks in the literals of {@code delta} can be read. */
    public DocumentText(ChunkList chunks, @Nullable PageText basePage, @Nullable TextDelta delta) {
        this.chunks = chunks;
        this.basePage = basePage;
        literals = delta != null && delta.hasLiterals() ? new PageText(delta.getLiterals()) : null;
        if (basePage != null && delta != null && literals == null) {
            throw new IllegalArgumentException(
                    "the delta for baseVersion=" + delta.getBaseVersion() + " has no literals");
        }
        sourceOffsets = TextDeltas.decodeBaseOffsets(chunks, delta);
        int copiedBytes = 0;
        for (int index = 0; index < sourceOffsets.length; index++) {
            if (sourceOffsets[index] < 0) {
                sourceOffsets[index] = ~(chunks.getStartByte(index) - copiedBytes);
            } else {
                copiedBytes += chunks.getLengthBytes(index);
            }
        }
    }

    public static DocumentText fromChange(Change document) {
        return new DocumentText(
                new ChunkList(document.getHeader().getChunkList()),
                document.hasPageText() ? new PageText(document.getPageText()) : null,
                document.hasDelta() ? document.getDelta() : null);
    }

    /** Returns an upper bound on the length of the text of {@code document}, without decompressing it. */
    public static long getMaxTextBytes(Change document) {
        long baseBytes = document.hasPageText() ? new PageText(document.getPageText()).getTextLength() : 0;
        TextDelta delta = document.getDelta();
        return baseBytes + (delta.hasLiterals() ? new PageText(delta.getLiterals()).getTextLength() : 0);
    }

    public ChunkList getChunks() {
        return chunks;
    }

    public boolean canReadChunk(int chunkIndex) {
        return (sourceOffsets[chunkIndex] < 0 ? literals : basePage) != null;
    }

    public byte[] readChunk(int chunkIndex) {
        int offset = sourceOffsets[chunkIndex];
        return Objects.requireNonNull(offset < 0 ? literals : basePage)
                .readRange(offset < 0 ? ~offset : offset, chunks.getLengthBytes(chunkIndex));
    }

    /** Returns the chunks from {@code firstIndex} through {@code lastIndex}, with the whitespace between them. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here.
    public byte[] readChunkRange(int firstIndex, int lastIndex) {
        PageText base = Objects.requireNonNull(basePage);
        int position = chunks.getStartByte(firstIndex);
        if (literals == null) {
            return base.readRange(position, chunks.getRangeBytes(firstIndex, lastIndex));
        }
        ByteBuffer text = ByteBuffer.allocate(chunks.getRangeBytes(firstIndex, lastIndex));
        // The literals are the text without the chunks of the base, so a position in them is lower by the bytes of
        // those.
        int copiedBytes = 0;
        for (int index = 0; index <= lastIndex; index++) {
            if (sourceOffsets[index] < 0) {
                continue;
            }
            if (index >= firstIndex) {
                literals.copyRange(position - copiedBytes, chunks.getStartByte(index) - position, text);
                base.copyRange(sourceOffsets[index], chunks.getLengthBytes(index), text);
                position = chunks.getStartByte(index) + chunks.getLengthBytes(index);
            }
            copiedBytes += chunks.getLengthBytes(index);
        }
        literals.copyRange(position - copiedBytes, text.remaining(), text);
        return text.array();
    }

    /** Returns true if the text of every chunk has the hash that the chunk list gives. */
    public boolean matchesChunkHashes() {
        for (int index = 0; index < sourceOffsets.length; index++) {
            byte[] text = readChunk(index);
            if (!ChunkHash.hashText(text, 0, text.length).equals(chunks.getHash(index))) {
                return false;
            }
        }
        return true;
    }

    public byte[] readText() {
        byte[] baseText = Objects.requireNonNull(basePage).readText();
        if (literals == null) {
            return baseText;
        }
        byte[] literalText = literals.readText();
        int textLength = literalText.length;
        for (int index = 0; index < sourceOffsets.length; index++) {
            textLength += sourceOffsets[index] < 0 ? 0 : chunks.getLengthBytes(index);
        }
        byte[] text = new byte[textLength];
        int position = 0;
        int literalPosition = 0;
        for (int index = 0; index < sourceOffsets.length; index++) {
            if (sourceOffsets[index] >= 0) {
                int start = chunks.getStartByte(index);
                System.arraycopy(literalText, literalPosition, text, position, start - position);
                literalPosition += start - position;
                System.arraycopy(baseText, sourceOffsets[index], text, start, chunks.getLengthBytes(index));
                position = start + chunks.getLengthBytes(index);
            }
        }
        System.arraycopy(literalText, literalPosition, text, position, textLength - position);
        return text;
    }
}
