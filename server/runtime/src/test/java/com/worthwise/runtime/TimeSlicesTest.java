package com.worthwise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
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
    void shortensTheSliceOfWorkersButNotOfBackgroundThreads() throws Exception {
        long defaultNanos = readSliceNanos();
        assumeTrue(defaultNanos > 0, "the kernel does not report se.slice");
        try (ExecutorService background = createExecutor("background-1");
                ExecutorService worker = createExecutor("worker-1")) {
            background.submit(TimeSlicesTest::readSliceNanos).get();
            TimeSlices.startAdjusting();
            while (worker.submit(TimeSlicesTest::readSliceNanos).get() != 500_000) {
                Thread.sleep(50);
            }
            assertThat(background.submit(TimeSlicesTest::readSliceNanos).get()).isEqualTo(defaultNanos);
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
