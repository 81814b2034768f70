# Concurrent large searches were refused after their reads

**Found by** an independent tester of the gateway (a model).

**Symptom.** With `top_k` 1,000 over pages with 1,200 attributes, 3 clients completed 15 searches in 11 s, and 30 clients 5.

**Cause.** A search reserved memory step by step. Many were admitted, used the stores' CPU, and were then refused for their rows or their response.

**Fix.** A search with `top_k` above 100 first reserves what the workspace's last complete search with that `top_k` needed, if that was within 30 s.
With it, 3, 30 and 100 clients completed 11, 12 and 10 searches, in one run. Our own run without it had four times the machine load, and is no comparison.

**Cost.** While memory is short, a cheap search can be refused on the estimate of an expensive one. The first searches have no estimate.

**Test.** `RefusalSimulationTest.largeSearchWithoutMemoryIsRefusedBeforeItsReads`.
