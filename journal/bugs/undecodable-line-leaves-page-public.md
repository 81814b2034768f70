# An undecodable line with readers left its page public

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A later line without `readers` was stored with `*`.

**Cause:** Only lines that decoded were recorded as failed.

**Fix:** The IDs are searched for in the text of such a line.

**Test:** `ImportFailureTest.refusesALineThatRelies*`.

**Cost:** None. A line whose ID is itself unreadable names no page, and protects none.
