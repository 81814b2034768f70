# One invalid operation failed its whole batch

**Found by:** an independent tester of the clients (a model).

**How it showed:** With a `BigInt` or a `LocalDate` as an attribute of operation 1,200, `writeBatch` threw after 1,000 writes and
lost their results. A lone surrogate in one attribute name failed 499 valid operations. The Java client stored `NaN` as the string
"NaN".

**Cause:** The clients encoded operations as they went and caught nothing. Jackson quotes numbers that are not finite. In the
gateway, Jackson throws inside a field name, which counted as a syntax error of the whole body.

**Fix:** An operation without a JSON form gets a 400 of its own, and a single write throws before it is sent. The clients divide a
request that is refused as a whole with `invalid_request`.
The gateway's parser reads past a lone surrogate in a name, and refuses only that operation.

**Test:** `WorthwiseClientTest.operationWithoutJsonFormFailsAlone` and `dividesRequestThatOneOperationInvalidates`, and their
counterparts in `client.test.ts`.
`InvalidRequestTest.loneSurrogateInANameFailsOnlyItsOperation` covers the gateway.

**Cost:** None for valid operations.
