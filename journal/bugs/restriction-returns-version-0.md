# A restriction of a page that was never written returned version 0

- **Found by** an independent tester of requests (a model).
- **Symptom.** The batch result had `"version": 0`, which its schema forbade.
- **Cause.** `DocumentWrites` returned the version of the absent row.
- **Fix.** It returns the workspace's latest version. A workspace that was never written has none, and a restriction must not create it, so the schema now allows 0 for that case.
- **Test.** `RestoreApiTest.restrictionOfAnAbsentDocumentReturnsAnExistingVersion`.
- **Cost.** None. The result is not replicated.
