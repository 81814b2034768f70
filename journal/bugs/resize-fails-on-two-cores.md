# `resize` fails writes on two cores (open)

**Found by** the developers (models), running `bin/test` on its documented minimum.

`scenario resize --scale 0.002 --no-latency-limits --set node.memory=1GiB` on two pinned cores of a shared machine of 32, one run each:

| Build | Load average | 429 | 503 | 504 | No response in 15 s | All writes |
|---|---|---|---|---|---|---|
| Before | 24 to 77 | 604 | 4 | 68 | 53 | 10,448 |
| With the fixes for [429](writes-refused-instead-of-waiting.md) and [504](slow-leader-gives-unknown-outcomes.md) | 55 to 136 | 190 | 3 | 0 | 96 | 9,242 |

Both audits were clean.

**The rest is a lack of CPU.** Six cold nodes do not carry that rate on two such cores without any resize. In `bench --nodes all=6 --set
node.memory=1GiB --size 5000 --rate 50 --warmup 1s --duration 30s`, at a load average of 41 to 89, 388 of 1,578 writes failed: 71 with 429
and 317 by the client's timeout. The median acknowledgement took 8.2 s.

**With priority on the two cores** (`nice -n -10`), the processes got 173 to 190% of a core in three samples. One run each, in this order:

| Run | 429 | 503 | 504 | No response | All writes |
|---|---|---|---|---|---|
| `resize` | 240 | 102 | 104 | 55 | 14,571 |
| The same with `-XX:TieredStopAtLevel=1` | 4 | 1 | 14 | 0 | 11,272 |
| That again | 0 | 0 | 0 | 0 | 8,402 |
| **Without a resize:** the scenario's load for 150 s on six nodes, by a patched scenario | 21 | 113 | 10 | 144 | 8,286 |
| `resize` with [the fix for long elections](long-election-gives-unknown-outcomes.md) | 33 | 9 | 0 | 6 | 9,552 |

Three cold nodes already saturate both cores, and their compilers take a third. We did not make the first compiler tier the default there: it would stay
for the life of a cluster, without the SIMD kernels, and it passed only one run of two. `ScenarioTest` is unchanged.

**`hot-split`** on eight such cores, with 1,400 MiB, answered 1,567 of the 2,000 writes a second that it is meant to offer. 1,105 edits got 429, all because the workspace's
waiting puts held its share of a gateway's memory, and none got 503 or 504. Of these, 527 came before the first split, 282 in the 10 s around its start, and 296 during
the last one. The scenario counted 52 more failed writes beyond these edits. The audit was clean.

**`hot-split` without splits** refuses writes too. A patched scenario paused for as long as each round of splits had taken in the preceding run. The runs alternated on
eight pinned cores that other processes also used, at normal priority, with 1 GiB for each node and load averages up to 43. Edits with 429, from intervals of 10 s:

| Run | Before the first round | From then on | Ended in round |
|---|---|---|---|
| Splits | 41,398; 17,553; 978 | 7,041; 8,538; 6,367 | 2; 3; 3 |
| No splits | 8,623; 2,945; 14,540 | 1,435; 0; 583 | At the start of the same |

No edit got 503 or 504. So the cold cluster does not carry this load without splits either. But **each run with splits refused more after the first round than any control**,
so this does not show that splits refuse nothing. No run reached its audit. Those with splits, and a fourth, failed because an exact search was not complete for 5 minutes.
In the fourth, the responses that we read were partial or 429, because the vector replicas had no free thread. The controls ended before that stage.

On 32 cores, the full size [refused none of 7.6 million writes](../../docs/performance.md) through four rounds of splits, although other work kept the machine saturated.
