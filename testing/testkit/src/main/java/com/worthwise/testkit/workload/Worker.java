package com.worthwise.testkit.workload;

/** One of {@code count} load generators. It owns whole workspaces, so that it can check every hit in them. */
public record Worker(int index, int count) {
    public static final Worker SINGLE = new Worker(0, 1);

    public Worker {
        CorpusShape.requireRange("workerCount", count, 1, 1024);
        CorpusShape.requireRange("workerIndex", index, 0, count - 1);
    }

    public boolean ownsWorkspace(int workspace) {
        return workspace % count == index;
    }
}
