# Baseline

The tag `baseline` is commit `a6c06239fea42b633f8affa0378d0d4c8a42f1e8`: the first version with a passing run at size
`small`, before any profiling. Later versions are measured against it.

```sh
bin/worthwise bench --size small --nodes all=3 --rate 1000 --warmup 2m
```

Hardware: one otherwise idle virtual machine with 8 AMD EPYC cores (AVX-512) and 32 GiB, Temurin 25. It ran the three
nodes, the fake embedder and the load generator. Its fsync takes under 1 ms. Settings were the defaults. Each column is
one run of 5 minutes on its own machine.

| | 500 edits/s | **1,000 edits/s** | 2,000 edits/s |
|---|---|---|---|
| Commit, warm-up | `a6c0623`, 2 min | `a6c0623`, 2 min | `f623985` (earlier), 1 min |
| Verdict | passing | **passing** | not passing |
| Server cores | 4.21 | 5.07 | 6.1 |
| Edits/s per server core | 118 | **197** | 328 |
| Search p50, p99 (ms) | 18.5, 50.7 | 22.2, 88.8 | 28, 1,415 |
| Search p99 in the large workspace (ms) | 90.8 | 145 | 2,039 |
| Write ack p50, p99 (ms) | 5.6, 27.4 | 9.2, 61.4 | 16, 283 |
| Ack to searchable p99 (ms) | 171 | 224 | 2,712 |
| Recall in the worst size class | 0.952 | 0.958 | 0.959 |
| Errors | 0 | 0 | 0.11% |
| Violations | 0 | 0 | 0 |
| Chunks embedded for an edit | 1.07 | 1.09 | 1.2 |
| Disk bytes for a chunk, after the load and after the run | 3,172, 3,901 | 3,107, 4,420 | 4,264 after the run |
| Resident bytes for a chunk | 5,287 | 5,489 | 6,939 |
| Bulk load, chunks/s per server core | 4,089 | 4,870 | |

## What the runs showed

- Most of the CPU does not depend on the rate: 4.2 cores at 500 edits/s and 6.1 at 2,000. Edits per core therefore
  grows with the rate, so compare versions at the same rate too.
- At 2,000 edits/s searches stalled for 1 to 3 s a few times. In the 1,000 edits/s run, `vmstat` showed bursts of
  300 to 400 MB/s of disk writes that left 2 to 8% of the CPU idle, and no GC pause exceeded 51 ms in 75 s of logging.
  Flushes and compactions on a saturated machine are the likely cause.
- `f623985` with the default 11 nodes at 1,000 edits/s failed or delayed every search for about 100 s, and the run
  was stopped. Vector API code that is not compiled yet is about 1,000 times slower than compiled code, and it starved
  the compiler. Commit `9819573` uses scalar kernels until the SIMD ones are measured to be faster.
