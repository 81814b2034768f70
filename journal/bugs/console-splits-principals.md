# The console could not search as a principal that contains a comma

**Found by** an independent tester of the console (a model), as a lead.

**How it showed.** In a browser against a real cluster, a search as `cn=ann,ou=sales` did not find the page with that reader.

**Cause.** The field was split at every comma, and had no quoting.

**Fix.** The field also takes a JSON array.

**Test.** `ConsoleTest.searchesAsAPrincipalThatContainsAComma`.

**Cost.** A first principal that starts with `["` must be written in such an array.
