package com.worthwise.log.write;

import java.time.Duration;

/** The configured bounds of a partition's write path. {@code LogSettings} describes each. */
public record WriteLimits(
        Duration linger,
        long maxQueuedBytes,
        long maxWorkspaceChunkCount,
        long maxPartitionChunkCount,
        long maxStoreLagVersions,
        Duration maxStoreLag) {}
