# A burst of searches got 429 from an embedder with capacity

**Found by** an independent tester of the fixes to requests (a model). It was a regression from [the fair queue](query-flood-fails-all-searches.md), and in no release.

**How it showed.** An idle cluster had a query embedder with a constant latency of 400 ms. Of 100 simultaneous searches, 44 got 429.

**Cause.** The limit on running queries is the number of recent answers, or 16. After idleness that measures the past load, and not the capacity. Queries that waited for it were refused.

**Fix.** A query is refused only while `SaturationDetector` has seen queueing: three consecutive calls well above the base latency, one above 1.5 s, or a retryable failure, each while queries wait. Refusals extend that state. Outside it, a query starts above the limit after a sixth of its timeout, at most 350 ms.

| Evidence of queueing | Refused of 18,000 in simulated bursts, with 300 to 700 ms of jitter |
|---|---|
| One call above 1.5 times the base latency plus 100 ms | 6,128 |
| Three in a row, none overtaken by a later and fast call | 560 |
| Three in a row, also 100 ms above every recently overtaken call (chosen) | 0 |

No limit until the first evidence was not built: a flood of six times the capacity would queue seconds of work before it.

**Test.** `QueryEmbedderLoadTest.burstAt*`. The tester's script now has 330 successes of 330.

**Cost.** The queries of a burst beyond the first 16 wait up to 350 ms. The detection is a heuristic: a latency above 1.5 s, failing calls, or a steep rise of the latency under continuous load count as saturation, whatever their cause.
