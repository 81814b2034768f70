package com.worthwise.protocol.text;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The compressed text of one document. Reading a chunk decompresses at most two blocks, and a thread caches its last one,
 * so read chunks in text order. Thread-safe.
 *
 * <pre>
 * page = text length (4 bytes) | end offset of each block within the blocks (4 bytes each) | blocks
 * </pre>
 *
 * A block is a Zstandard frame of 16 KiB of the UTF-8 text, or of the rest. Integers are big-endian.
 */
public final class PageText {
    public static final int BLOCK_BYTES = 16 << 10;
    /** A match table of 16 KiB fits the first-level cache, and costs 0.2% in size. */
    private static final int HASH_LOG = 12;

    private static final int MAX_FRAME_BYTES = (int) Zstd.compressBound(BLOCK_BYTES);
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];
    private static final Cleaner CLEANER = Cleaner.create();
    private static final ThreadLocal<ThreadState> THREAD_STATE = ThreadLocal.withInitial(ThreadState::new);

    private final ByteString page;
    private final ByteBuffer offsets;
    private final int textLength;
    /** Identifies this page in a {@link ThreadState}, without keeping its bytes reachable. */
    private final Object cacheKey = new Object();

    /** Reused buffers stay in the processor's cache, whereas new ones evict other data from it. */
    private static final class ThreadState {
        final ZstdCompressCtx compressor =
                new ZstdCompressCtx().setLevel(1).setHashLog(HASH_LOG).setContentSize(false);
        final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
        final byte[] frames = new byte[4 * MAX_FRAME_BYTES];
        final byte[] block = new byte[BLOCK_BYTES];

        @Nullable
        Object blockCacheKey;

        int blockIndex;

        /** The contexts hold native memory, which must be freed when an idle worker thread ends. */
        ThreadState() {
            CLEANER.register(this, compressor::close);
            CLEANER.register(this, decompressor::close);
        }
    }

    public PageText(ByteString page) {
        this.page = page;
        this.offsets = page.asReadOnlyByteBuffer().slice();
        this.textLength = offsets.getInt(0);
    }

    /** Returns the page for {@code text}. Equal texts give equal pages. */
    public static ByteString compressText(byte[] text) {
        int blockCount = Math.ceilDiv(text.length, BLOCK_BYTES);
        int blocksStart = Integer.BYTES * (1 + blockCount);
        ThreadState state = THREAD_STATE.get();
        int maxPageBytes = blocksStart + blockCount * MAX_FRAME_BYTES;
        byte[] page = maxPageBytes <= state.frames.length ? state.frames : new byte[maxPageBytes];
        ByteBuffer header = ByteBuffer.wrap(page).putInt(text.length);
        int end = blocksStart;
        for (int start = 0; start < text.length; start += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, text.length - start);
            end += state.compressor.compressByteArray(page, end, page.length - end, text, start, length);
            header.putInt(end - blocksStart);
        }
        return ByteString.copyFrom(page, 0, end);
    }

    public int getTextLength() {
        return textLength;
    }

    public byte[] readText() {
        return readRange(0, textLength);
    }

    /** Returns each block as a compressed text of its own, without compressing again. */
    public List<ByteString> splitBlocks() {
        List<ByteString> blocks = new ArrayList<>();
        for (int index = 0; index < getBlockCount(); index++) {
            blocks.add(joinFrames(Math.min(BLOCK_BYTES, textLength - index * BLOCK_BYTES), List.of(getFrame(index))));
        }
        return blocks;
    }

    /** Returns the concatenation of the compressed texts {@code parts}. All but the last non-empty one have whole blocks. */
    public static ByteString joinBlocks(List<ByteString> parts) {
        List<ByteString> frames = new ArrayList<>();
        int textLength = 0;
        for (ByteString part : parts) {
            PageText text = new PageText(part);
            textLength += text.textLength;
            for (int index = 0; index < text.getBlockCount(); index++) {
                frames.add(text.getFrame(index));
            }
        }
        return joinFrames(textLength, frames);
    }

    /**
     * Returns the page with zeros outside {@code ranges}, or this page's own bytes if it has those already. It decompresses only the
     * blocks with a gap, and compresses only those that change.
     *
     * @param ranges each has its start in the high 32 bits and its end in the low ones. They are sorted, and can overlap
     */
    ByteString retainRanges(long[] ranges) {
        List<ByteString> frames = new ArrayList<>(getBlockCount());
        boolean changed = false;
        int rangeIndex = 0;
        int position = 0;
        for (int blockIndex = 0; blockIndex < getBlockCount(); blockIndex++) {
            int blockStart = blockIndex * BLOCK_BYTES;
            int blockEnd = Math.min(textLength, blockStart + BLOCK_BYTES);
            byte[] erased = null;
            while (position < blockEnd) {
                int gapEnd = rangeIndex < ranges.length ? (int) (ranges[rangeIndex] >> Integer.SIZE) : textLength;
                if (gapEnd <= position) {
                    position = Math.max(position, (int) ranges[rangeIndex++]);
                    continue;
                }
                int start = position - blockStart;
                position = Math.min(gapEnd, blockEnd);
                int end = position - blockStart;
                byte[] block = erased != null ? erased : loadBlock(blockIndex);
                if (!Arrays.equals(block, start, end, ZEROS, start, end)) {
                    THREAD_STATE.get().blockCacheKey = null;
                    Arrays.fill(block, start, end, (byte) 0);
                    erased = block;
                }
            }
            frames.add(erased == null ? getFrame(blockIndex) : compressBlock(erased, blockEnd - blockStart));
            changed |= erased != null;
        }
        return changed ? joinFrames(textLength, frames) : page;
    }

    private static ByteString compressBlock(byte[] block, int length) {
        ThreadState state = THREAD_STATE.get();
        return ByteString.copyFrom(
                state.frames,
                0,
                state.compressor.compressByteArray(state.frames, 0, state.frames.length, block, 0, length));
    }

    private static ByteString joinFrames(int textLength, List<ByteString> frames) {
        int frameBytes = frames.stream().mapToInt(ByteString::size).sum();
        ByteBuffer joined = ByteBuffer.allocate(Integer.BYTES * (1 + frames.size()) + frameBytes)
                .putInt(textLength);
        int end = 0;
        for (ByteString frame : frames) {
            end += frame.size();
            joined.putInt(end);
        }
        frames.forEach(frame -> frame.copyTo(joined));
        return UnsafeByteOperations.unsafeWrap(joined.array());
    }

    private int getBlockCount() {
        return Math.ceilDiv(textLength, BLOCK_BYTES);
    }

    private ByteString getFrame(int blockIndex) {
        int blocksStart = Integer.BYTES * (1 + getBlockCount());
        int start = blockIndex == 0 ? 0 : offsets.getInt(Integer.BYTES * blockIndex);
        return page.substring(blocksStart + start, blocksStart + offsets.getInt(Integer.BYTES * (blockIndex + 1)));
    }

    public byte[] readRange(int startByte, int lengthBytes) {
        Objects.checkFromIndexSize(startByte, lengthBytes, textLength);
        ByteBuffer result = ByteBuffer.allocate(lengthBytes);
        copyRange(startByte, lengthBytes, result);
        return result.array();
    }

    /** Appends a range of the text to {@code target}. */
    void copyRange(int startByte, int lengthBytes, ByteBuffer target) {
        for (int copied = 0; copied < lengthBytes; ) {
            int position = startByte + copied;
            byte[] block = loadBlock(position / BLOCK_BYTES);
            int count = Math.min(lengthBytes - copied, BLOCK_BYTES - position % BLOCK_BYTES);
            target.put(block, position % BLOCK_BYTES, count);
            copied += count;
        }
    }

    private byte[] loadBlock(int blockIndex) {
        ThreadState state = THREAD_STATE.get();
        if (!cacheKey.equals(state.blockCacheKey) || blockIndex != state.blockIndex) {
            ByteString frame = getFrame(blockIndex);
            frame.copyTo(state.frames, 0);
            state.blockCacheKey = null;
            int length =
                    state.decompressor.decompressByteArray(state.block, 0, BLOCK_BYTES, state.frames, 0, frame.size());
            // The rest of the buffer holds the text of other pages.
            if (length != Math.min(BLOCK_BYTES, textLength - blockIndex * BLOCK_BYTES)) {
                throw new IllegalStateException(
                        "block " + blockIndex + " has " + length + " bytes: textLength=" + textLength);
            }
            state.blockCacheKey = cacheKey;
            state.blockIndex = blockIndex;
        }
        return state.block;
    }
}
