# Reversible embedder verdicts

## Problem

Status 500 can mean overload, an unnamed length limit, one bad text or a crash. The scheduler guessed which, from short, padded and control probes and from timers of 2 and 30 minutes.
A wrong division was permanent, and a server that failed the probe text stopped all embedding. Six known issues came from this, each with a failing test. A node that could not reach the
embedder also kept its shards for 35 s.

## Decision

A verdict is stored with a row that retries it, so it can be quick and wrong. [The package comment](../server/vector/src/main/java/com/worthwise/vector/embedding/package-info.java) has the rules.
`RefusalCheck`, `EmbedderHealth`, `EmbedderOutageDetector` and all probe texts are gone.

The design was expected to delete more code than it added. It did not: the retry rows, the replacement of a vector and the quicker handover are new, and three kinds of inference had to stay.

| Kept | Why |
|---|---|
| Evidence that the server works | A rejection ends the lag and the backpressure. Without evidence, an outage would move the whole backlog to a queue with one call slot |
| A wait under overload | The first version took any success of the same size as evidence. A server that shed load at 200 or 2,000 bytes/s then had 5 to 12 of 200 chunks rejected. Now a failed input that later succeeds postpones verdicts |
| `CrashBackoff` for a workspace | With only a backoff for each chunk, a page of 40 harmful chunks would keep the server down |

## Evidence on an idle node

| Option | Result |
|---|---|
| Only the successes of other chunks | Not built again. A lone chunk [holds back its workspace for good](embedder-refusals.md) |
| Embed a stored chunk again | Not built. A new cluster has none, its text must be fetched from the log, and a caching proxy answers it during an outage |
| Believe the status after a number of attempts | Not built. It cannot tell one bad page from an outage with one page waiting |
| Four characters of the failed text | Chosen. It needs no stored text, and ends with the chunk's deletion. A server that refuses excerpts delays only the verdict, because whole chunks also close the breaker |

The first excerpts came from the start of the text. For `~ page`, with `~` refused, that cost another `Retry-After` of 30 s. They now start at a letter in the middle.
That did not fix the test: a handover withdrew the chunk and its excerpt, so the chunk itself tested the server after every pause. A failed chunk that returns now sends its excerpt first.

## Who embeds for a node without an embedder

| Option | Result |
|---|---|
| A follower embeds any chunk above an age | Not built. An import or a common stall makes every chunk old, so both replicas would embed all of them |
| The owner hands the shard over after 5 s without a success, if a peer can take it | Chosen. The handover is exclusive, so a common stall of 60 s embeds none of 56,000 chunks twice |

The handover alone would leave the chunks of hanging calls until their timeout of 30 s. A substitute repeats those a second after one of its own calls has succeeded, and the owner pulls them meanwhile.
An idle substitute first repeated them without that evidence. `UpgradeTest`, whose embedder stalls for all nodes, then counted up to 25 inputs for 13 chunks.
So without any further chunk, a hanging call still lasts until its timeout.

On three real nodes at 60 requests/s, with one node's packets to the embedder dropped for 80 s, the highest `lag_ms` was 5,883 and 5,199 in two runs, instead of about 35,000.

## What remains

- A new text that crashes the server still delays others: 4 of the first 10 edits, with restarts of 3 s. Waiting longer after the first crash would punish chunks that only coincided with another node's crash.
- Earlier releases did not mark divided vectors. Finding them would mean embedding every chunk again.
- The provisional vectors of a server with an unnamed length limit are retried for good, at up to 64 chunks for a replica in 20 s.
- A replaced vector can get its previous list in a large workspace's index after a restart, until the assignments are stored again.
- A harmless chunk can still coincide twice with another node's crashes and then wait. None of 100 seeds shows it.
