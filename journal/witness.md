# The bucket as a witness, and restores that the controller stores

## Problem

| Test | Loss |
|---|---|
| `formerClusterRefusesWritesOnceATakeOverHasSucceeded` | Only the controller's leader read the bucket, once in each interval. Until then the former cluster acknowledged writes that no restore point had. It also stopped when the load failed afterwards |
| `lostPartitionIsFilledFromTheBackup` | The replacement served empty, so a put without `readers` made a restricted page public, and stale writes applied |
| `twoRecoveriesBeforeTheUpgradeDoNotBothServe` | Both sides got timeline 1, with similar terms |

A bucket must not delay a request or stop a cluster, so no design can fence a former cluster that cannot reach it. The options were compared by reasoning.

## The take-over

| Question | Chosen | Rejected |
|---|---|---|
| Who reads the bucket | Each gateway and log node, with a lease of 10 s that a failed read renews too | Only the leader: gateways serve without a controller. A read for each write: it adds the bucket's latency to every acknowledgement |
| What they read | A small numbered record. A poll is one `GET` of the next number | Manifests can have megabytes, and a listing costs over ten reads. One object for each superseded timeline misses two recoveries with one parent |
| When the former cluster stops | After a check of the objects, before the load | After the load: it would serve for hours, and those writes need a second load across new bases and splits. The cost is that each object is read twice |
| Its last writes | It stays the owner of the manifests until one of them, from a round after every lease, names the successor | Asking the operator to stop the writers and flush |
| How the new cluster claims | A record with its own timeline's ID, which abandons the former one | Starting the timeline first: its coordinator would own the backup, and write a restore point of an empty cluster |
| A write that is in flight when the lease ends | 504 instead of 200 | Checking only at admission: a paused gateway would acknowledge it after the last manifest |
| A read's timeout | A count of polls | A deadline expires during a pause, and would count as an unreachable bucket |
| A start without a history file and without the bucket | It continues after 10 s | Waiting: a cluster whose controller never changed has no such file, so a bucket's outage would block its restarts |

A wrong guess: a node kept the first conflict that it saw, which was the claim. A return to the former cluster then abandoned the claim but not the timeline that followed it. A later conflict now replaces the one that it supersedes.

## Restores in the controller

A restore was in the leader's memory, and the command resent it. Its request is now an operation record. Keeping it in the partitions' restore state would not cover the splits and the claim before the load.
Repeating a workspace's restore would undo the writes after an unnoticed success. So the record notes the fence, and a successor continues only if it can take that fence.

The command that plans a lost partition's replacement also starts such a record, and the partition is created in the loading state.
A failed fill never ends as an empty partition. It retries, unless the operator removes `backup.url`.
A guard that kept the new, empty vector shard from exporting over the vectors that must fill it was removed: no test failed without it, because that shard continues the old chain.

## Upgraded clusters

Giving each a new timeline would lock out the nodes that are down at that moment, since the transport compares IDs. They keep timeline 1, and only the bucket sees a random upgrade ID in its place.
That replaced a comparison of replica IDs. Two recovered sides are recognized by two running controllers without a common member, and the later recovery continues, as it did in `bf7e083`.

## One pass for a workspace

`WorkspaceScan` kept 32 MiB of keys and of rows that wait for their text, and read the whole chain again for the rest. Each edited page is such a row.
A temporary database holds them now. Hashes of the keys would have been smaller, but not the waiting rows.
