# Format versions and upgrades

**Problem.** One constant versioned every file and the protocol, and it stayed 1 through three format changes. Release 0.1.0
took the data of `8add6c8` for corruption, and all replicas deleted it.

| Option | Verdict |
|---|---|
| A version in each file and database only | Not enough. RocksDB rewrites its manifest when it opens, and fails on an unknown column family, before any row can be read |
| A list of versions in `identity` too | Chosen. Its record version is 2, which is the first thing that 0.1.0 checks |
| Migrate into a copy of the directory | Needs twice the disk. Not built |
| Migrate in place, with the position in the same atomic batch | Chosen |
| Detect changes by a hash of the encoders' source | Every refactoring would fail it. Not built |
| Detect them from tables, message descriptors and sample outputs | Chosen. It misses hand-written row layouts and blob files, where only a misread of the fixtures fails |

On its first run, `StoredFormatTest` found three formats that had changed without a version. A field was added to a search
response, and the stores' checkpoints embed that message.

Data from before the release has the same version numbers as the release. It is recognized by `enable_blob_files=true` in
RocksDB's options file. Builds after `2bc9751` and before the release cannot be told apart from it this way.

The fixtures name their nodes' addresses, so the test uses fixed ports. Each is 2.2 MB with gzip, whose window is too small
to see that replicas are copies, and 0.5 MB with xz.

## Trial with mixed nodes

Three nodes of 0.1.0, 26 documents, one run.

| Step | Result |
|---|---|
| One node upgraded | The other two accept a write. Both sides log the other's version |
| Two nodes upgraded | They wait for the third and do not serve |
| 0.1.0 started on an upgraded directory | It exits. Checksums of all files are unchanged |
| All upgraded | Every text is equal, the write is there, and `verify` is clean |
| A directory of `8add6c8` | Refused. Checksums of all files are unchanged |
