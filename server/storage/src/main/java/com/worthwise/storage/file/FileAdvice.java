package com.worthwise.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.worthwise.runtime.NativeFunctions;
import java.io.FileDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Calls {@code posix_fadvise} for one open file. Advice never changes what a read returns, so a call after the file was
 * closed is harmless. It needs Linux and {@code --add-opens} for {@code sun.nio.ch} and {@code java.io}, and otherwise
 * does nothing.
 */
final class FileAdvice {
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final @Nullable MethodHandle POSIX_FADVISE =
            NativeFunctions.linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    /** -1 if the JVM does not expose it. */
    private final int descriptor;

    private volatile boolean readAheadDisabled;

    FileAdvice(FileChannel channel) {
        descriptor = findDescriptor(channel);
    }

    static int findDescriptor(FileChannel channel) {
        return readField(channel, "fd") instanceof FileDescriptor file
                        && readField(file, "fd") instanceof Integer number
                ? number
                : -1;
    }

    /** Makes each read fetch only its own range from the disk. */
    void disableReadAhead() {
        if (!readAheadDisabled) {
            readAheadDisabled = true;
            giveAdvice(0, 0, POSIX_FADV_RANDOM);
        }
    }

    void dropCachedPages() {
        giveAdvice(0, 0, POSIX_FADV_DONTNEED);
    }

    /** Starts to read a range into the page cache, and returns without waiting for it. */
    void prefetchRange(long offset, int length) {
        // A length of 0 would select the rest of the file.
        if (length > 0) {
            giveAdvice(offset, length, POSIX_FADV_WILLNEED);
        }
    }

    private void giveAdvice(long offset, long length, int advice) {
        if (POSIX_FADVISE != null && descriptor >= 0) {
            try {
                POSIX_FADVISE.invokeExact(descriptor, offset, length, advice);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call posix_fadvise with advice=" + advice, e);
            }
        }
    }

    private static @Nullable Object readField(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            return field.trySetAccessible() ? field.get(owner) : null;
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }
}
