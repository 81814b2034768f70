# Rotating large API keys exhausted the gateway's heap

**Symptom.** `GET /v1/admin/keys` sometimes failed after 140 keys of 38 KB each were created and revoked.

**Wrong guess.** The lead blamed timeouts on a busy machine. With one core for the whole cluster, and with 14 busy loops on that core, all 60 listings succeeded.
With 32 cores, the gateway's node of 1,700 MiB exited with `OutOfMemoryError` in five of eight runs. The listing only found it dead.

**Cause.** Each revocation fetched all keys, 4 MiB, to find one. By reading, the hash of that key shares the bytes of the whole response, which so stays on the heap
while the key is distributed; no heap dump was taken. Each change also put all keys into every node's next heartbeat response.

**Fix.** A revocation reads one key. A heartbeat response has only the changed keys, and revoked ones as tombstones. Concurrent listings share one response.
Charging each listing 16 MiB of the request memory was tried first. `SlowTenantSimulationTest` showed that a tenant could then keep the administrator from listing keys.

**Test.** `ApiKeySimulationTest.keysAreListedAfterARotation*` bounds the bytes by a link of 4 MB/s. Without the fix, a revocation gets 504.

**On real processes**, with that first version: no node exited in eight runs at 1,700 MiB and one at 512 MiB. Each also sent 100 concurrent listings, of which 48 to 92 got 429 and the others 200.
