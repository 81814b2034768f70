# An embedder that refused the probe text was not used again after an outage

- **Found by** a model that read the code. No real embedder is known to refuse the probes.
- **Symptom.** After an outage no chunk was embedded, although the embedder accepted them. On real processes, with 400 or 403 for each probe, nothing was embedded
  within 90 s. With the fix, 500 pages took 2 s and 6 s.
- **Cause.** From a failed probe on, `EmbedderHealth` let only probes be sent.
- **Fix.** By its probes, such a server equals one that refuses every text, so only chunks can tell them apart. A refused probe starts a trial, in which batches
  alternate with probes. A replica that has handed over takes part as a substitute, and only if no peer embeds, so a working peer keeps the shard.
- **Not chosen.** Probing with a text that has succeeded would send deleted text to the embedder. A second wording could be refused too.
- **Still open.** Probes that get 424, 429, 5xx or no response start no trial. Those are the responses of a server that restarts or is overloaded, and a trial could send it the text that crashed it.
  [One refused page could also block the others](trial-repeats-refused-batch.md).
- **Tests.** `DegradedEmbedderTest.serverThatRefuse*`, `refusedChunkWhoseProbes*` and `ownerWhoseCallsAreRefused*`. `serverThatAnswersOnlyProbesWithStatus500*` is expected to fail.
- **Cost.** A server that refuses everything on all nodes gets batches for 3 s of each minute.
