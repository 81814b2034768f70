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

**Fixes of the second,** from two further heap dumps:

| What held the heap | Fix | Test |
|---|---|---|
| The contiguous copy of a response, 39 MiB | `HttpResponse` carries the encoder's segments to the socket | `JsonOutputTest` |
| The last response of each idle connection to the embedder, 9 MiB | A connection drops it | `NodeServerTest.idleClientConnection*` |
| Rows of concurrent metadata reads, 47 MiB. Only the thread count, which follows the 32 cores, bounds reads below 2 MiB | A node below 768 MiB sizes its pools for at most 4 cores | `LocalClusterTest.smallestNodeSizes*` |
| By reading: the last growth of a request body could copy nearly all of it, uncharged | It copies at most half | `BodyBufferTest` |

One run each at 512 MiB, on a busy machine. Titles of control characters made a search's response 41 MB; with 21 MB no node exited even before.

| Load | Code | Result | Most heap after a full collection |
|---|---|---|---|
| The mix, 11 clients | Before | A node exited after 19 s | |
| The same | Without the core limit | No exit in 150 s | 144 MiB |
| Also puts of 4 MiB and vector searches with 10 MB of principals, 30 clients with 5 keys | Without the core limit | A node exited after 28 s, and none in a second run of 200 s | 207 and 196 MiB |
| The same | With 4 cores, as a JVM option | No exit in 200 s | 161 MiB |
| Also reads of 50 MB and batches of 30 MB of readers | Every fix | No exit in 200 s | 166 MiB |
| 28 clients, 3,000 pages instead of 1,000, and the searches with principals are hybrid | Every fix | **A node exited after 74 s** | 206 MiB |
| The same at 1 GiB | Every fix | No exit in 150 s | 241 MiB |

**Cost.** A node below 768 MiB cannot keep many cores busy. We did not measure its throughput.

**Copies of principals.** In that last dump, eight copies of principal lists took 77 MiB: in the gateway, in the requests to the stores, and in the terms and ranges of the
keyword filter. Each role admits one request above its budget, and nothing bounds their sum. A bound would refuse valid requests for good on a small node,
so the copies must go instead.

| Copy | Fix | Test |
|---|---|---|
| The payload of each store's request, which its keys shared. As the tenant of a `FairPool`, one such key even outlived its request | Those keys are copied | `StoreMethodsTest` |
| The start and the end of each principal's range, in the vector and the keyword index | Ranges are encoded when they are read, unless they hold numbers | `AccessTermsTest.clausesDoNotCopy*` |

At 512 MiB, on an overloaded machine:

| Load | Before | After |
|---|---|---|
| The mix of 28 clients with hybrid searches | A node exited after 47 s | No exit in two runs of 200 s, in which 4 and 15 searches with principals succeeded |
| 8 clients with such searches, and 5 with puts and reads of 4 MiB | A node exited after 92 and 30 s | No exit in four runs of 120 s, with 40 to 92 such searches. Most heap after a full collection: 200, 167, 179 and 166 MiB |

**Cost,** not measured. A store copies a request's keys and query vector, and a vector index encodes principals under its read lock.

**The bound.** 200 of 208 MiB left no margin, so a request above 35% of the heap now gets 413. `MemoryPlanTest.oneRequestCannotTakeTheHeapOfTheSmallestNode` passes.
