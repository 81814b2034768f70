# TypeScript's `listRecords` mixed both sides of a reopening

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** By reading, then against a scripted gateway.

**Cause:** The generator dropped `deleted_version`. Java returns it with each response.

**Fix:** It rejects with `workspace_reopened` when the value changes.

**Test:** `client.test.ts`, "listRecords rejects a reopening between two responses".

**Cost:** None.
