# Open leads

Independent testers and the authors of the fixes (all models) noted these while reading the code. None has been reproduced or refuted. Bugs that have
been shown are in the [README](../README.md#known-issues).

## Log and controller

- A partition that an earlier release split off, and that has no complete replica, can block copies of its parent.

## Stores, search and embedder

- `TrackedNode.hasProgressed` counts neither the load of a vector index nor codebook training, so a long one might abort a split.
- An embedder that refuses the probe text itself stays marked as failing after any outage. If only long probes fail on one node, it never hands over.
- Two documents with equal hashes may both be dropped when a filtered search scores deferred chunks in a workspace of several shards.
- With `keyword.eager_indexing`, a split before any search may cut over without postings.
- Under faults, a history check of `e4d6857` noted `lag_ms` over 5 s too high 33 times and 1,305 chunks that were embedded again. Nobody has compared
  those with the documented exceptions.

## Clients and gateway

- `import` reports a line with `readers` that is not JSON, or that follows a higher source version without them, but its page can stay public.
- A deletion and reopening between two batches of an import can go unnoticed, with exit code 0. `--overwrite` keeps the attribute `1.0` for `1`.
- TypeScript's `listRecords` ignores a reopening between two responses, and that client has no call that restores a workspace's deletion.
- `GET /v1/admin/keys` failed once on a saturated machine, right after 140 large keys were created and revoked. Its status was not recorded.
  140 listings during such a rotation on 2 cores all succeeded within 0.7 s. By reading, it gets a retryable 503 if four attempts of 2 s each fail to fetch the 4 MiB list.

## Fixes that no independent tester has attacked on real processes

- `recover` without a reachable replica or after a missed split, the election during a voter's removal, followers' low disks, and `add-node` after
  the seeds were replaced.
- The undone edit, equal short hashes, long readers in postings, the text split during a build, and the console.
- The handling of overload, and the second fixes of request heads, admission, `import`, the embedder's probes and the repair of damaged rows.
