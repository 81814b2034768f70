# The testers' scripts and the mutations, run again

A model ran both on a shared machine of 32 cores, once each.

## Scripts

Independent testers (models) showed most bugs of release `e4d6857` with 65 scripts, each of which starts real processes. They are not in this repository.
All ran on `f08ded34`. **62 pass.** Three fail as written, and copies that still cause their faults passed on `43abf57f`:

| Script | Why it fails |
|---|---|
| [A WAL entry that is damaged on two disks](bugs/damaged-wal-entry-cuts-log.md) | It waits for a put, which is refused until an operator accepts the loss of that entry |
| [An import's resend after a reopening](bugs/import-resend-applies-twice.md) | It delays the first request, which no longer has the page |
| [A revocation during a gateway's pause](bugs/revoked-key-accepted.md) | It requires 200 while the gateway is paused, and gets 504 |

Some scripts time a fault by a file name or a log line. For the 62 we read the verdict, and did not check that each fault still meets its moment.
One more script, about the default delay of erasure, needs `faketime` and was not run.

## Mutations

`bin/test-mutations` detected all 31 on `f08ded34`. None needed a repair.

## After the redesigns of 0.2.0

On `9a1e1e8d`, `bin/test-mutations` detected all 46 mutations. Of 74 scripts, which now include nine about availability, 70 pass. Three are those above, and fail in the same way.
The fourth waits for a Lucene segment, which no longer exists, so its setup fails. Again we read only the verdicts.
The script of a search flood passed although fair shares were not built yet, so on this busy machine it proves nothing.

## After the new write path

On `5fabbf0b`, `bin/test-mutations` detected all 46 mutations. They still applied after the package moves. Of 88 scripts, 84 pass, and the same four fail for the same reasons.

Seven of the nine about availability passed only in a second run. In the first, three clusters and a build shared four cores: six timed out in their setup, and the search flood missed its limit with a p99 of 749 ms.
The second run had one cluster at a time. For about 50 scripts we read the last figures beside the verdict, which is no proof that each fault met its moment.

## The four failing scripts

A second reader (a model) confirmed that all four are wrong as written, and ran three of their faults on real processes after release 0.2.0, with proof that each occurred:

| Script | Fault | Result |
|---|---|---|
| Damaged WAL entry | One bit flipped on each of three disks | 503 names the entry. After `recover --partition`, only that write is lost, and versions rise |
| Import's resend | The proxy withholds the response of the request that has the page, which a read finds before the reopening | The resend is refused, and the page stays absent |
| Revocation | Eight pauses of 0.6 to 7.6 s, ended by a timer | Each 200 follows the pause, and every put with the key gets 401 |

The fourth needs Lucene's separate directory, which is gone. The triggers of the other 84 scripts were not proved again.

## Seeds

`MembershipFaultsSimulationTest` passed seeds 3001 to 4000 on `a61104db`.
