# A keyword scan kept its thread beyond its deadline

- **Found by** a model that read the code, and reproduced in the simulator.
- **Symptom.** A scan with `min_version`, or of queued documents, finished a long page after the gateway had given up. On an overloaded machine, one page of 4 MB took 4 to 5 s.
- **Cause.** Those scans checked their deadline only between documents.
- **Fix.** They check it before each chunk.
- **Test.** `KeywordScanDeadlineTest`.
- **Cost.** One read of the clock for each chunk.
