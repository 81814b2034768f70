package com.worthwise.storage;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs the background work of the engine. A task can block, and an exception that escapes it halts the node. */
public interface TaskRunner extends Executor {
    void schedule(Duration delay, Runnable task);
}
