# The OpenAPI description omitted 500 `document_damaged`

**Found by** a developer (a model), when the tests' contract check rejected that response to a `GET`.

**Cause.** The code was added to the schema of errors, but to no operation.

**Fix.** The four operations on a document and both listings have the response. No behaviour changed.

**Test.** `AdminApiTest.documentsTheResponseForADamagedDocument`.
