# Attribute names with equal hashes stopped an export

**Found by** an independent tester of the clients (a model), on real processes.

**How it showed.** Two pages had 360 attributes each, whose names were permutations of the same parts. `export --all-workspaces` exited with 1, without 37 of 100 other
workspaces. `import` refused the exported line of a page with 512 other constructed names.

**Cause.** Jackson keeps field names in a hash table, and fails if too many collide. The gateway does not use that table, so it accepted what the Java client could not read.

**Fix.** The client disables that failure, so Jackson grows, clears or bypasses the table. Without the table it would decode through a `Reader`, which replaces malformed UTF-8.

**Test.** `StoredValuesTest.attributeNamesWithEqualHashesAreExportedAndImported`. The tester's script passes.

**Cost.** Colliding names are looked up linearly.
