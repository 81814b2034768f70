# Hybrid search dropped equal keyword matches

**Found by** an independent tester of keyword search (a model).

**Symptom.** With 41 pages whose titles matched equally, none of 10 hybrid hits matched. With 39, all did.

**Cause.** The fusion assumed that a chunk outside the 40 keyword candidates scores as much as the last one. When all candidates tie, that
scales each of them to 0, the same as a chunk without any word of the query. Nearly equal scores had the same effect, so a special case
for ties would not have been a fix.

**Fix.** The unknown score lies between 0 and the last candidate's, and `FusedRanking` now assumes the middle. Later rounds are still scaled
from the last candidate, so scores keep descending. Hybrid scores change for queries with more than `top_k` + 30 keyword matches.

**Test.** `KeywordSearchApiTest.hybridSearchRanksEqualKeywordMatchesFirst`.
