# A refused put was not retried if a patch of its document got 404

**Found by:** an independent tester of the clients (a model).

**How it showed:** A batch had the put of a new page and then a patch. With a full backlog the results were 429 and 404 at once,
without a retry.

**Cause:** Every final result of a later operation barred the resend of an earlier one, also a result that had no effect.

**Fix:** Only an operation that has or may have applied bars it. The patch is resent after the put, so that the page does not stay
without it.

A refused put is also resent after an acknowledged later operation, if both have source versions. Until then, a patch that widens
the readers applies to the old text. Refusing such a patch with its put would also hold back restrictions during a backlog.

**Test:** `WorthwiseClientTest.resendsRefusedPutWithThePatchThatMissedItsDocument` and its counterpart in `client.test.ts`.

**Cost:** None.
