# Idle connections without a key kept every client out

**Found by** an independent tester of the gateway (a model), by reading.

**Symptom.** On a node of 1 GiB, 4,927 connections that had each fetched `/healthz` made every further connection get 429. That number was a
regression too: release `e4d6857` documents half of the file descriptors, and [the fix for request heads](request-heads-exhaust-heap.md)
had lowered it to one connection for each 96 KiB of heap.

**Cause.** One count admitted connections in order of arrival, before any key was known.

**Fix.** `ConnectionBudget`. A connection that has sent no valid key is closed, oldest first, when a new one needs its slot. Connections with a
key get 429 only at half of the descriptors again. Beyond one for each 192 KiB of heap, they are charged to the memory of requests: 4 KiB each, of
which we measured 2.6, or an estimated 64 KiB with TLS. Once they hold three eighths of it, a new connection is served and then closed.

| Real node of 1 GiB with 20,000 descriptors | Before | After |
|---|---|---|
| 9,000 connections with a key | 4,073 get 429 | All are served and stay open |
| 10 with a key after 6,000 idle ones without | All get 429 | All are served |

**Cost.** Thousands of idle connections reduce the memory for requests. During a flood without keys, a monitor's connection can be closed.
One key could still take all descriptors of a process whose limit is low. A connection in the last eighth of them now closes after its response, which only the unit test has shown.

**Test.** `ConnectionLimitTest`.
