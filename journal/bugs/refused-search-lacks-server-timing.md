# A refused search had no `Server-Timing`

- **Found by** an independent tester of requests (a model).
- **Symptom.** A 429, and a 503 for a forwarded search, lacked the header that the manual promises for failed searches.
- **Cause.** Only a finished attempt set the phases, and without them there was no header.
- **Fix.** Such a search reports its whole duration as `queue`, or zeros if it was refused before its handler.
- **Test.** `DiagnosisSimulationTest.refusedSearchHasServerTiming`.
- **Limit.** A request that the HTTP server refuses by itself, or whose key is invalid, has no route yet, and so no header.
