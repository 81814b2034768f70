package com.worthwise.runtime;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TimeSlicesTest {
    private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/sched");

    @Test
    @Timeout(30)
    void givesUrgentThreadsShorterSlices() throws Exception {
        assumeTrue(readSliceNanos() > 0, "the kernel does not report se.slice");
        TimeSlices.startAdjusting();
        waitForSlice("network-1", 1_000_000);
        waitForSlice("raft-wal-1", 1_000_000);
        waitForSlice("heartbeat-1", 1_000_000);
        waitForSlice("worker-1", 4_000_000);
        waitForSlice("background-1", 12_000_000);
    }

    private static void waitForSlice(String threadName, long expectedNanos) throws Exception {
        try (ExecutorService thread = createExecutor(threadName)) {
            while (thread.submit(TimeSlicesTest::readSliceNanos).get() != expectedNanos) {
                Thread.sleep(50);
            }
        }
    }

    private static ExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName).factory());
    }

    private static long readSliceNanos() throws IOException {
        Matcher matcher = Pattern.compile("se\\.slice\\s*:\\s*(\\d+)")
                .matcher(Files.exists(SCHEDULER_FILE) ? Files.readString(SCHEDULER_FILE) : "");
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }
}
