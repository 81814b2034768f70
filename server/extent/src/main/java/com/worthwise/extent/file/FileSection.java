package com.worthwise.extent.file;

import java.nio.ByteBuffer;

/** Consecutive whole blocks of a segment file, which are read and cached as a unit. */
public record FileSection(BlockLayout layout, long offset, int sizeBytes) {
    public SectionCache.Key createCacheKey() {
        return new SectionCache.Key(layout.file().cacheToken, offset, sizeBytes);
    }

    /** Throws CORRUPT unless the section's {@code bytes}, from index 0 on, are intact. It changes their position and limit. */
    public void verifyBlocks(ByteBuffer bytes) {
        for (int start = 0; start < sizeBytes; ) {
            int blockBytes = layout.getBlockBytes(offset + start);
            if (!layout.isIntact(bytes.limit(start + blockBytes).position(start))) {
                throw layout.file().createCorruption("a checksum does not match", offset + start);
            }
            start += blockBytes;
        }
    }
}
