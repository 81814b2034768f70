# The audit line of an operation or a new key did not name its target

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** The lines of a restore, drain, compaction and new key had only the path, the caller and the status.

**Cause.** The line was built from the path, and these requests name their target in the body.

**Fix.** Handlers add the fields that they have parsed, percent-encoded, also if the request is then refused. A URL loses its user information and query.

**Test.** `AuditLogTest.namesTheTargetThatIsInTheBody`.

**Cost.** These lines have more fields before `key_id`.
