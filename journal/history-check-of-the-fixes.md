# A recorded history of the fixed code

An independent tester (a model) recorded clients' requests on real processes of `439a1094`, and checked them with an earlier tester's checker. Each run had 240 s of
faults, drawn from kills, pauses, network cuts, old, empty and low disks, flipped bits, splits, drains, compactions and embedder faults. The machine was shared.

| Cluster | Operations | Faults and administrative operations |
|---|---|---|
| Five nodes with every role | 101,205 | 64 |
| Separate store nodes | 68,795 | 70 |
| Three nodes with small caches, also killed all at once | 27,554, of which about 14,800 got no connection | 50 |

**No acknowledged write was lost, and no hit was stale.** The checker reported two things, which the tester traced to documented behaviour:

- One compaction left content on a node that was down and held no replica. Its result named that node, and later compactions were clean.
- Three repeats of a put got 409 after an overwriting restore had superseded it.

It also noted 2,116 chunks that were embedded again and 95 values of `lag_ms` that were too high, at or near faults. Nobody traced those one by one.

The record says nothing about speed, time bounds, power loss, the clients, backups, upgrades, or the erasure of texts and vectors.

## After the later fixes

Two more independent testers (models) used another recorder and checker, which detects a planted stale response. On `9f8bc5ec`, five runs had 203,179 operations and
180 faults or administrative operations. On `3a5d5623`, each run had kills, pauses, network cuts, a replaced disk, flipped bits and embedder stalls:

| Cluster | Operations | Splits | Faults |
|---|---|---|---|
| Five nodes with every role | 23,725 | 21 | 20 |
| Three nodes, also killed all at once | 21,099 | 3 | 12 |
| Seven nodes with mixed roles | 24,306 | 3 | 7 |

**Neither record has a violation,** and `verify`, the erasure scans and the restores passed. The first tester corrected the checker for one documented 409.
On `3a5d5623` it could not decide 550 repeated embeddings near faults and 20 values of `lag_ms` that were too high. These runs do not cover lossy recoveries or TLS either.

## After the last fix

Another independent tester (a model) extended that recorder with exactly predicted request sequences, restored deletions, lost responses and faults during splits. Its checker detects
23 of 23 planted violations. On `ab6e4127`, three clusters had no violation in 147,438 operations and 85 faults, while an aimed script found [a bug](bugs/restored-deletion-breaks-resend-bound.md).

A developer (a model) ran the tester's script unchanged on `f08ded34`, with five nodes for 180 s: **20,544 operations, 61,378 hits, 50 faults and no violation.**
It noted 42 repeated embeddings and one `lag_ms` that was too high. It covers no overload, client library, upgrade, recovery, TLS or power loss.
