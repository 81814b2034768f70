# An abandoned request undid a later operation of `writeBatch`

**Found by:** an independent tester of the clients (a model).

**How it showed:** One of two gateways was paused for 40 s. A put timed out on it, and the next request of the same call deleted
or restricted that page through the other gateway and got 200. The first gateway resumed, read the old request from its socket and
applied it, so the page was live and public again. Both clients showed it.

**Cause:** The clients tracked the order of a document only within one request, and treated a timeout as the end of its
operations. The halves of a request that was divided after a 413 had the same fault, and so had the resend of a versioned
operation that followed an unconditional one in a lost request.

**Fix:** A call remembers each document with an attempt that can still apply. A later operation on it gets 424
`earlier_outcome_unknown` and is not sent, unless both have source versions. An attempt stops counting when its resend is
acknowledged, or fails a condition that can never hold again.

Sending the later operation anyway and calling its outcome unknown would usually end in the right state, but readers could see the
two in the wrong order. A 503 would invite the caller to resend it.

**Test:** `WorthwiseClientTest.refusesOperationThatAnAbandonedRequestCouldUndo` and the two tests after it, and their counterparts
in `client.test.ts`.

**Cost:** Without source versions, one lost response fails the rest of that call's operations on the same documents.
