/** An imported export has the same documents and refuses the same late writes. */
import type { LocalCluster } from "../run/cluster.js";
import { getExpectedFields, ORDERED_WORKSPACE_ID, type OrderedWritesProbe, readFields } from "./ordered-writes.js";
import type { ProbeClient } from "./probe-client.js";

export const RESTORED_WORKSPACE_ID = "restored";

export async function probeBackup(
  client: ProbeClient,
  cluster: LocalCluster,
  { documents }: OrderedWritesProbe,
): Promise<void> {
  await client.sendUntilAnswered("DELETE", `workspaces/${ORDERED_WORKSPACE_ID}/documents/tombstone?source_version=2`);
  const lines = (await cluster.runClientCommand(["export", "--all-workspaces"]))
    .trimEnd()
    .split("\n")
    .map((line) => JSON.parse(line))
    .filter((record) => record.workspace_id === ORDERED_WORKSPACE_ID)
    .map((record) => `${JSON.stringify({ ...record, workspace_id: RESTORED_WORKSPACE_ID })}\n`);
  await cluster.runClientCommand(["import", "-"], lines.join(""));
  for (const documentId of [...documents.keys(), "tombstone"]) {
    const document = documents.get(documentId);
    const actual = await readFields(client, RESTORED_WORKSPACE_ID, documentId);
    client.recordComparison("backup", documentId, document ? getExpectedFields(document) : 404, actual);
    const [original, restored] = await Promise.all(
      [ORDERED_WORKSPACE_ID, RESTORED_WORKSPACE_ID].map(async (workspaceId) => {
        const latePut = {
          text: "late",
          title: "late",
          readers: ["late"],
          source_version: (document?.sourceVersion ?? 2) - 1,
        };
        const { status } = await client.sendUntilDecided(
          "PUT",
          `workspaces/${workspaceId}/documents/${documentId}`,
          latePut,
        );
        return { status, fields: await readFields(client, workspaceId, documentId) };
      }),
    );
    client.recordComparison("backup", `${documentId} after a late put`, original, restored);
  }
}
