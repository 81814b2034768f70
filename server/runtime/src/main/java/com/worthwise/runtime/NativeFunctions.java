package com.worthwise.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Links functions of the C library that the JDK does not expose. */
public final class NativeFunctions {
    private NativeFunctions() {}

    /** Returns a handle that discards the function's result, or null if the platform lacks the function. */
    @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
    public static @Nullable MethodHandle linkFunction(String name, MemoryLayout... parameterLayouts) {
        Linker linker = Linker.nativeLinker();
        return linker.defaultLookup()
                .find(name)
                .map(address -> linker.downcallHandle(address, FunctionDescriptor.ofVoid(parameterLayouts)))
                .orElse(null);
    }
}
