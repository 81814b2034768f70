/** A change of the model ends despite faults. The check `scores` compares each response with the model that it names. */
import { searchUntilComplete } from "./keyword-ranking.js";
import type { ProbeClient } from "./probe-client.js";

export const SECOND_EMBEDDER = { name: "second", dimensions: 48 };
export const SECOND_EMBEDDER_SETTINGS = [`embedders.${SECOND_EMBEDDER.name}.dimensions=${SECOND_EMBEDDER.dimensions}`];
/** Low enough for the change to span several faults. */
const MAX_CHUNKS_PER_SECOND = 40;

/** Starts the change, and returns a function that lifts its rate limit and waits for its end. */
export async function startModelChange(client: ProbeClient, workspaceIds: string[]): Promise<() => Promise<void>> {
  const { cluster, recorder } = client;
  const embedder = SECOND_EMBEDDER.name;
  recorder.logFault("change the model");
  const operationId = await cluster.startOperation("reembeddings", {
    embedder,
    max_chunks_per_second: MAX_CHUNKS_PER_SECOND,
  });
  return async () => {
    if ((await cluster.getOperation(operationId)).state === "running") {
      recorder.logFault("lift the rate limit of the model change");
      await cluster.callGateway(
        "POST",
        "admin/reembeddings",
        { embedder, max_chunks_per_second: 1_000_000 },
        { timeoutMs: 15_000 },
      );
    }
    const { state, detail } = await cluster.waitForOperation(operationId);
    client.recordComparison("model-change", `the operation (${detail})`, "succeeded", state);
    for (const workspaceId of workspaceIds) {
      const body = await searchUntilComplete(client, encodeURIComponent(workspaceId), { query: "launch", top_k: 1 });
      client.recordComparison("model-change", `the embedder of ${workspaceId}`, embedder, body.embedder);
    }
  };
}
