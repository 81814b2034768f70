# A cluster's first searches skipped the model check

- **Found by** an independent tester of the fixes (a model), on a real node.
- **Symptom.** The query endpoint had another model than the document endpoint. The searches right after the first put had wrong scores, with status 200.
- **Cause.** A gateway has nothing to compare with until it has the controller's record, for which it polls twice a second. A search with `min_version` embeds its query even before that record exists.
- **Fix.** If such a search has hits, the gateway asks the controller for the record, and checks the reference text before it answers.
- **Test.** `EmbeddingServerTest.firstSearchOfACluster*`.
- **Cost.** Two more round trips for those searches.
- **Limit.** That check is a separate request. It is skipped if the controller does not answer within 250 ms, or the embedder fails it. A cluster can stay without a record, so searches ask the controller only for 10 s.
