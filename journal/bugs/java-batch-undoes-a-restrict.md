# Java's `writeBatch` undid an acknowledged `restrict`

**Found by** an independent tester of the clients (a model).

**How it showed.** One call had a put and then a `restrict` of a page, both with source versions. A rate limit refused the put. Both ended with 200, and the page was public.

**Cause.** The client resends a refused operation after a later one if both have a source version. A `restrict` compares its source version but does not store it, so the older put replaced its readers.
The Python and TypeScript clients had that exception, and no shared case covered it.

**Fix.** A `restrict` counts as a write without a source version, as in the other clients.

**Test.** The case "does not resend a refused put after a later restrict" of `clients/retry-cases.json`, for all three clients.
