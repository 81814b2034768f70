# The pipeline dropped valid records

**Found by:** an independent tester of the clients (a model).

**How it showed:** A proxy's 404 for 6 s lost updates. A row of 21 MB was neither restricted nor deleted.

**Cause:** The sink took any 4xx for an invalid record. The JSON converter refuses a string of 20 million characters, and the example's `errors.tolerance=all`, which was meant for invalid rows, made the worker drop that record.

**Fix:** Only five error codes of a gateway make a record invalid, and all else is retried. The example truncates values just above the API's limit, so the sink refuses them itself. It has `worthwise.skip.invalid` instead of the tolerance, so a record that the converter cannot read fails the task.

**Test:** The fault `PROXY_ERROR` of `SinkSimulationTest`, `SinkTaskTest.skipsAnInvalidRecord*` and `PostgresPipelineTest.pagesEqualTheRowsAfterAWaitingInsertAHugeRowAndARestore`.

**Cost:** A wrong gateway URL is retried and logged like an outage. Users must copy the new properties.
