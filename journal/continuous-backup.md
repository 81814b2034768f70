# The continuous backup

An export is one stream without a snapshot, vectors or keys. Erasure rewrites most files daily, so a backup of files would never be incremental.
The options below were compared by reasoning. CPU cost and restore speed are not measured yet.

| Decision | Rejected option and reason |
|---|---|
| Increments are batches of the state copy, from one snapshot | Archiving the log keeps superseded writes, and ties the format to the commands |
| Numbered manifests, created with `If-None-Match`, carry the owner's timeline | A separate owner object cannot be checked atomically with the manifest's write |
| Objects of about 2 MiB | Multipart uploads leave parts behind, and S3 requires a new upload after a conditional conflict |
| A restore splits the empty partitions at the backup's boundaries, and loads through Raft | Creating the backup's partitions needs new controller states, and leaves a larger cluster idle. The cost is that several partitions read one chain |
| Stores start after the whole load | Inside a base, a later row can have older text, which the feed would omit |
| Vectors are loaded into a table ahead of their documents | Looking them up when chunks are pending is random access to the bucket. The cost is a second write of each vector |
| A list in memory names new vectors, with a scan by version after a restart | The change index names documents, so each edit would upload all vectors of its page |

The contract test found that SeaweedFS 4.18 returned an empty, complete listing when emptied directories preceded the first key. S3 keys therefore have one directory level.

Not built: a shared budget for background I/O. [witness.md](witness.md) has the take-over, and the filling of a lost partition.
Manifests hold the top references of every chain, which is estimated at megabytes with thousands of shards.
