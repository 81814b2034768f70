package com.worthwise.runtime.objects;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Immutable objects under one URL. A name consists of segments of lower-case letters, digits and hyphens, separated by
 * slashes. Reads and listings reflect every completed write. Thread-safe, and no method blocks. A future fails with an
 * {@link UncheckedIOException} if the storage fails, and a write that fails may still take effect.
 */
public interface ObjectStore {
    /** The most names that one listing returns or one deletion takes. */
    int MAX_NAME_COUNT = 1000;

    /** Stores {@code content} atomically and durably. Returns false, and changes nothing, if {@code name} exists. */
    CompletableFuture<Boolean> createObject(String name, ByteString content);

    /** Returns the content of {@code name}, or nothing if it does not exist. */
    CompletableFuture<Optional<ByteString>> readObject(String name);

    /**
     * Returns, in ascending order, the first {@code maxCount} names above {@code afterName} that start with {@code prefix},
     * which ends with a slash.
     */
    CompletableFuture<List<String>> listNames(String prefix, String afterName, int maxCount);

    /** Returns true if {@code name} exists, without reading it. */
    CompletableFuture<Boolean> hasObject(String name);

    /** Deletes those of {@code names} that exist. */
    CompletableFuture<?> deleteObjects(List<String> names);

    /** Returns the path of {@code name} below the URL, as the storage's own tools show it. */
    default String getPath(String name) {
        return name;
    }
}
