# A delete in a mistyped workspace let `compact` and `verify` confirm an erasure

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** `delete -w acmme notes`, `compact -w acmme` and `verify -w acmme` all exited with 0, while the page in `acme` stayed searchable. A mistyped document ID did the same.

**Cause.** The delete of an absent document must leave a tombstone, for a put that arrives late. That tombstone created the workspace, and the two operations only checked that it existed.

**Fix.** `worthwise delete` fails for a document that was never written, unless it has a condition. The two operations get 404 for a workspace that has only tombstones of documents that it never had: those have no readers, so no format changed.
From cluster version 5, a workspace's row records that its deletion was its first change, which gives 404 too.

**Open.** Over HTTP, a mistyped document ID in an existing workspace is not caught. Refusing the erasure for any tombstone of a page that was never put would refuse most feeds, whose deletes can overtake or
replace a put, and the request names no page to check. `verifyFailsAfterTheDeleteOfAMistypedPage` is expected to fail.

A second attempt found no fix within the present API:

| Option | Why not |
|---|---|
| `compact` or `verify` fails | A put of `notes` and a delete of `ntoes` are exactly the requests of a correct feed whose page `ntoes` was deleted before its first put was sent. Tombstones never expire, so that feed could never erase again |
| The `DELETE` gets 404 | With a source version it must store a tombstone, and a 4xx promises that nothing was written. Without one, it would break every caller that relies on the documented 200 |
| A field in the response says whether the page existed | It is true and harmless, but a new feature of the API and three clients, and it helps only a caller who reads it |

The API already has a delete that cannot miss: with `If-Match`, an absent page gets 412. The manual's section on erasure now says to use that or the command.

**Test.** `UnknownWorkspaceTest.deleteOfAMistypedIdFailsAndWritesNothing` and `commandFailsForAWorkspaceThatOnly*`.

**Cost.** The command reads the document first, and sends a search if it is absent. If either fails, it deletes after its retry timeout.
A workspace that `PUT` created, and that has only the delete of an absent page, gets that 404 too. That was reproduced and kept: it holds nothing to erase, and the page's ID was probably mistyped.
