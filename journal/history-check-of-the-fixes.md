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

The record says nothing about speed, time bounds, power loss, the clients, backups, upgrades, or the erasure of texts and vectors. One fix came later:
[the order of a search's large reads](bug-search-refuses-its-own-reads.md).
