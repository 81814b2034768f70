# Chunks are embedded again after every replica was killed (open)

- **Found by** an independent tester of upgrades (a model), on real processes.
- **Symptom.** 2,000 pages had been searchable for 5 s when every node was killed. The embedder received them again. No answer is wrong, because the lag shows it.
- **Cause.** A store has no write-ahead log, so a vector is durable only after a flush: after about 30 s, or up to 5 minutes while a replica gets under 2 MiB and is never idle. One surviving replica suffices.
- **Tried.** With `store.flush_interval = 2s`, three real nodes embedded none of the 2,000 again, and with the default all of them.
  It is no default, because each flush adds a file to every table of every replica, and so causes compactions. It would also only shorten the window.
- **Fixed in part.** `BurstFlusher` flushes a vector replica 2 s after a burst of 64 vectors or more has ended, at most every 30 s. Occasional edits cause no flush, and a replica under constant load has no pause.
  With the same build before and after the kill, the tester's script embedded 2,000 of 2,000 chunks again without it, and none with it. One run each.
- **Not built.** A log of the embedder's results would close the window. That is a new stored format, which erasure and damage must cover, for data that can be computed again.
- **No fix for earlier releases.** The tester's script kills nodes of `bf7e083`, which had these vectors only in memory. No later release can read what was never written. The changelog and the guarantees had promised too much, and are corrected.
- **Tests.** `OwnershipTest.killOfEveryReplicaKeepsTheLatestVectors` passes. `killOfEveryReplicaKeepsTheVectorsOfTheLastSecond` is expected to fail.
