/** The backup that was written during the faults is intact, and a workspace restored from it has the same records. */
import { isDeepStrictEqual } from "node:util";
import type { LocalCluster } from "../run/cluster.js";
import type { ProbeClient } from "./probe-client.js";

async function runOperation(client: ProbeClient, path: string, body: object): Promise<void> {
  const { state, detail } = await client.cluster.waitForOperation(await client.cluster.startOperation(path, body));
  client.recordComparison("continuous-backup", `${path} (${detail})`, "succeeded", state);
}

async function readRecords(client: ProbeClient, workspaceId: string): Promise<Map<string, object>> {
  const records = await client.readPages<{ document_id: string }>(`workspaces/${workspaceId}/records`, "records", 1000);
  return new Map(records.map((record) => [record.document_id, record]));
}

/** Replaces `cluster` by one that is restored from its backup. The checks of the later requests then apply to that one. */
export async function restoreCluster(client: ProbeClient, cluster: LocalCluster, from: string): Promise<void> {
  await runOperation(client, "backup/flushes", {});
  client.recorder.logFault("lose every node, and restore a new cluster");
  await cluster.replaceWithNewCluster();
  await runOperation(client, "restores", { from, take_over: true });
  await cluster.waitUntilHealthy();
}

/** Restores each of `workspaceIds` beside its original, and returns the IDs of the copies. */
export async function probeContinuousBackup(
  client: ProbeClient,
  from: string,
  workspaceIds: string[],
): Promise<string[]> {
  await runOperation(client, "backup/flushes", {});
  await runOperation(client, "backup/verifications", {});
  const copyIds: string[] = [];
  for (const workspaceId of workspaceIds) {
    const copyId = `${workspaceId}-copy`;
    await runOperation(client, "restores", { from, workspace_id: workspaceId, as: copyId });
    const [original, copy] = [await readRecords(client, workspaceId), await readRecords(client, copyId)];
    const differingIds = [...new Set([...original.keys(), ...copy.keys()])].filter(
      (id) => !isDeepStrictEqual(original.get(id), copy.get(id)),
    );
    client.recordComparison("continuous-backup", `the differing records of ${copyId}`, [], differingIds);
    copyIds.push(copyId);
  }
  return copyIds;
}
