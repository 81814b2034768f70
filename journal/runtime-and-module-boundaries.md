# One environment interface, one database for each replica

## Problem

The promises need a deterministic simulation of the production code, and the CPU target leaves about 330 µs for an edit
across nine replicas. Both depend on choices that are expensive to change later: how code gets threads and I/O, and how
replicas map to storage engines.

## Options

**Blocking code on virtual threads, or futures on event loops.** Blocking code reads better, but the JDK has no public
way to schedule virtual threads from a seed. We chose futures and serial event loops behind `NodeEnvironment`, for the
gateway too, so that the simulator runs whole nodes and the history checker sees real HTTP bodies. The price is that an
exception in a future's stage disappears; `Futures.handleOnLoop` turns it into a halt.

**One RocksDB for a node, or one for a replica.** One for a node has fewer memtables. One for a replica makes retiring a
replica a directory removal, confines corruption to one replica, and makes a log split a checkpoint of hard links. We
chose one for a replica, with a shared cache and write buffer manager. Not measured against the alternative.

**Whole pages, or one row for each chunk, in the log and the text store.** Estimated, not measured, at this point: chunk
rows write about 700 bytes an edit against 2.5 KB, but they compress worse (800 bytes at a time) and go through leveled
compaction, whereas pages go to blob files. The two came out within 30% of each other, so we started with whole pages.

**Node names, or addresses, in shard tables.** Names need the controller to resolve them, which would put it on the
path of a restarted node's first request. Addresses do not. The cost is that a node cannot change its address.

## What we found in libraries

- `RocksDB.multiGetAsList` returns null for a key whose read failed (`jni_multiget_helpers.cc`), so a corrupt block would
  look like an absent document. `getValues` is a loop of single gets, and `LocalDiskTest` flips a bit to check it.
- A manual compaction moves live blobs out of the oldest quarter of the blob files only. After deleting 499 of 500 pages
  and compacting, the test still saw the space in use. `compactRange` now raises the age cutoff to 1 and compacts the
  whole table when more than a tenth of the blob bytes are garbage.
- RocksDB extracts its native library into the temporary directory and removes it at a normal exit only, so each
  `kill -9` would leak a copy. We delete it as soon as it is mapped.
