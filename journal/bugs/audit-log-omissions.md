# The audit log omitted refusals, and an ID could forge its fields

**Found by** an independent tester of limits (a model).

**Symptom.** A workspace `DELETE` that got 403 had no line. A workspace ID with quotes added false `key_id` and `status` fields.

**Cause.** The line was written by the code that runs a handler, which a refusal never reaches, and it had the decoded ID.

**Fix.** `AuditLog` is called for every response to an authenticated request of an audited route, also for one that is refused before its body is
read. IDs stay percent-encoded. Escaping the quotes alone would still have misled a search of the log for `key_id=`.

**Test.** `AuditLogTest`.
