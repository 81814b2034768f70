package com.worthwise.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;

/**
 * Sets the time slice of each thread by how urgent its work is. From Linux 6.12, a thread that wakes preempts those with a longer
 * slice. Its share of the CPU stays the same, so this needs no privilege and starves nothing. Threads are found by name, because
 * the JVM creates some of them.
 */
public final class TimeSlices {
    /** Messages, timers, Raft and the pauses of the collector, for which every request waits. */
    private static final Pattern URGENT_THREAD_NAME = Pattern.compile(
            "\\((network|timer|scheduler|heartbeat|controller|commit|raft|write-flusher|GC Thread|VM Thread)");

    private static final long URGENT_SLICE_NANOS = 1_000_000;

    /** Longer than most tasks, so that workers do not evict each other's data from the caches. */
    private static final long WORKER_SLICE_NANOS = 4_000_000;

    private static final long LOOP_SLICE_NANOS = 8_000_000;
    private static final long BACKGROUND_SLICE_NANOS = 12_000_000;
    private static final long SCAN_INTERVAL_NANOS = 2_000_000_000;
    private static final String TASK_DIRECTORY = "/proc/self/task";
    private static final int SCHED_ATTR_BYTES = 48;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    // Indexes among the fields of a thread's stat file that follow its name.
    private static final int NICE_INDEX = 16;
    private static final int POLICY_INDEX = 38;

    private final MethodHandle syscall;

    private TimeSlices(MethodHandle syscall) {
        this.syscall = syscall;
    }

    /** Starts a daemon thread that adjusts current and future threads. It has no effect on other platforms. */
    public static void startAdjusting() {
        MethodHandle syscall = NativeFunctions.linkFunction("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG);
        if (syscall != null && SystemCalls.areAllowed(SystemCalls.Call.SCHED_SETATTR)) {
            Thread.ofPlatform().name("slice-adjuster").daemon().start(new TimeSlices(syscall)::scanThreads);
        }
    }

    private void scanThreads() {
        Set<String> knownIds = Set.of();
        Set<String> previousIds = Set.of();
        while (true) {
            Set<String> threadIds =
                    Set.copyOf(List.of(Objects.requireNonNullElse(new File(TASK_DIRECTORY).list(), new String[0])));
            for (String threadId : threadIds) {
                if (!knownIds.contains(threadId)) {
                    adjustThread(threadId);
                }
            }
            // Each thread is examined twice, because a new one may not have set its name yet.
            knownIds = previousIds;
            previousIds = threadIds;
            LockSupport.parkNanos(SCAN_INTERVAL_NANOS);
        }
    }

    /** Keeps a nice value or a scheduling policy that the operator has set. */
    private void adjustThread(String threadId) {
        String stat;
        try {
            stat = Files.readString(Path.of(TASK_DIRECTORY, threadId, "stat"));
        } catch (IOException _) {
            // The thread has ended.
            return;
        }
        String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
        if (fields[POLICY_INDEX].equals("0")) {
            setSlice(Long.parseLong(threadId), Integer.parseInt(fields[NICE_INDEX]), selectSliceNanos(stat));
        }
    }

    private static long selectSliceNanos(String stat) {
        if (URGENT_THREAD_NAME.matcher(stat).find()) {
            return URGENT_SLICE_NANOS;
        }
        if (stat.contains("(worker")) {
            return WORKER_SLICE_NANOS;
        }
        return stat.contains("(loop") ? LOOP_SLICE_NANOS : BACKGROUND_SLICE_NANOS;
    }

    private void setSlice(long threadId, int nice, long sliceNanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            attributes.set(JAVA_LONG, 8, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_INT, 16, nice);
            attributes.set(JAVA_LONG, 24, sliceNanos);
            syscall.invokeExact(SystemCalls.Call.SCHED_SETATTR.getNumber(), threadId, attributes, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setattr for threadId=" + threadId, e);
        }
    }
}
