# Fifteen contradictions in the manual of release 0.2.0

An independent reader (a model) listed the places where the manual made a promise and withdrew it elsewhere. The rule was that the product keeps the stronger promise, unless
that is impossible. A developer (a model) then compared each with the present manual, code and tests. The product now keeps three, and four were imprecise text.
Six cannot be kept without an exception. **Two are kept only in part**, and have a row in the known issues.

| | Stronger promise | Settled by | Test |
|---|---|---|---|
| 1 | No search returns a deleted or outdated page | Impossible after a forced recovery or a restore: no disk has the lost writes. Both need an operator's command. The guarantee now names them, and a recovery uses a newer backup if there is one | `ForcedRecoverySimulationTest` |
| 2 | Removed content leaves every file | Impossible for a [quarantined replica](quarantine.md), which can be the only copy of acknowledged writes and applies no later delete. The guarantee links the limits, which list it. `compact` does not succeed beside one, and `status` names it | `OutageTest.nodeThatMissedARecovery*`, `LogSplitFaultTest.databaseWithoutARecord*` |
| 3 | After a revocation's 200, no gateway accepts the key | Impossible for a gateway that is drained and silent: it looks like a destroyed one. Waiting for it would fail every revocation after a lost machine, and [a lease](bugs/revoked-key-accepted.md) would make requests depend on the controller. A drained gateway that runs does get the revocation. The API states the exception beside the promise | `ApiKeySimulationTest.revocationAfterAnElection*` |
| 4 | No vector of another model is stored | **In part.** [Every request now carries the check](bugs/unchecked-vectors-of-another-model.md). A server that takes one input for each request cannot be checked behind a load balancer. The promise refers to that | `ModelCheckingEmbedderTest` |
| 5 | Scores are within 0.01 | Text. The 0.021 came from [a wrong reference](bugs/real-model-scores-differ.md). A divided chunk has no vector of its whole text to compare with, which the API says | `RealEmbedderTest.recallMatchesBruteForce` |
| 6 | A flood is throttled | **In part.** [One admission control](admission-control.md) replaced the throttles. A flood that grows slowly is an open bug | `FloodSimulationTest`, `AdmissionControlTest.gradualFlood*` |
| 7 | A chunk is embedded every 3 to 4 s during typing | Product. It now gets a vector behind a backlog too | `TypingTest.repeatedlySavedChunk*` |
| 8 | No limit refuses a `restrict` | Product. A batch of only deletes and restrictions [goes first](bugs/revocations-refused-in-an-overload.md). A workspace's limits refuse none in any batch | `RevocationSimulationTest` |
| 9 | Five voters resume after joint crashes beside a lost node | Text. The product does, and the fault model now says so. With three voters [no safe rule exists](restart-beside-lost-zone.md#the-two-waits) | `LostMachineSimulationTest.resumesAfterCrashes*`, with two and four crashes |
| 10 | A silent machine is fenced after 2 s, or after 4 s | Text. Both were true: the controller's voters fence after 2 s of silence, and a partition also needs the controller, which may first have to elect a leader. So 2 s is the earliest fence, from which a second fault can cause a wait, and 4 s the time from which a crash is survived. The manual gives the range. The test had allowed 5 s for a lost leader | The same, now with 4 s |
| 11 | Draining a zone's nodes gives it up | Product. No further log node is needed [once all of them are draining](bugs/drain-of-a-lost-zone-waits-silently.md), and the drain names the others | `DomainOutageTest.movesTheVotersOfALostZone*` |
| 12 | Only `lag_ms` depends on a clock | Impossible for the [witness](witness.md): stopping a cluster that receives no message needs either a wait by the clock or a read of the bucket for each request, and requests never wait for the bucket. The guarantees name it | `WitnessSimulationTest` |
| 13 | A split refuses no write | Impossible without spare CPU. See below | `ScenarioTest`, `hot-split` |
| 14 | 413 only above fixed sizes | Impossible on a small node. A request near the limits needs more heap than the smallest node has, and [ended it](bugs/large-requests-crash-smallest-node.md). The API's limits name the share of the heap, and the sizing guide the memory that avoids it | `MemoryPlanTest.oneRequestCannotTake*` |
| 15 | An upgrade embeds nothing | Text. An upgrade keeps every stored vector. The model check must embed a sample, or it could not detect another model, and the guarantees list that | `UpgradeTest` |

## Splits

A split never pauses or refuses a write itself, because writes go to the log alone. But its copy takes CPU, and a write is refused when the cluster has none left.
If the writes alone use every core, a split that refused none of them could never end, and splitting is what relieves a hot shard. So the promise can hold only with spare CPU.
The architecture, the scenario's help and the known issues now give that same condition.

What is not shown is that a copy takes no more than it must. On 32 cores, the full size refused none of 7.6 million writes. On eight, [runs with splits refused more than those without](bugs/resize-fails-on-two-cores.md),
which also refused some. On 21 machines, 1,150 puts of the import were refused and no edit. Nobody has tried a copy that yields to writes while the cluster refuses them.
