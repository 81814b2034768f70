# `reembed` switched without vectors, or to a model that could not be queried

**Found by** an independent tester of the embedder (a model).

**How it showed.** After a restart or split, a partition switched with 60 of 2,000 chunks embedded, and its old vectors were deleted. With a query server that was down or ran another model,
the operation succeeded, and every text search got 503.

**Cause.** The switch accepted 4,096 pending chunks and a lag of 1 s. A reopened replica does not know the age of its first catch-up, so its lag started again from 0. Nothing sent a query to the new model.

**Fix.** A backfill replica reports the version through which no chunk is pending. When a backfill first seems complete, the controller notes the partition's version, and switches only once every replica has
embedded that. The lag still decides about the later edits. Within 2 s before each switch, every running gateway embeds a query and compares the reference vector.

Reading that code showed a third way: after two minutes a partition switched however many chunks the new model had rejected. It now waits above 1% and 10 chunks, and names the count.
The first version subtracted the old model's rejections. A new tester (a model) then lost 40 of 160 searchable pages, because the old model had rejected 40 others. So nothing is subtracted,
and a partition of which both models reject the same 2% waits until those pages or the server are corrected.

**Tests.** `ReembeddingSimulationTest.switchesNoPartitionWithoutItsVectorsAfterARestartOrSplit` and `switchesNoPartitionToAServerThatCannotServeIt`.

**Cost.** A status field and a procedure of cluster version 5, neither of which is stored. No partition switches while a gateway or vector node runs 0.2.0, and the operation says so.
