# The collector at the peak

## Questions

Three nodes on one machine reach a quarter of a node's rate at the peak, where the collector takes 2% of the CPU. On nine machines it took 13%. So these need the scale model:

1. What fills the heap at a node's full rate, and which pauses are long?
2. Which options of the JVM, and which division between heap and caches, are best there?
3. What do the changes to the cost of an edit gain, and which rate passes?
4. Does the cluster serve its capacity when it is offered three times as much, and what does the loss of a zone cost?

[The second table](where-the-time-goes-after.md) and [the manual](../docs/performance.md#failures) answer the last two.

## What fills the heap

**A wrong guess:** that 350 of the heap's 512 MiB were live. After a full collection a node held 140 to 220. The rest was garbage in the old generation, because `MaxTenuringThreshold=0`
promoted every batch and buffer in flight, a tenth of all allocated bytes. So a node marked its heap every 3 s. Each cycle has a Remark pause of 10 to 40 ms, and rearms the entry barriers of all compiled methods.

## Options

Each set ran on three of the nine machines in the same run of 30 s, so machines and shards differ within a row. The two nodes of the largest workspace are left out.

| Edits/s offered | Options | Marking cycles | Cores of the collector | % of the time paused |
|---|---|---|---|---|
| 14,000 | A heap of 640 MiB | 5, 5, 7 | 0.12, 0.17, 0.16 | 1.8, 3.4, 2.6 |
| | Tenuring threshold 2, and mixed collections only of regions below 60% | 6, 6 | 0.18, 0.13 | 3.3, 2.2 |
| | 4 threads instead of 8, and the same regions | 13, 18 | 0.18, 0.22 | 3.0, 3.6 |
| 12,000 | As before | 8, 9, 11 | 0.14, 0.22, 0.21 | 2.2, 3.5, 3.2 |
| | **Tenuring threshold 3, and the same regions** | 2, 1 | 0.10, 0.07 | 2.4, 2.0 |
| | The same, marking from 62%, without class unloading | 1, 1 | 0.07, 0.07 | 1.8, 1.8 |

The threshold of 3 gains more than 128 MiB of heap, and takes nothing from the caches. Without class unloading a Remark took 4 ms instead of 15, but it has become rare, and 22 MB of dead code stayed.
Heaps below 512 MiB were not measured, and keep the former options.

The threshold of 0 had been chosen for imports, so those were timed alternately with this change alone, on an idle machine of 32 cores:

```sh
benchmarks/limit-memory D 1214 --profile production --age 0 --size 3000000 --large-chunk-share 0.024 --seed 61877 --load-only
```

| | Before | After |
|---|---|---|
| Seconds paused, on three nodes | 28.4; 27.7; 23.4 | 17.2; 17.4; 17.9 |
| Full collections | 0; 3; 1 | 0; 1; 0 |
| Chunks/s for a core. The host was contended in the first two pairs | 3,033; 2,861; 3,452 | 3,250; 3,378; 3,511 |

With the smaller allocation of all components, the collector and the barriers fell from 410 to 67 µs of an edit.

## The node of the largest workspace

No option helped it: it still had 5 to 10 full collections in 30 s. Its vector index took 320 of the 371 MB that indexes and segments share. So its keyword searches read 10.8 GB in 32 s, against 0.9 on other nodes,
and their buffers outlived the young generation. A manual split of that vector shard ended the full collections, and took the busiest disk from 1,330,000 reads to 657,000.
The planner now [makes such a split](guided-vector-search.md). It costs a quarter more bytes between nodes, because the searches of that partition are no longer forwarded.
