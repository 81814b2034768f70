package com.worthwise.consensus;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The event loop of a node's WAL, which a test can stall as a slow fsync would. */
final class StallableWal implements EventLoop {
    private final NodeEnvironment node;
    private final EventLoop delegate;
    private final List<Runnable> heldTasks = new ArrayList<>();
    private boolean stalled;

    StallableWal(NodeEnvironment node) {
        this.node = node;
        this.delegate = node.createEventLoop("raft-wal");
    }

    /** Returns the node's environment, with this loop for the WAL. */
    NodeEnvironment createEnvironment() {
        return (NodeEnvironment) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeEnvironment.class}, (_, method, arguments) -> {
                    if (method.getName().equals("createDedicatedLoop") && arguments[0].equals("raft-wal")) {
                        return this;
                    }
                    try {
                        return method.invoke(node, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    void setStalled(boolean newStalled) {
        stalled = newStalled;
        if (!stalled) {
            heldTasks.forEach(delegate::execute);
            heldTasks.clear();
        }
    }

    @Override
    public void execute(Runnable task) {
        if (stalled) {
            heldTasks.add(task);
        } else {
            delegate.execute(task);
        }
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, task);
    }

    @Override
    public boolean isCurrentThread() {
        return delegate.isCurrentThread();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
