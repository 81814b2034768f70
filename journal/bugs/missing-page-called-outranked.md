# A pending page, or one in a silent store, was explained as `outranked`

- **Found by** independent testers of search and of the operator's tools (models).
- **Symptom.** A page that was deleted and put again had the reason `outranked` and no pending chunks while the embedder failed. So had a workspace's only page while its text store was down.
- **Cause.** `EmbeddingStateRead` took a vector in a segment, from before the deletion, for a searchable one. And no reason described a partial response.
- **Fix.** Chunks in the embedding queue count as pending. The new reason `partial` precedes `outranked`. In a partial response, `pending` needs a store's answer that it lacks the version.
- **Test.** `DiagnosisSimulationTest.chunkThatReturnsAfterItsDeletion*` and `searchWithoutItsTextStore*`.
- **Cost.** Clients can see one more value of `reason`.
