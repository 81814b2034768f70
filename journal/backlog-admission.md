# Admission by backlog

## Problem

The backlog is in the vector shards, which report it late, and whether a put adds a chunk depends on the stored document.
A bound of 20 chunks must still admit exactly 20, and the default of 10 million must cost nothing.

## Options

None of the rejected ones was built.

1. **Count every chunk of a put as new.** No read, but it refuses an unchanged save, which the API forbids.
2. **Decide in the state machine**, from an allowance that the leader writes into the entry. Exact, but each refused put
   is still replicated and fsynced, just when load must be shed.
3. **Read the stored document for every put at the leader.** Exact, at a second point read for each edit.
4. **Chosen: 1 far from the bounds, 3 within 65,536 chunks of one.** The estimate covers unapplied entries only. Once an
   entry applies, its exact count comes from the old row that apply has read anyway. Admission and apply share a thread,
   so no put is counted twice or missed between the two.

`BackpressureTest` sends 60 concurrent puts at a bound of 20, and exactly 20 succeed.

For "heaviest workspace first", a workspace may hold 4 times the partition's unused capacity. That needs no ranking: one
workspace alone stops at 80% of the bound, and the limit falls to zero as others fill the rest.

Holding writes after every election until the shards report would add up to a report interval to each failover. Each
entry therefore says whether its leader was near a bound, and only then does the next leader wait. The first timeout,
750 ms, was shorter than the 1 s at which a stalled store repeats its report. It is 1.3 s.
