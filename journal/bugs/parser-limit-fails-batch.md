# A limit of the JSON parser failed a whole batch

**Found by:** an independent tester of the clients (a model).

**How it showed:** One number of over 1,000 digits gave 400 for the request, and no operation was written.

**Cause:** Jackson cannot continue after a number, name or nesting that exceeds its limits.

**Fix:** The parser finds the end of that operation by its brackets and quotes, and continues there. Raising the limits would have
let one token take tens of megabytes of heap outside the budget.

**Test:** `BatchParserLimitTest`.

**Cost:** The rest of the refused operation is not checked for valid JSON.
