package com.worthwise.simulator;

/** Unwinds the stack of a simulated process that has halted or crashed. */
public final class NodeStoppedError extends Error {
    NodeStoppedError(String address) {
        super("node " + address + " has stopped");
    }
}
