package com.worthwise.runtime;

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
            Runtime.getRuntime().halt(ProcessEnvironment.HALT_STATUS);
        }
    }
}
