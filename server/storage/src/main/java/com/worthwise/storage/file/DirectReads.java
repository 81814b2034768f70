package com.worthwise.storage.file;

import com.worthwise.runtime.disk.FileRead;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads many ranges around the page cache with one submission and one wake-up. Thread-safe. */
final class DirectReads {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectReads.class);
    /** A context holds 512 KiB for good, which no budget counts. */
    private static final long HEAP_BYTES_PER_CONTEXT = 32 << 20;

    private static final int MAX_CONTEXT_COUNT = Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONTEXT,
            1,
            8 * Runtime.getRuntime().availableProcessors());
    private static final Deque<AioContext> IDLE_CONTEXTS = new ConcurrentLinkedDeque<>();

    private static int remainingContextCount = AioCalls.isAvailable() ? MAX_CONTEXT_COUNT : 0;

    private DirectReads() {}

    /** Advances each target as far as direct reads succeed, which is not at all on a host that lacks them. */
    static void tryReads(List<FileRead> reads) {
        AioContext idleContext = IDLE_CONTEXTS.pollFirst();
        AioContext context = idleContext == null ? tryCreateContext() : idleContext;
        if (context == null) {
            return;
        }
        List<DirectDescriptor> descriptors = new ArrayList<>(reads.size());
        try {
            for (FileRead read : reads) {
                DirectDescriptor descriptor = ((LocalFile) read.file()).findDirectDescriptor(context);
                if (descriptor != null && descriptor.tryRetain()) {
                    descriptors.add(descriptor);
                    if (read.padded()) {
                        context.addPaddedRead(read.target(), read.offset(), descriptor.number, descriptor.alignment);
                    } else {
                        context.addRead(read.target(), read.offset(), descriptor.number, descriptor.alignment);
                    }
                }
            }
        } finally {
            context.completeReads();
            IDLE_CONTEXTS.addFirst(context);
            descriptors.forEach(DirectDescriptor::release);
        }
    }

    private static synchronized @Nullable AioContext tryCreateContext() {
        if (remainingContextCount == 0) {
            return null;
        }
        AioContext context = AioContext.tryCreate();
        if (context == null) {
            LOGGER.warn(
                    "io_setup failed, so further concurrent reads use the page cache; check fs.aio-max-nr: context_count={}",
                    MAX_CONTEXT_COUNT - remainingContextCount);
        }
        remainingContextCount = context == null ? 0 : remainingContextCount - 1;
        return context;
    }
}
