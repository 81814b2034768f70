# An embedder that refuses the probe text is not used again after an outage (open)

- **Found by** a model that read the code. It was reproduced in the simulator, with an embedder that answers 400 to exactly the probes. No real
  embedder is known to do that.
- **Symptom.** After an outage no chunk is embedded, although the embedder accepts them. The lag is reported.
- **Cause.** From a failed probe on, `EmbedderHealth` lets only probes be sent.
- **Not fixed.** By its probes, such a server equals one that answers 400 to every text. Two remedies were considered and not built. Probing with a text
  that has succeeded would send deleted text to the embedder. Trying real chunks periodically would take the shard back from a working peer each time.
- **Test.** `DegradedEmbedderTest.serverThatRefusesTheProbeTextEmbedsAgainAfterAnOutage`, expected to fail.
