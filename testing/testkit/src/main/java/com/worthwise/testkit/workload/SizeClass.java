package com.worthwise.testkit.workload;

/** Classes of workspaces by their chunk count when loaded. Latency and recall are reported for each. */
public enum SizeClass {
    UP_TO_200(200),
    UP_TO_2000(2000),
    UP_TO_100000(100_000),
    ABOVE_100000(Double.POSITIVE_INFINITY);

    private final double maxChunkCount;

    SizeClass(double maxChunkCount) {
        this.maxChunkCount = maxChunkCount;
    }

    static SizeClass fromChunkCount(double chunkCount) {
        for (SizeClass sizeClass : values()) {
            if (chunkCount <= sizeClass.maxChunkCount) {
                return sizeClass;
            }
        }
        throw new IllegalArgumentException("chunkCount=" + chunkCount);
    }
}
