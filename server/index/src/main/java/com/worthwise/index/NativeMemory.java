package com.worthwise.index;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Memory from the C library. Closing a shared arena would stop every thread, and an automatic one frees too late. */
@SuppressWarnings("restricted") // Nodes run with --enable-native-access.
public final class NativeMemory {
    /** The whole address space, for hot loops in which a segment for each allocation would cost a cache miss. */
    static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final MethodHandle MALLOC =
            linkFunction("malloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private NativeMemory() {}

    /** Returns uninitialized memory that the caller must free, or null if the allocation fails. */
    public static @Nullable MemorySegment allocateBytes(long sizeBytes) {
        try {
            MemorySegment address = (MemorySegment) MALLOC.invokeExact(sizeBytes);
            return address.address() == 0 ? null : address.reinterpret(sizeBytes);
        } catch (Throwable e) {
            throw new IllegalStateException("malloc failed: sizeBytes=" + sizeBytes, e);
        }
    }

    public static void freeBytes(MemorySegment bytes) {
        try {
            FREE.invokeExact(bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed: sizeBytes=" + bytes.byteSize(), e);
        }
    }

    static long readLong(long address) {
        return ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
