# The TypeScript and Python clients altered some numbers

**Found by:** an independent tester of the clients (a model).

**How it showed:** TypeScript dropped a `NaN` or infinite attribute, and a fractional `timeout_ms` gave 503 after 29 s. Python's records turned `-0` into `0`.

**Cause:** `JSON.stringify` writes those numbers as null. `AbortSignal.timeout` throws for a fraction, which counted as a failed connection. Python's `int` has no negative zero.

**Fix:** The TypeScript client refuses such a number, as the others do, and rounds its own timeout, so that the gateway judges `timeout_ms`. A record's `-0` keeps its notation.

**Test:** In TypeScript, "refuses a number that is not finite" and "leaves an invalid timeout_ms to the gateway". In Python, `test_numbers_are_never_rounded`.

**Cost:** None.
