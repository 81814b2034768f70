# Batched direct reads

On 16 machines of 1,700 MiB, `posix_fadvise` and the reads after it took 11.5 to 12% of the CPU, with about 150 MiB of page cache.

Counts from `/proc/thread-self`, for 500 batches of 8 random ranges in an uncached 1 GiB file on ext4 with 512-byte sectors, in single runs:

| Method | Bytes read for a range of 600 | For one of 3,800 | `pread` calls for a batch | Waits for a batch |
|---|---|---|---|---|
| `posix_fadvise`, then reads | 4,649 | 7,788 | 8 | 1.0 |
| `O_DIRECT` with kernel AIO | 1,107 | 4,314 | 0 | 1.0 |

Fewer wake-ups were a wrong guess: advice already overlaps the reads. The gains are the bytes, 2 system calls instead of 16,
and a page cache that is left to RocksDB. The costs are a second descriptor for each file that is read this way, and a
buffer of 512 KiB for each concurrent batch. Advice remains as the fallback, and for blob files that fit in memory.

io_uring was not tried, because container runtimes commonly forbid it.

## The fixed cost of a database

240 open databases of three tables, each with one flush, took 241 MiB and 3,123 descriptors. With smaller memtable filters, among
other changes of the table options, they take 139 MiB and the same descriptors. Fewer descriptors would need replicas to share a
RocksDB instance, which was not tried.
