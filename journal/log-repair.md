# Repairing damaged log replicas

## Problem

A replica that met one bad checksum deleted its database and copied a peer's. With a different damaged document on each
replica, every copy made its source delete itself too. `LogCorruptionTest` reproduced it on `b9ccd7d`: the nodes never
became ready again. Nothing read a follower's rows, so damage could also accumulate unnoticed.

## Options

The rejected ones were not built.

| Option | Verdict |
|---|---|
| Overwrite the damaged row | Chosen for texts, which are 85% of the bytes. It cannot repair a RocksDB block: the keys in it are unknown, and every compaction of that file fails |
| Keep the old database, and copy from one intact peer | There may be none |
| Copy each batch from whichever source can read it | With a damaged index on one replica, rows on the second and texts on the third, no source can read any document of a small partition, although every part has two intact copies |
| **Sources omit what they cannot read, and the receiver asks all members for it** | Chosen. The change index supplies the key and version of each row, and a version means the same on every replica |
| Replace a lost text by a replicated tombstone | Simplest for the stores, but a restore without the blob files would then erase the text stores' copies too. A lost text is a local marker, and each scrub asks again |

## What went wrong on the way

- After a failed compaction RocksDB refuses to flush, so the damaged database is older than the log on the heap. The
  replica then reads its entries back from the WAL.
- Erasure clears the unused parts of a base text, so a peer's base is valid only if its text version is not newer.
- The controller's rows fill one block, so different rows were the same damage. It has a second table now.
- The clients retried `document_damaged` as they do any 500.
- A lost text that was put again had the same chunk hashes, so the vector store left its chunks rejected.
- In 2 of 40 simulated seeds, damage outlived every scrub. The scrub skipped the table of the format version.

## Limits

- A block that is damaged on all replicas costs every document in it. A checksum for each row would narrow that to one.
- The text stores are not asked for a text that the whole log has lost.
- A partition is unavailable while two of its three replicas are being replaced.
- If the position row, or the RocksDB manifest, is damaged on every replica, the group waits and deletes nothing.
