package com.worthwise.launcher;

/** Prints the JVM options that depend on the memory of this machine or container, for {@code bin/worthwise node}. */
public final class MemoryOptionsMain {
    private MemoryOptionsMain() {}

    public static void main(String[] arguments) {
        System.out.println(String.join(" ", NodeResources.measureMachine(1).computeSmallMachineOptions()));
    }
}
