package com.worthwise.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * The compressed text of one document. Reading a chunk decompresses at most two blocks, and the last block is cached,
 * so read chunks in text order. For use by one thread.
 *
 * <pre>
 * page = text length (4 bytes) | end offset of each block within the blocks (4 bytes each) | blocks
 * </pre>
 *
 * A block is a Zstandard frame of 16 KiB of the UTF-8 text, or of the rest. Integers are big-endian.
 */
public final class PageText {
    private static final int BLOCK_BYTES = 16 << 10;
    /** A match table of 16 KiB fits the first-level cache, and costs 0.2% in size. */
    private static final int HASH_LOG = 12;

    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR = ThreadLocal.withInitial(
            () -> new ZstdCompressCtx().setLevel(1).setHashLog(HASH_LOG).setContentSize(false));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private final ByteString page;
    private final ByteBuffer offsets;
    private final int textLength;
    private int cachedBlockIndex = -1;
    private byte[] cachedBlock = {};

    public PageText(ByteString page) {
        this.page = page;
        this.offsets = page.asReadOnlyByteBuffer().slice();
        this.textLength = offsets.getInt(0);
    }

    /** Returns the page for {@code text}. Equal texts give equal pages. */
    public static ByteString compressText(byte[] text) {
        int blockCount = Math.ceilDiv(text.length, BLOCK_BYTES);
        int blocksStart = Integer.BYTES * (1 + blockCount);
        byte[] page = new byte[blocksStart + blockCount * (int) Zstd.compressBound(Math.min(text.length, BLOCK_BYTES))];
        ByteBuffer header = ByteBuffer.wrap(page).putInt(text.length);
        ZstdCompressCtx compressor = COMPRESSOR.get();
        int end = blocksStart;
        for (int start = 0; start < text.length; start += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, text.length - start);
            end += compressor.compressByteArray(page, end, page.length - end, text, start, length);
            header.putInt(end - blocksStart);
        }
        return UnsafeByteOperations.unsafeWrap(page, 0, end);
    }

    public byte[] readText() {
        return readRange(0, textLength);
    }

    public byte[] readChunk(ChunkList chunks, int chunkIndex) {
        return readRange(chunks.getStartByte(chunkIndex), chunks.getLengthBytes(chunkIndex));
    }

    private byte[] readRange(int startByte, int lengthBytes) {
        byte[] result = new byte[lengthBytes];
        for (int copied = 0; copied < lengthBytes; ) {
            int position = startByte + copied;
            byte[] block = loadBlock(position / BLOCK_BYTES);
            int count = Math.min(lengthBytes - copied, BLOCK_BYTES - position % BLOCK_BYTES);
            System.arraycopy(block, position % BLOCK_BYTES, result, copied, count);
            copied += count;
        }
        return result;
    }

    private byte[] loadBlock(int blockIndex) {
        if (blockIndex != cachedBlockIndex) {
            int blocksStart = Integer.BYTES * (1 + Math.ceilDiv(textLength, BLOCK_BYTES));
            int start = blockIndex == 0 ? 0 : offsets.getInt(Integer.BYTES * blockIndex);
            int end = offsets.getInt(Integer.BYTES * (blockIndex + 1));
            byte[] frame =
                    page.substring(blocksStart + start, blocksStart + end).toByteArray();
            cachedBlock =
                    DECOMPRESSOR.get().decompress(frame, Math.min(BLOCK_BYTES, textLength - blockIndex * BLOCK_BYTES));
            cachedBlockIndex = blockIndex;
        }
        return cachedBlock;
    }
}
