package com.worthwise.extent;

/** Consecutive whole blocks of a segment file, which are read and cached as a unit. */
public record FileSection(BlockLayout layout, long offset, int sizeBytes) {
    SectionCache.Key createCacheKey() {
        return new SectionCache.Key(layout.file().cacheToken, offset, sizeBytes);
    }

    /** Throws CORRUPT unless the section's bytes at {@code arrayOffset} are intact. */
    void verifyBlocks(byte[] bytes, int arrayOffset) {
        for (int start = 0; start < sizeBytes; ) {
            int blockBytes = layout.getBlockBytes(offset + start);
            if (!layout.isIntact(bytes, arrayOffset + start, blockBytes)) {
                throw layout.file().createCorruption("a checksum does not match", offset + start);
            }
            start += blockBytes;
        }
    }
}
