# Large valid requests crash a node of 512 MiB

**Partly fixed. Found by** an independent tester of the gateway (a model), on three real nodes with every role.

**How it showed.** Searches with `top_k` 1,000 of pages with 20 KiB of title and attributes ended a node with `OutOfMemoryError`. So did a mix of
such searches, batches of 32 MB and reads of 4 MiB pages.

**Causes,** from the tester's heap dumps.

1. Only the calling gateway was charged for a metadata response. The store built as many at a time as it had threads: up to 116 MiB of a heap of 208.
2. One request at a time may exceed `gateway.max_in_flight_bytes`, without a bound. One search held 44 MiB of JSON, as much again for its copy, and over 30 MiB of rows.

**Fix of the first.** A store charges responses from 2 MiB to a `FairPool` of a quarter of `gateway.max_in_flight_bytes`, and refuses the excess. The search
then uses another replica, or gets 429. `ReadTest.boundsTheMemoryOfLargeMetadataResponses` tests it. One run each, on a busy machine:

| Load | Before | After |
|---|---|---|
| The searches, 12 clients, 512 MiB | A node exited after 48 s | No exit in 150 s. One request got no response |
| The searches, 4 clients, 512 MiB | No exit in 150 s, but one in both of the tester's runs | No exit in 170 s |
| The mix, 512 MiB | A node exited in the tester's run | **A node exited after 19 s** |
| The mix, 1 GiB | Not run | No exit in 200 s |

**Cost.** Fewer such searches run at once: 97 succeeded in 170 s, against 127 in 150 s.

**The second is open.** A bound would refuse valid requests for good on a small node, and needs an error that clients do not retry. We had no time to try it.
`MemoryPlanTest.oneRequestCannotTakeTheHeapOfTheSmallestNode` is expected to fail.
