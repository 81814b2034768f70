# A routing error read as an absent document

**Found by:** an independent tester of the clients (a model).

**How it showed:** Behind a proxy that decodes `%2F`, or with a gateway URL that ends in `/v1`, both clients reported an existing
document as absent.

**Cause:** The gateway answers an unknown path with the code of an absent document.

**Fix:** That 404 has `"unknown_endpoint": true`, and the clients fail with the code `unknown_endpoint`. The gateway's code stays
`not_found`, which is documented. A 404 without a gateway's fields is an error too.

**Test:** `StoredValuesTest.unknownEndpointIsNotAnAbsentDocument`,
`WorthwiseClientTest.onlyTheGatewaysAnswerForADocumentMeansThatItIsAbsent` and its counterpart in `client.test.ts`.

**Cost:** None.
