# Independent check after the last fixes

A model that wrote none of the product checked commit `d8a4e58c`, and before it `090335d5`, with other seeds and another order of faults. **It found no lost write and no wrong answer.**
One mode of `testing/promise-check` aborted twice on `d8a4e58c`, so it is only partly checked there. The counts are those of `d8a4e58c`.
Two small changes followed it: [the closing of a damaged database](bugs/damaged-coverage-row-leaves-database-open.md), and the text of one refusal.

## Method

Four clusters ran for 9 minutes under faults. Three had three zones of 3-core virtual machines: six nodes with all roles, three with all roles, and six with separate log and store nodes.
The fourth had three nodes and a `file://` backup on one machine, so that its power losses also hit the backup and the witness. All had `erasure.max_delay=60s`, a restore point every 3 s,
and thresholds that reach vector indexes, their checkpoints, posting files and file copies. Splits and compactions ran throughout.

The cluster with separate roles got `testing/promise-check --flood`. The others got two earlier testers' loads, whose model of `restrict` was updated from the API description and the code,
a load that sends a put with a lower source version long after a `restrict`, and 800 or 1,600 flooding connections for 20 s of every 55 s. A new cluster then took over each of their backups.

| Fault | Count |
|---|---|
| Power loss of all machines: also during a cut, with slow disks, and 13 s after a restart | 6, and 1 during the take-over |
| Power loss of a zone | 3, and 1 during the take-over |
| Power loss of one machine | 1 in each cluster |
| A zone is killed, stopped, or paused for 40 s | 1 each |
| A zone is cut off, cut off in one direction, or two nodes are separated | 1 each |
| Packets are lost, duplicated and reordered | 1 |

## Results

| Record | Size | Violations |
|---|---|---|
| The three loads | 612,000 acknowledged writes, of which over 66,000 were restrictions, and 136,000 searches with 2.2 million hits | 0 |
| The floods | 434,000 acknowledged puts, sampled by 20,700 reads. 49,000 requests got 429 | 0 |
| Three take-overs | 30,682 records compared. The former clusters' 217 last writes were kept, and none was accepted afterwards | 0 |
| Ten machines' files, 86 s after the last restart | The oldest removed content had been removed 28 s before | 0 |
| `promise-check` under the faults above | 135,000 requests, 7.8 million assertions | 0 |
| `promise-check` with its own faults: `--flip-bits --restore-cluster --flood`, and twice `--change-model --restore-cluster` | 85,000 requests, 3.8 million assertions | 0 |
| `promise-check --zones 3 --cut-network --flood` | 40,000 requests. **Aborted** before its final reads, also when repeated with the same seed. It passed on `090335d5` | 0 in 38 of 48 checks |

On `090335d5`, 520,000 acknowledged writes of the first two loads and 300,000 requests of five `promise-check` runs had no violation either.

The checks can fail. Each of ten edits of the record was reported, such as a lost write, a stale hit, an added reader and omitted restrictions. A power loss emptied an unsynced
file on all 16 machines, and the scan of the files found live and recently removed content.

**The aborted runs.** After its faults, `promise-check` runs `export --all-workspaces` beside the restore of a workspace. That restore took over 15 s, so the export gave up on its documented 503.
This race in the check is not fixed. After a restart of the first run's cluster, the restore finished, and the export and `verify` passed. The second run's record was not checked. The first one's 40,000 recorded requests pass 38 checks. Four have no assertion, and six fail without the final
reads and reference data, as the same six do when a passing record is cut there.

The 62,600 log lines had 39 with `ERROR`: 25 announce a take-over, 13 a flipped bit, and one is MicroRaft's `Cannot decrement next index`, just after an election that followed a kill of all nodes. Its cause was not examined.
The only other exceptions were two `ClosedChannelException`s in warnings about reading the write-ahead log.

## Leads

- **A busy node skips the witness.** Nine starts in the two passes logged `serving without the witness` with a working bucket, probably because loading the S3 library outlasted the first read's 10 s.
  A cluster that was taken over might then serve for seconds. Seven starts of such a cluster with little CPU gave no wrong answer, and one of them had the warning.
- **Erasure is late while replicas catch up.** With the 60 s delay, saturated nodes reported up to 187 s overdue (282 s on `090335d5`) between faults. The files were not scanned at those times.
- 15 responses had a `lag_ms` over 5 s too high, which the manual allows after outages. Two splits and four compactions failed during the faults, and their reasons were not recorded.

## Promises

- **Covered:** BR1–BR6, BR8, BR9, BR14, W1–W9, W11–W13, W15–W17, S1–S10, S12, S17, F1, F2, B3, B5, B10, X2, X9 (after the faults), X10.
- **In part:** BR11 and E1 (without faults), W10, W14, S11 (plain words), S14 ("never too low"), S13, F3, F7, F8, F14, F21, T1, T2 (closed-loop floods, no measured multiple or throughput), T3 (no single delete or patch of readers got 429,
  but some in batches did), T5–T7, E2, E4, E8, B1 (no keys, limits or retention), B4 (intact backups), B8, X1, C13, C14, O1, O3, O6.
- **Not covered:** BR7, BR10, BR12, BR13, S15, S16, S18, F4–F6, F9–F13, F15–F20, T4, T8–T13, E3, E5–E7, E9–E11, B2, B6, B7, B9, B11, U1–U7, X3–X8, X11, X12, C1–C12, C15–C17, O2, O4, O5, O7–O11.
  All clusters were new, so no data of release `72dd1221` went through a power loss.
