package com.worthwise.store.replica;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.DiskException;
import java.time.Duration;

/**
 * Halts a node whose whole disk has failed, because the controller replaces only the replicas of a node that is down. It runs on the
 * given loop.
 */
final class DiskProbe {
    private static final String PATH = "disk-probe";
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private boolean running;

    DiskProbe(NodeEnvironment environment, EventLoop loop) {
        this.environment = environment;
        this.loop = loop;
    }

    /** Starts to probe if a failed disk can explain {@code failure}. The first successful write ends that. */
    void recordFailure(DiskException failure) {
        if (!running && isDeviceError(failure)) {
            running = true;
            scheduleWrite(TIMEOUT.dividedBy(INTERVAL));
        }
    }

    private void scheduleWrite(long remainingCount) {
        loop.schedule(INTERVAL, () -> {
            try {
                environment.getDisk().writeRecord(PATH, new byte[1]);
                environment.getDisk().deletePath(PATH);
                running = false;
            } catch (DiskException e) {
                if (!isDeviceError(e)) {
                    running = false;
                } else if (remainingCount > 1) {
                    scheduleWrite(remainingCount - 1);
                } else {
                    environment.halt(
                            "cannot write a new file in the data directory for " + TIMEOUT.toSeconds() + " s", e);
                }
            }
        });
    }

    /** The kernel can remount a file system read-only after an error. */
    private static boolean isDeviceError(DiskException failure) {
        return RepeatedFailures.isFileError(failure)
                || String.valueOf(failure.getMessage()).contains("Read-only file system");
    }
}
