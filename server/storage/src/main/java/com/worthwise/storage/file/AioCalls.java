package com.worthwise.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.worthwise.runtime.SystemCalls;
import com.worthwise.runtime.SystemCalls.Call;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The system calls of Linux kernel AIO, which the C library does not wrap. Each returns -1 on failure. */
final class AioCalls {
    private static final @Nullable MethodHandle SYSCALL = linkSyscall();

    private AioCalls() {}

    static boolean isAvailable() {
        return SYSCALL != null && SystemCalls.areAllowed(Call.IO_SETUP, Call.IO_SUBMIT, Call.IO_GETEVENTS);
    }

    static long createContext(int eventCount, MemorySegment contextId) {
        return callKernel(Call.IO_SETUP, eventCount, contextId.address(), 0, 0);
    }

    /** Returns the number of requests that the kernel accepted. */
    static long submitRequests(long contextId, int requestCount, MemorySegment requestPointers) {
        return callKernel(Call.IO_SUBMIT, contextId, requestCount, requestPointers.address(), 0);
    }

    /** Returns the number of events, which is below {@code eventCount} if a signal arrives. */
    static long awaitEvents(long contextId, int eventCount, MemorySegment events) {
        return callKernel(Call.IO_GETEVENTS, contextId, eventCount, eventCount, events.address());
    }

    private static long callKernel(Call call, long first, long second, long third, long fourth) {
        try {
            return (long)
                    Objects.requireNonNull(SYSCALL).invokeExact(call.getNumber(), first, second, third, fourth, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot make the system call " + call, e);
        }
    }

    @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
    private static @Nullable MethodHandle linkSyscall() {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor signature =
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
        return linker.defaultLookup()
                .find("syscall")
                .map(address -> linker.downcallHandle(address, signature, Linker.Option.firstVariadicArg(1)))
                .orElse(null);
    }
}
