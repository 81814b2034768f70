# One search filled the vector cache with sections that the next ones evicted

**Found by** the two tests `SearchTest.largeWorkspacesDoNotEvictEachOthers*`, which failed from `5259ea50` on.

**Why they changed.** That commit reserves one embedder slot in 32, which changes the order of an import and so the segments. Without the
reserve, both tests pass again. The reserve stays, because a hanging page needs it. The cache itself had not changed:

| Seeds 1 to 6, in the simulator | Evictions with 27 MiB (the bound is under 20) | Plane loads with 18 MiB (2 to 4) |
|---|---|---|
| Before `5259ea50` | 7, 18, 19, 13, 8, 4 | 2, 2, 2, 2, 1, 2 |
| After it | 4, 14, 5, 21, 6, 2 | 2, 2, 2, 1, 2, 2 |
| With this fix | 4, 11, 3, 12, 6, 2 | 2, 2, 2, 1, 2, 2 |

The tests use seed 4.

**Cause of the evictions.** While the cache had free memory, a workspace's first search loaded sections in the background however little they
saved. Most evictions removed those, within the next three searches.

**Fix.** Once the cache is half full, a background load needs a second recent search of the workspace.

**The plane loads were no bug.** A workspace that keeps the planes of its first load needs no further one, and that run read 23% fewer vectors than
those with two loads. The test's lower bound stood for "both workspaces get their planes". It now requires one load, and checks that
directly: a search of each workspace scores under 2,500 full codes. With 16 MiB, where one workspace lacks a plane, it scores 3,714.

**Cost.** In a cache that is over half full, the background loads of a workspace start one search later. Nothing was run on real processes, and no
benchmark was repeated.
