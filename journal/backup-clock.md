# The backup's clock

One wall clock dated, ordered and expired the restore points. [A jump of 35 s](bugs/wrong-clock-deletes-restore-points.md) deleted them, and its correction made `--at` skip later ones.
All options were judged by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| Refuse a clock that differs from the bucket's | A directory on the same machine has the same clock, and a refusal stops the backup |
| The median of the log nodes alone | One node has no peers, and a bad time server moves every clock |
| Expire by the count of manifests | A flush adds manifests, and a slow round omits them |
| Ignore steps back, as before | A step forward then lasts until the real time has passed it |
| Trust the clock that was held longest | A new cluster's wrong clock can be its longest, and past times would shift as periods grow |
| **Record each step against the monotonic clock, and use the median** | Chosen |

A manifest carries the steps since the oldest restore point: the sequence, the times on both sides, and the difference that the monotonic clock did not confirm.

- **Retention** subtracts the steps from an age. An outage of the cluster looks like a step forward, so it does not count. A new coordinator counts a gap of up to one interval and 30 s
  as elapsed. Otherwise a cluster with a long interval and daily restarts would never expire anything.
- **`--at`** searches inside one period between steps. If a step undoes earlier ones to within a quarter of its size, the periods between are shifted onto the later clock. That covers a clock that was
  ahead or behind, also across restarts. Where uncorrected periods overlap, the later one counts.
- **The median** covers a leader whose clock stays wrong. Log nodes report their clocks every 2 s, so a new leader's first manifest can have a wrong time, which the next step undoes.

While most clocks of a cluster are wrong, its restore points have wrong times until the correction. Release 0.2.0 ignores the steps, and drops them with its next manifest.
