# Rolling upgrades

**Problem.** The handshake needed equal protocol versions, and a start stamped and migrated every format at once. Each upgrade stopped the cluster, and could not be undone.

| Option | Verdict |
|---|---|
| One number in the controller's log, which nodes learn from heartbeats | Rejected. A follower can store an entry of the new format before its next heartbeat, and then go back to a release that misreads it. A node can also go back between its last report and the commit |
| Two numbers: every node first stores *required*, and only then does any node store *active* | Chosen. Once a new format exists anywhere, no registered directory opens with the old release |
| Keep both in the controller's rows as well | Not built. The nodes' records decide in every case, also after a forced recovery that loses the controller's last entries, so a row could only disagree |
| Negotiate a version for each connection | Rejected. Entries, feeds and copied files are forwarded, so the receiver of the first hop says nothing about the last |
| Migrate open databases at the finalization | Not built. Rows migrate at their next opening, so a release must read both versions, which it needs before the finalization anyway |

The handshake carries both numbers and the release's newest version under its HMAC. A node with an empty or restored directory stores a peer's active version as required before it
handles a frame. The cost: starting a release that has dropped the cluster's version on one node has the effect of a finalization on its peers. The manual therefore says to finalize each upgrade before the next.

Raising the required version closes the connections to older releases, since a check at the handshake alone misses a node that joined just before.

`StoredFormat.getCurrentVersion()` stays at the oldest supported cluster version. A writer that nobody has adapted thus writes what every peer reads.

## What the tests show

No next release exists, so `NextRelease` compiles one from four edited source files. Its formats differ from this build's only in their version stamps, which this build refuses. It has no new message.
Nothing checks at run time that a new field is sent only above its cluster version; `ClusterVersionTest` only forces the author to raise the version.
