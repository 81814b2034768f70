# A large workspace's deletes waited for over 10 s in an overload

**Found by** [a run on nine machines](../admission-control.md#nine-machines) at three times their capacity.

**How it showed.** 19,840 writes timed out at the client. Of the logged requests that took over 7 s, all but a few were deletes and patches of the largest workspace, which succeeded later. Two gateways had over 700 deletes in flight.

**Cause.** The overload of all workspaces kept the latency above the target, so the limit of that workspace's deletes fell below their regular rate. Their queue refuses nothing, so it grew.

**Fix.** The limit of deletes and of restrictions stays at 16 or more, unless they are themselves a flood.

**Test.** `AdmissionControlTest.overloadOfOthers*`, in which the deletes' p99 was 27 s. The run on nine machines was not repeated.
