# Refused inputs and the number of concurrent embedder calls

## Telling a refused input from a failing server

Servers answer 400 or 500 both for one bad input and when they are broken. The first design blamed an input once other
calls had succeeded between its failures. On an idle node there are no other calls, so nothing was ever blamed, and the
chunk held back its workspace for good.

| Option | Result |
|---|---|
| Trust the status or the message | Not built. A wrong model name gives 400 for every input, which would reject a whole import |
| One failure, then one successful probe text | Built for messages that name the length. The outage test rejected chunks: the outage ended between the two calls |
| Alternate input and probe | Not built. A balancer with one broken backend of two fails in the same rhythm |
| Rounds of 1, 2, 3 and 4 failures, each followed by as many probes | Chosen; two rounds if the message names the length. None of 200 chunks was divided or rejected at 50% random or alternating failures |

A refused text is halved, not truncated, so that words at its end still find it. If a smallest part is refused, the whole
chunk is rejected and reported. Dropping that part would hide the fault.

## Concurrency

The limit was halved after any call above one second. Share of the capacity in virtual time, from 40 to 90 s into a backlog,
with calls uniform between 0.5 and 1.5 s (`EmbedderFaultsTest`; the capacity is nominal, so chance can exceed it):

| Workers of the server | Halving after a slow call | Mean latency against a measured baseline |
|---|---|---|
| 1 | 0.96 | 0.96 |
| 4 | 0.69 | 1.01 |
| 16 | 0.14 | 1.01 |
| 64 | 0.05 | 0.99 |
| 16, after a period of 50 ms calls | 0.13 | 1.01 |

The lowest latency seen is not a usable baseline: it is stale in the last row, and includes queueing in the first. So
the limit is halved every 40 windows, for as long as that lowers the mean.
