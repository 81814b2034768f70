/**
 * The file system operations that the engine needs ({@link Volume}), and their implementation for a local directory
 * ({@link LocalVolume}).
 *
 * <p>A batched read uses {@code O_DIRECT} and kernel AIO. One submission covers up to 128 ranges, each rounded to the
 * device's sectors, and 512 KiB that are copied to their targets. Where the file system or a seccomp filter prevents
 * that, {@code posix_fadvise} requests all ranges, and ordinary reads follow.
 *
 * <p>{@link IoStatistics} supplies {@code worthwise_storage_reads_total}, {@code worthwise_storage_read_bytes_total},
 * {@code worthwise_storage_written_bytes_total} and {@code worthwise_storage_syncs_total}, which exclude the reads of
 * compactions. The label {@code source} is {@code raft/} or {@code store/}, followed by a table or by {@code wal},
 * {@code blobs} or {@code segments}. The label {@code activity} is {@code access} by the engine's user, {@code scan} of
 * a table, {@code flush}, {@code compaction}, or {@code collection} of blob files.
 */
package com.worthwise.storage.file;
