package com.worthwise.index;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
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
            linkFunction("malloc", FunctionDescriptor.of(ValueLayout.ADDRESS, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    static final boolean HAS_HUGE_PAGES = System.getProperty("os.name", "").equals("Linux");
    static final long HUGE_PAGE_BYTES = 2 << 20;

    // The values of Linux on x86-64 and AArch64.
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP = linkFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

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

    /**
     * Returns memory whose aligned parts get transparent huge pages if the kernel has them, or null if the mapping fails. It requires
     * {@link #HAS_HUGE_PAGES}.
     */
    static @Nullable MemorySegment mapHugePages(long sizeBytes) {
        try {
            long address = (long) MMAP.invokeExact(0L, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
            if (address == MAP_FAILED) {
                return null;
            }
            MADVISE.invokeExact(address, sizeBytes, MADV_HUGEPAGE);
            return ALL.asSlice(address, sizeBytes);
        } catch (Throwable e) {
            throw new IllegalStateException("mmap failed: sizeBytes=" + sizeBytes, e);
        }
    }

    /** Returns memory that is never freed, aligned to a huge page. It is resident only once touched, if the kernel has huge pages. */
    public static MemorySegment allocatePermanentPages(long sizeBytes) {
        MemorySegment mapping = HAS_HUGE_PAGES ? mapHugePages(sizeBytes + HUGE_PAGE_BYTES) : null;
        return mapping == null
                ? Arena.global().allocate(sizeBytes, HUGE_PAGE_BYTES)
                : mapping.asSlice(-mapping.address() & (HUGE_PAGE_BYTES - 1), sizeBytes);
    }

    static void unmapPages(MemorySegment mapping) {
        try {
            MUNMAP.invokeExact(mapping.address(), mapping.byteSize());
        } catch (Throwable e) {
            throw new IllegalStateException("munmap failed: sizeBytes=" + mapping.byteSize(), e);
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
