package com.worthwise.testkit.fault;

import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A cluster that a scenario drives from one thread. Its blocking methods wait in real time for real processes, and run
 * the event queue in the simulator, so one scenario serves both.
 */
public interface TestCluster {
    Clock getClock();

    int getDimensions();

    /** Returns a connection to all gateways, with a new event loop. Faults do not affect the links of clients. */
    ApiConnection createConnection();

    /** Returns a connection to each fake embedder, each with a new event loop. */
    List<ApiConnection> createEmbedderConnections();

    /** Starts {@code action} on {@code loop} and blocks until its result is there. */
    <T> T runOnLoop(EventLoop loop, Supplier<CompletableFuture<T>> action);

    void waitFor(Duration duration);

    /** Returns the names of the nodes, running or not, that have {@code role}, such as {@code log}. */
    List<String> listNodes(String role);

    /** Starts a node unless it is running. */
    void startNode(String name);

    /** Ends the process without warning. The simulator also drops unsynced writes. */
    void killNode(String name);

    void pauseNode(String name);

    void resumeNode(String name);

    /** Pauses a node for {@link FaultKind#PAUSE} and otherwise kills it. Returns the action that ends the outage. */
    default Runnable beginOutage(FaultKind kind, String name) {
        if (kind == FaultKind.PAUSE) {
            pauseNode(name);
            return () -> resumeNode(name);
        }
        killNode(name);
        return () -> startNode(name);
    }

    /** Empties the data directory of a node that is down. */
    void emptyDisk(String name);

    /** Saves a copy of the data directory of a node that is down. */
    void saveDisk(String name);

    /** Replaces the data directory of a node that is down with the saved copy. */
    void restoreDisk(String name);

    void jumpClock(String name, Duration offset);

    /** Silently drops what one node sends to another, in that direction only. */
    void blockLink(String senderName, String receiverName);

    void healPartitions();

    /** Turns the random delay and duplication of messages between nodes on or off. */
    void setMessageFaults(boolean enabled);
}
