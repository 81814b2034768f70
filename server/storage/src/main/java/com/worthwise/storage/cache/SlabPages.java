package com.worthwise.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.worthwise.runtime.NativeFunctions;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Returns the memory of a slab to the operating system without freeing the slab, which a prefetch may be reading. */
final class SlabPages {
    private static final int MADV_DONTNEED = 4;

    /** A multiple of the page size of every supported platform, because the kernel rounds the end of a range up to a page. */
    private static final long ALIGNMENT_BYTES = 64 << 10;

    private static final @Nullable MethodHandle MADVISE =
            NativeFunctions.linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

    private SlabPages() {}

    /** Afterwards the content of {@code slab} is arbitrary, and a write allocates its pages again. It ignores a slab on the heap. */
    static void releasePages(@Nullable ByteBuffer slab) {
        if (MADVISE == null || slab == null || !slab.isDirect()) {
            return;
        }
        long address = MemorySegment.ofBuffer(slab).address();
        long startAddress = Math.ceilDiv(address, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
        long sizeBytes = (address + slab.remaining() - startAddress) & -ALIGNMENT_BYTES;
        try {
            if (sizeBytes > 0) {
                MADVISE.invokeExact(startAddress, sizeBytes, MADV_DONTNEED);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise with sizeBytes=" + sizeBytes, e);
        }
    }
}
