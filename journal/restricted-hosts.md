# Seccomp filters and older CPUs

**Problem.** A filter that kills on `sched_setattr` ended the node, and a process cannot read its own filter.

| Option | Verdict |
|---|---|
| Omit optional calls under any filter | Every container has a filter, and would lose time slices and kernel AIO |
| Handle SIGSYS | `SECCOMP_RET_KILL_PROCESS` cannot be handled |
| Try the calls in a child process | Chosen. It costs a JVM start for each group of calls, and only under a filter |

**Wrong guess.** We took `posix_fadvise` for optional. With our own calls guarded, the node still died in a compaction, presumably in RocksDB, which
makes the call too. Calls of RocksDB are therefore checked at the start, and the error names them.

**Kernel selection** waited for SIMD code to come within three times of scalar code, which never happens without AVX2. It also
gave up 200 rounds after that point, and so once kept a scalar kernel on a busy machine. It now skips such CPUs, pauses between
rounds after a warm-up, and keeps comparing until SIMD wins or two minutes have passed.
