package com.worthwise.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.worthwise.runtime.disk.FileRead;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A kernel AIO context with an aligned buffer. It lives as long as the process. For use by one thread at a time. */
final class AioContext {
    static final int MAX_ALIGNMENT = FileRead.ALIGNMENT;

    private static final int MAX_REQUEST_COUNT = 128;
    private static final int BUFFER_BYTES = 512 << 10;

    // struct iocb and struct io_event of linux/aio_abi.h. Both start with a value of the caller, and opcode 0 is a
    // read.
    private static final long IOCB_BYTES = 64;
    private static final long IOCB_FILDES = 20;
    private static final long IOCB_BUF = 24;
    private static final long IOCB_NBYTES = 32;
    private static final long IOCB_OFFSET = 40;
    private static final long EVENT_BYTES = 32;
    private static final long EVENT_RES = 16;

    private final long contextId;
    private final MemorySegment buffer = Arena.global().allocate(BUFFER_BYTES, MAX_ALIGNMENT);
    private final MemorySegment controlBlocks = Arena.global().allocate(MAX_REQUEST_COUNT * IOCB_BYTES, Long.BYTES);
    private final MemorySegment pointers = Arena.global().allocate(JAVA_LONG, MAX_REQUEST_COUNT);
    private final MemorySegment events = Arena.global().allocate(MAX_REQUEST_COUNT * EVENT_BYTES, Long.BYTES);
    private final List<Request> requests = new ArrayList<>();
    private final long[] results = new long[MAX_REQUEST_COUNT];
    private int usedBytes;

    /** {@code byteCount} bytes for {@code targetIndex} follow {@code paddingBytes} at {@code bufferOffset}, which is -1 if the kernel writes to the target. */
    private record Request(ByteBuffer target, int targetIndex, int bufferOffset, int paddingBytes, int byteCount) {}

    private AioContext(long contextId) {
        this.contextId = contextId;
        for (int index = 0; index < MAX_REQUEST_COUNT; index++) {
            pointers.setAtIndex(JAVA_LONG, index, controlBlocks.address() + index * IOCB_BYTES);
        }
    }

    /** Returns null if the kernel has no AIO, or {@code fs.aio-max-nr} is reached. */
    static @Nullable AioContext tryCreate() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment contextId = arena.allocate(JAVA_LONG);
            return AioCalls.createContext(MAX_REQUEST_COUNT, contextId) == 0
                    ? new AioContext(contextId.get(JAVA_LONG, 0))
                    : null;
        }
    }

    /** Queues a read that fills {@code target}, and completes the queued requests whenever the buffer is full. */
    void addRead(ByteBuffer target, long fileOffset, int descriptor, int alignment) {
        long offset = fileOffset;
        for (int targetIndex = target.position(); targetIndex < target.limit(); ) {
            int paddingBytes = (int) (offset & (alignment - 1));
            int byteCount = Math.min(target.limit() - targetIndex, BUFFER_BYTES - paddingBytes);
            int alignedBytes = alignUp(paddingBytes + byteCount, alignment);
            if (requests.size() == MAX_REQUEST_COUNT || alignUp(usedBytes, alignment) + alignedBytes > BUFFER_BYTES) {
                completeReads();
            }
            int bufferOffset = alignUp(usedBytes, alignment);
            addRequest(
                    new Request(target, targetIndex, bufferOffset, paddingBytes, byteCount),
                    descriptor,
                    offset - paddingBytes,
                    buffer.address() + bufferOffset,
                    alignedBytes);
            usedBytes = bufferOffset + alignedBytes;
            targetIndex += byteCount;
            offset += byteCount;
        }
    }

    /** Queues a read that the kernel writes to {@code target} itself, which must be {@link FileRead#padded}. */
    void addPaddedRead(ByteBuffer target, long fileOffset, int descriptor, int alignment) {
        if (requests.size() == MAX_REQUEST_COUNT) {
            completeReads();
        }
        int paddingBytes = (int) (fileOffset & (alignment - 1));
        addRequest(
                new Request(target, target.position(), -1, paddingBytes, target.remaining()),
                descriptor,
                fileOffset - paddingBytes,
                MemorySegment.ofBuffer(target).address() - paddingBytes,
                alignUp(paddingBytes + target.remaining(), alignment));
    }

    /** Submits the queued requests and waits for them. A target advances up to its first short or failed request. */
    void completeReads() {
        if (requests.isEmpty()) {
            return;
        }
        int submittedCount = (int) AioCalls.submitRequests(contextId, requests.size(), pointers);
        for (int pendingCount = submittedCount; pendingCount > 0; ) {
            long eventCount = AioCalls.awaitEvents(contextId, pendingCount, events);
            for (int index = 0; index < eventCount; index++, pendingCount--) {
                results[(int) events.get(JAVA_LONG, index * EVENT_BYTES)] =
                        events.get(JAVA_LONG, index * EVENT_BYTES + EVENT_RES);
            }
        }
        ByteBuffer source = buffer.asByteBuffer();
        for (int index = 0; index < submittedCount; index++) {
            Request request = requests.get(index);
            int byteCount = Math.clamp(results[index] - request.paddingBytes, 0, request.byteCount);
            if (request.target.position() == request.targetIndex) {
                if (request.bufferOffset >= 0) {
                    request.target.put(
                            request.targetIndex, source, request.bufferOffset + request.paddingBytes, byteCount);
                }
                request.target.position(request.targetIndex + byteCount);
            }
        }
        requests.clear();
        usedBytes = 0;
    }

    private void addRequest(Request request, int descriptor, long fileOffset, long address, int alignedBytes) {
        long blockOffset = requests.size() * IOCB_BYTES;
        controlBlocks.set(JAVA_LONG, blockOffset, requests.size());
        controlBlocks.set(JAVA_INT, blockOffset + IOCB_FILDES, descriptor);
        controlBlocks.set(JAVA_LONG, blockOffset + IOCB_BUF, address);
        controlBlocks.set(JAVA_LONG, blockOffset + IOCB_NBYTES, alignedBytes);
        controlBlocks.set(JAVA_LONG, blockOffset + IOCB_OFFSET, fileOffset);
        requests.add(request);
    }

    private static int alignUp(int value, int alignment) {
        return (value + alignment - 1) & -alignment;
    }
}
