# Open leads

Independent testers and the authors of the fixes (all models) noted these while reading the code. None has been reproduced or refuted. Bugs that have
been shown are in the [README](../README.md#known-issues).

## Log and controller

- A partition that an earlier release split off, and that has no complete replica, can block copies of its parent.

## Stores, search and embedder

- `TrackedNode.hasProgressed` counts neither the load of a vector index nor codebook training, so a long one might abort a split.
- An embedder that refuses the probe text itself stays marked as failing after any outage. If only long probes fail on one node, it never hands over.
- In one run with node faults and low store disks, two exact searches lacked an unchanged chunk with `partial: false`, within 2 s of an edit that added
  a chunk and changed the readers. The principals matched both reader lists. The cause is unknown.
- `hasSkippedOnlyAdditions` ignores a put and its delete that a low disk both skipped. If space returns within 10 s, the text may be written after `compact`.
- `FeedFollower.replacementSkipped` stays true after the replaced row's workspace is deleted, which may block the erasure.
- One node's harmful text may make another vector node count crashes against harmless workspaces. So may repeated outages with status 500, if the
  first failed chunk is replaced or embedded by another node.
- `import --overwrite` of an older backup clears `sources_lost` with old source versions, so intermediate replays may be accepted.
- A last text replica with permanent EIO, and one damaged text in the log, may leave the whole shard unavailable.
- `WriteStallLimits.setLimits` writes an OPTIONS file on a nearly full disk.
- With `keyword.eager_indexing`, a split before any search may cut over without postings.
- Under faults, a history check of `e4d6857` noted `lag_ms` over 5 s too high 33 times and 1,305 chunks that were embedded again. Nobody has compared
  those with the documented exceptions.

## Clients and gateway

- `import` reports a line with `readers` that follows a higher source version without them, but its page can stay public.
- `import --overwrite` keeps the attribute `1.0` for `1`.
- The TypeScript client has no call that restores a workspace's deletion.
- `GET /v1/admin/keys` failed once on a saturated machine, right after 140 large keys were created and revoked. Its status was not recorded.
  140 listings during such a rotation on 2 cores all succeeded within 0.7 s. By reading, it gets a retryable 503 if four attempts of 2 s each fail to fetch the 4 MiB list.

## Fixes that no independent tester has attacked on real processes

- `recover` without a reachable replica or after a missed split, the election during a voter's removal, followers' low disks, and `add-node` after
  the seeds were replaced.
- The undone edit, equal short hashes, long readers in postings, the text split during a build, and the console.
- The handling of overload, and the second fixes of request heads, admission, `import`, the embedder's probes and the repair of damaged rows.
