import type { Recorder } from "../record.js";
import type { ClusterApi } from "./cluster-api.js";
import { waitUntil } from "./wait.js";

/** Starts a split, and returns a function that waits for its end and records it. */
export async function startSplit(
  cluster: ClusterApi,
  recorder: Recorder,
  store: string,
  workspaceId: string,
): Promise<() => Promise<void>> {
  recorder.logFault(`split ${store} of ${workspaceId}`);
  // A new controller leader lists a partition's store shards only once that partition has reported them.
  const getShards = () =>
    waitUntil(`the status lists the ${store} shards of ${workspaceId}`, async () => {
      const shards = await cluster.getShards(workspaceId);
      return shards.some((shard) => shard.store !== "log") && shards;
    });
  const before = await getShards();
  const operationId = await cluster.startOperation("splits", { store, workspace_id: workspaceId });
  return async () => {
    const status = await cluster.waitForOperation(operationId);
    const after = await getShards();
    recorder.appendNote("split", { store, workspaceId, status, before, after });
  };
}
