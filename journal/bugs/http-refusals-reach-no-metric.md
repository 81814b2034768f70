# A 429 of the HTTP server reached no metric

**Found by** an independent tester of the gateway (a model), by reading.

**Symptom.** Uploads that were refused for memory appeared neither in the console nor in an alert. A run with paused uploads counted none of them before the fix, and 121 after it.

**Cause.** The gateway counted only the errors that it created itself.

**Fix.** `GatewayService.recordRefusal` counts each 429. A connection that is closed without a parsed request head is still not counted.

**Cost.** These refusals now also postpone optional copies, like every other refusal for overload.

**Test.** `RefusalSimulationTest.eachRefusalOfTheHttpServerIsCountedOnce`.
