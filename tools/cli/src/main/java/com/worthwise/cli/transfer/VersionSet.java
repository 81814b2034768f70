package com.worthwise.cli.transfer;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Versions of any workspaces. Those of one import are mostly consecutive, so each takes about two bytes. Thread-safe. */
final class VersionSet {
    private final Map<Block, Long> bitsByBlock = new ConcurrentHashMap<>();

    private record Block(String workspaceId, long index) {}

    void addVersion(String workspaceId, long version) {
        bitsByBlock.merge(
                new Block(workspaceId, version / Long.SIZE),
                1L << (version % Long.SIZE),
                (stored, added) -> stored | added);
    }

    boolean containsVersion(String workspaceId, long version) {
        return (bitsByBlock.getOrDefault(new Block(workspaceId, version / Long.SIZE), 0L)
                        & (1L << (version % Long.SIZE)))
                != 0;
    }
}
