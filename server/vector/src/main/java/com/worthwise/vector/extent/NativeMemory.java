package com.worthwise.vector.extent;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Memory from the C library. Closing a shared arena would stop every thread, and an automatic one frees too late. */
@SuppressWarnings("restricted") // Nodes run with --enable-native-access.
final class NativeMemory {
    private static final MethodHandle MALLOC =
            linkFunction("malloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private NativeMemory() {}

    /** Returns a copy of {@code bytes} that the caller must free, or null if the allocation fails. */
    static @Nullable MemorySegment copyBytes(byte[] bytes) {
        try {
            MemorySegment address = (MemorySegment) MALLOC.invokeExact((long) bytes.length);
            return address.address() == 0
                    ? null
                    : address.reinterpret(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
        } catch (Throwable e) {
            throw new IllegalStateException("malloc failed: sizeBytes=" + bytes.length, e);
        }
    }

    static void freeBytes(MemorySegment bytes) {
        try {
            FREE.invokeExact(bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed: sizeBytes=" + bytes.byteSize(), e);
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
