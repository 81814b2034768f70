# `bench` gave up on a large cold cluster

**Found by** a model that [started the full count](../full-size-runs.md#the-full-count) on 165 machines.

**How it showed.** Three of twelve generators exited before their first put, because the cluster's status took over 3 s.

**Cause.** The list of nodes had the timeout of a sample of metrics. A later sample can do without it, but the first cannot.

**Fix.** The first request waits for a minute. That size was not started again.

**Test.** `ClusterMetricsTest.firstSampleWaitsForTheSlowStatusOfAColdCluster`.

**Cost.** A silent gateway is reported a minute later.
