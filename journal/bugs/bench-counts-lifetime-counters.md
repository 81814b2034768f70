# `bench` counted the lifetime counters of a node

**How it showed.** A run on 72 cores reported 83 server cores. One node had been unreachable at its start.

**Cause.** A node's counters started at 0, so its first answer added everything since the start of its process.

**Fix.** The first sample is the baseline. If a known node misses the sample at the start of a measurement, its next increase counts in proportion to the time since then.
A node that misses the last sample is still undercounted, which `unreachable_node_count` shows.

**Test.** `ProcessCountersTest`.
