package com.worthwise.runtime;

import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process after a failure from which it cannot continue safely. */
public final class ProcessHalt {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProcessHalt.class);

    private ProcessHalt() {}

    public static void haltProcess(String reason, @Nullable Throwable cause) {
        try {
            LOGGER.error("halting: {}", reason, cause);
        } finally {
            exitProcess(ProcessEnvironment.HALT_STATUS);
        }
    }

    /**
     * Ends the process without running native destructors. {@link Runtime#halt} runs the one that joins RocksDB's
     * threads, and deadlocks if one of them is in a Java callback.
     */
    public static void exitProcess(int status) {
        try {
            MethodHandle exit = NativeFunctions.linkFunction("_exit", ValueLayout.JAVA_INT);
            if (exit != null) {
                exit.invokeExact(status);
            }
        } catch (Throwable e) {
            LOGGER.error("cannot call _exit with status={}", status, e);
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }
}
