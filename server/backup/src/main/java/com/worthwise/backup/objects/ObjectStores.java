package com.worthwise.backup.objects;

import com.worthwise.backup.job.BackupSettings;
import com.worthwise.runtime.objects.ObjectStore;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Opens the object store of a URL. The classes of the S3 library are loaded only for an {@code s3} URL. */
public final class ObjectStores {
    private static final int THREAD_COUNT = 16;

    private ObjectStores() {}

    /** Opens {@code url}, a result of {@link BackupSettings#parseUrl}, without any I/O. */
    public static ObjectStore openStore(URI url, BackupSettings settings) {
        // The callers limit their concurrent requests, which bounds the queue.
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("backup-io-", 0).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return url.getScheme().equals("file")
                ? new FileObjectStore(Path.of(url), executor)
                : new S3ObjectStore(
                        url,
                        () -> S3ObjectStore.createClient(settings, S3ObjectStore.createCredentials(settings)),
                        executor);
    }
}
