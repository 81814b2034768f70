package com.worthwise.consensus.host;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.DiskException;
import java.time.Duration;
import java.util.function.Consumer;

/** An event loop on which a {@link DiskException} goes to a handler instead of halting the node. */
final class GuardedEventLoop implements EventLoop {
    private final EventLoop delegate;
    private final Consumer<DiskException> failureHandler;

    GuardedEventLoop(EventLoop delegate, Consumer<DiskException> failureHandler) {
        this.delegate = delegate;
        this.failureHandler = failureHandler;
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(() -> runTask(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, () -> runTask(task));
    }

    @Override
    public boolean isCurrentThread() {
        return delegate.isCurrentThread();
    }

    @Override
    public void close() {
        delegate.close();
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (DiskException e) {
            failureHandler.accept(e);
        }
    }
}
