package com.worthwise.protocol.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.message.WriteOperation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes a text as a {@link TextDelta} by comparing chunk hashes, so it never reads the previous text. */
public final class TextDeltas {
    /** A document with fewer chunks seldom has a delta that is small enough. */
    public static final int MIN_CHUNK_COUNT = 3;

    private static final int TYPICAL_EDIT_BYTES = 1000;

    private interface TextSource {
        void copyRange(int startByte, int lengthBytes, ByteBuffer target);
    }

    private TextDeltas() {}

    /** Returns the key of a document's delta, in the table that has its page at {@code documentKey}. */
    public static byte[] createRowKey(byte[] documentKey) {
        return Arrays.copyOf(documentKey, documentKey.length + 1);
    }

    /** Returns {@code operation} with a new page in place of edited text. */
    public static WriteOperation forbidDelta(WriteOperation operation) {
        PutDocument put = operation.getPut();
        return put.hasEditedText()
                ? operation.toBuilder()
                        .setPut(put.toBuilder().setPageText(put.getEditedText()))
                        .build()
                : operation;
    }

    /** Returns the version of the put that wrote the page of {@code document}. */
    public static long getBaseVersion(Change document) {
        return document.hasDelta() ? document.getDelta().getBaseVersion() : document.getTextVersion();
    }

    /** Returns the end of the last chunk in the base page of {@code document}, which no delta changes. */
    public static int getBaseBytes(Change document) {
        return document.hasDelta()
                ? document.getDelta().getBaseBytes()
                : new ChunkList(document.getHeader().getChunkList()).getEndByte();
    }

    /** Returns {@code next} with the parts of its text that it omits and that the earlier change {@code previous} has. */
    public static Change inheritText(Change next, Change previous) {
        Change.Builder change = next.toBuilder();
        if (!next.hasPageText() && previous.hasPageText() && getBaseVersion(next) == getBaseVersion(previous)) {
            change.setPageText(previous.getPageText());
        }
        if (previous.getDelta().hasLiterals() && next.getTextVersion() == previous.getTextVersion()) {
            change.setDelta(previous.getDelta());
        }
        return change.build();
    }

    /**
     * Returns {@code text} as a delta on the base page of the live document {@code previous}, which needs no text.
     * Returns null if a new page is better.
     */
    public static @Nullable TextDelta encodeText(PageText text, ChunkList chunks, Change previous) {
        return encodeText(text::copyRange, text.getTextLength(), chunks, previous);
    }

    /** The same for uncompressed {@code text}. */
    public static @Nullable TextDelta encodeText(byte[] text, ChunkList chunks, Change previous) {
        return encodeText((start, length, target) -> target.put(text, start, length), text.length, chunks, previous);
    }

    private static @Nullable TextDelta encodeText(TextSource text, int textLength, ChunkList chunks, Change previous) {
        ChunkList previousChunks = new ChunkList(previous.getHeader().getChunkList());
        int[] previousOffsets = decodeBaseOffsets(previousChunks, previous.hasDelta() ? previous.getDelta() : null);
        Map<ChunkHash, Integer> previousIndexes = HashMap.newHashMap(previousOffsets.length);
        int baseBytes = previous.getDelta().getBaseBytes();
        for (int index = 0; index < previousOffsets.length; index++) {
            if (previousOffsets[index] >= 0) {
                previousIndexes.put(previousChunks.getHash(index), index);
                baseBytes = Math.max(baseBytes, previousOffsets[index] + previousChunks.getLengthBytes(index));
            }
        }
        ByteBuffer offsets = ByteBuffer.allocate(Integer.BYTES * chunks.getChunkCount());
        int copiedBytes = 0;
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            Integer previousIndex = previousIndexes.get(chunks.getHash(index));
            if (previousIndex != null && previousChunks.getLengthBytes(previousIndex) == chunks.getLengthBytes(index)) {
                offsets.putInt(previousOffsets[previousIndex]);
                copiedBytes += chunks.getLengthBytes(index);
            } else {
                offsets.putInt(-1);
            }
        }
        if (copiedBytes == 0 || Math.max(textLength, baseBytes) - copiedBytes > getMaxChangedBytes(textLength)) {
            return null;
        }
        ByteBuffer literals = ByteBuffer.allocate(textLength - copiedBytes);
        int position = 0;
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            if (offsets.getInt(Integer.BYTES * index) >= 0) {
                text.copyRange(position, chunks.getStartByte(index) - position, literals);
                position = chunks.getStartByte(index) + chunks.getLengthBytes(index);
            }
        }
        text.copyRange(position, textLength - position, literals);
        return TextDelta.newBuilder()
                .setBaseVersion(getBaseVersion(previous))
                .setPreviousTextVersion(previous.getTextVersion())
                .setBaseBytes(baseBytes)
                .setBaseOffsets(UnsafeByteOperations.unsafeWrap(offsets.array()))
                .setLiterals(PageText.compressText(literals.array()))
                .build();
    }

    /**
     * Returns {@code delta}, which describes {@code chunks}, with the offsets of its copied chunks in the base page of the live document
     * {@code target}. Its literals stay valid. Returns null if {@code target} does not use one of those chunks from its base page.
     */
    public static @Nullable TextDelta rebaseDelta(TextDelta delta, ChunkList chunks, Change target) {
        ChunkList targetChunks = new ChunkList(target.getHeader().getChunkList());
        int[] targetOffsets = decodeBaseOffsets(targetChunks, target.hasDelta() ? target.getDelta() : null);
        Map<ChunkHash, Integer> offsetsByHash = new HashMap<>();
        for (int index = 0; index < targetOffsets.length; index++) {
            offsetsByHash.merge(targetChunks.getHash(index), targetOffsets[index], Math::max);
        }
        int[] offsets = decodeBaseOffsets(delta);
        ByteBuffer rebasedOffsets = ByteBuffer.allocate(Integer.BYTES * offsets.length);
        for (int index = 0; index < offsets.length; index++) {
            int offset = offsets[index] < 0 ? -1 : offsetsByHash.getOrDefault(chunks.getHash(index), -1);
            if (offsets[index] >= 0 && offset < 0) {
                return null;
            }
            rebasedOffsets.putInt(offset);
        }
        return delta.toBuilder()
                .setBaseVersion(getBaseVersion(target))
                .setBaseBytes(getBaseBytes(target))
                .setBaseOffsets(UnsafeByteOperations.unsafeWrap(rebasedOffsets.array()))
                .build();
    }

    /** Returns true if {@code current} uses every chunk of their common base page that {@code next} uses. */
    public static boolean retainsBaseChunks(TextDelta current, TextDelta next) {
        int[] currentOffsets = decodeBaseOffsets(current);
        Arrays.sort(currentOffsets);
        return Arrays.stream(decodeBaseOffsets(next))
                .allMatch(offset -> offset < 0 || Arrays.binarySearch(currentOffsets, offset) >= 0);
    }

    /**
     * Returns {@code basePage} with zeros in place of the text that {@code delta} does not use. Offsets do not change,
     * and a later delta uses no further chunk of the base, so the result serves this text version and all later ones.
     */
    public static ByteString eraseUnusedText(ByteString basePage, ChunkList chunks, TextDelta delta) {
        int[] offsets = decodeBaseOffsets(delta);
        // A chunk in the literals gets an empty range.
        long[] usedRanges = new long[offsets.length];
        for (int index = 0; index < offsets.length; index++) {
            if (offsets[index] >= 0) {
                usedRanges[index] =
                        ((long) offsets[index] << Integer.SIZE) | (offsets[index] + chunks.getLengthBytes(index));
            }
        }
        Arrays.sort(usedRanges);
        return new PageText(basePage).retainRanges(usedRanges);
    }

    /** Returns the start of each chunk of {@code delta} in the base page, or -1 for a chunk in the literals. */
    public static int[] decodeBaseOffsets(TextDelta delta) {
        int[] offsets = new int[delta.getBaseOffsets().size() / Integer.BYTES];
        delta.getBaseOffsets().asReadOnlyByteBuffer().asIntBuffer().get(offsets);
        return offsets;
    }

    /** Returns the start of each chunk in the base page, or -1 for a chunk in the literals. */
    static int[] decodeBaseOffsets(ChunkList chunks, @Nullable TextDelta delta) {
        if (delta != null) {
            return decodeBaseOffsets(delta);
        }
        int[] offsets = new int[chunks.getChunkCount()];
        Arrays.setAll(offsets, chunks::getStartByte);
        return offsets;
    }

    /**
     * Bounds the literals, and the obsolete text in the base page. Each delta repeats the edits since the base, so the
     * square root minimizes the bytes that a series of edits writes. The quarter bounds the space.
     */
    private static double getMaxChangedBytes(int textBytes) {
        return Math.min(textBytes / 4.0, Math.sqrt(2.0 * TYPICAL_EDIT_BYTES * textBytes));
    }
}
