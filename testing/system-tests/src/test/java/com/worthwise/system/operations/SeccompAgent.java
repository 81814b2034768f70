package com.worthwise.system.operations;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.stream.LongStream;

/** A Java agent that installs a seccomp filter, which kills the process on the system calls that its argument lists by number. */
public final class SeccompAgent {
    private static final long PR_SET_NO_NEW_PRIVS = 38;
    private static final long SECCOMP_SET_MODE_FILTER = 1;
    private static final long SECCOMP_FILTER_FLAG_TSYNC = 1;

    // Classic BPF: operand (32 bits) | jump if false (8) | jump if true (8) | opcode (16).
    private static final long LOAD_NUMBER = 0x20;
    private static final long SKIP_UNLESS_EQUAL = 0x01_00_0015;
    private static final long KILL_PROCESS = 0x8000_0000_0000_0006L;
    private static final long ALLOW = 0x7fff_0000_0000_0006L;

    private SeccompAgent() {}

    @SuppressWarnings("restricted")
    public static void premain(String numbers) throws Throwable {
        LongStream.Builder builder = LongStream.builder().add(LOAD_NUMBER);
        for (String number : numbers.split(",", -1)) {
            builder.add(Long.parseLong(number) << Integer.SIZE | SKIP_UNLESS_EQUAL)
                    .add(KILL_PROCESS);
        }
        long[] instructions = builder.add(ALLOW).build().toArray();
        ValueLayout.OfLong word = ValueLayout.JAVA_LONG;
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(word, word, word, word, word, word, word));
        boolean amd64 = System.getProperty("os.arch").equals("amd64");
        long prctl = amd64 ? 157 : 167;
        long seccomp = amd64 ? 317 : 277;
        long program = Arena.global()
                .allocateFrom(
                        word,
                        instructions.length,
                        Arena.global().allocateFrom(word, instructions).address())
                .address();
        if ((long) syscall.invokeExact(prctl, PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0
                || (long) syscall.invokeExact(
                                seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, program, 0L, 0L)
                        != 0) {
            throw new IllegalStateException("cannot install a seccomp filter for numbers=" + numbers);
        }
    }
}
