# Chunks are embedded again after every replica was killed (open)

- **Found by** an independent tester of upgrades (a model), on real processes.
- **Symptom.** 2,000 pages had been searchable for 5 s when every node was killed. The embedder received them again. No answer is wrong, because the lag shows it.
- **Cause.** A store has no write-ahead log, so a vector is durable only after a flush: after about 30 s, or up to 5 minutes while a replica gets under 2 MiB and is never idle. One surviving replica suffices.
- **Tried.** With `store.flush_interval = 2s`, three real nodes embedded none of the 2,000 again, and with the default all of them.
  It is no default, because each flush adds a file to every table of every replica, and so causes compactions. It would also only shorten the window.
- **Not built.** A log of the embedder's results would close it. That is a new stored format, which erasure and damage must cover, for data that can be computed again.
  Neither helps an upgrade from killed nodes of an earlier release. The changelog and the guarantees had promised too much, and are corrected.
- **Test.** `OwnershipTest.killOfEveryReplicaKeepsTheLatestVectors`, expected to fail. `killOfEveryReplicaKeepsTheFlushedVectors` passes.
