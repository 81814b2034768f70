# The console showed "Healthy" while every operation of every batch failed

**Found by** an independent tester of the clients and the gateway (a model).

**Symptom.** With a log disk below its minimum, 3,200 of 3,200 batch operations got 429, and the header stayed at "Healthy".

**Cause.** `TrafficReporter` counted error responses, and a batch has the status 200. The alert `WorthwiseRequestsFailing` had the same gap.

**Fix.** Both also count `worthwise_gateway_batch_errors_total`, the failed operations of batches.

**Test.** `ConsoleTest.reportsTheRefusedOperationsOfABatch`.
