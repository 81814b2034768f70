# Revoked keys used up the limit on keys

**Found by** an independent tester of limits (a model).

**Symptom.** After 110 keys of 1,000 workspaces each were created and revoked, no such key could be created again.

**Cause.** A revoked key kept its list of workspaces, and counted against the 4 MiB of all keys.

**Fix.** When a new key needs the space, `ApiKeyRegistry` replaces the largest revoked keys by tombstones of 54 bytes, which do not count. They
cannot be deleted, because an old disk may still have the key. Until then a revoked key stays in the listing with all its fields. Nodes cache
only the tombstone.

**Test.** `ApiKeySimulationTest.revokedKeysDoNotUseUpTheLimit`.
