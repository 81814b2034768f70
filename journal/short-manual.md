# A manual of half the length

**Problem.** The README, the changelog and `docs/` had 64,800 words by `wc -w`, and the target is 32,000. About 26,000 described internals, which moved into
the `package-info.java` files. The reference pages had 33,400. They were already compressed, so shorter sentences would only have made them harder to read.

**Decision.** A page keeps what most readers of its topic need, in whole sentences. A rare case moves to the place where its reader is when it occurs. Keeping
every case in a denser table was rejected, and so was a second directory of Markdown files, which would have moved the words without helping anyone.

| Facts | From | To |
|---|---|---|
| The fields of responses and errors; the rules of `restore` and `restrict`; restoring a workspace's deletion; when a repeat is superseded; the propagation and size of keys; the accuracy of `top-workspaces`; rare cases of keyword matching and of `lag_ms` | `api.md`, `guarantees.md` | The descriptions in `openapi.json` |
| Option tables | `cli.md`, `benchmark.md`, `testing.md` | `--help`, which already had them |
| Page files, archives, pipes and reopened workspaces in an import; the lines of an export; the files of a local cluster; versions and splits after a forced recovery | `cli.md`, `operations.md` | The footers of `import`, `export`, `cluster start`, `node`, `recover` and `quarantine` |
| Rare cases of a restore and of a change of the model | `backup.md`, `embedders.md` | The footers of `restore` and `reembed` |
| The definitions of figures and violations; the scenarios' sizes; what `compare` installs | `benchmark.md`, `testing.md` | The footers of `bench`, `scenario` and `benchmarks/compare` |
| The effect of each alert and the response to it | `operations.md` | The rule's `description` in `deploy/alerts.yml`, so that it arrives with the alert |
| Lost machines and zones, timelines, quarantine and damage, which were spread over three pages | `operations.md`, `cli.md`, `api.md` | The new `recovery.md` |
| Sizing | `operations.md` | The new `guides/sizing.md` |
| The test of each case and rule, and the list of simulations | `guarantees.md`, `testing.md`, `security.md` | [An index](rules-and-their-tests.md) |
| The full tables of two measurements, whose main results stay | `embedders.md`, `backup.md` | [The real embedder](real-embedder.md#the-current-run), [the backup](continuous-backup.md#drills) |
| Lists that only repeated the source: the heap's shares, the mutations, the generated text and filter shapes, the console's thresholds, the clients' attempt timeouts | Several pages | `HeapBudget`, `bin/test-mutations`, `TextGenerator`, `FilterShape`, `health.js`, `Backoff` |
| Small fixes of 0.2.0 that need no action | `CHANGELOG.md` | [The bugs' files](bugs). Every upgrade step and breaking change stays |

The page of settings lost no description. It states the units once, and has six sections instead of one for each prefix.

**Outdated statements** that were dropped or corrected: a restart beside one lost node of three always waits for it; a vector shard that lost every replica always embeds again,
although the backup now supplies its vectors. Several changes that need an operator's action were listed as additions or fixes, and are now in the table of changes.

**Checks.** A script listed each code span and each number of an old page that no new place has. Every page was then compared with its old text, which brought
back about 600 words. The README's first screen, a change of the model, the restore of a workspace and the loss of two of three machines were run on a local cluster.
No test had checked the links, so `DocumentationTest` now does.
