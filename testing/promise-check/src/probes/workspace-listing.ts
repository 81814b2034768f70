/** The listing has each workspace once, with the state and counts that a read of it returns. */
import { forEachConcurrently } from "../run/wait.js";
import type { ProbeClient } from "./probe-client.js";

interface Counts {
  document_count: number;
  chunk_count: number;
}

export async function probeWorkspaceListing(client: ProbeClient, expectedIds: string[]): Promise<void> {
  const entries = await client.readPages<{ workspace_id: string; state: string } & Counts>(
    "workspaces",
    "workspaces",
    Math.ceil(expectedIds.length / 40),
  );
  const listedIds = entries.map((entry) => entry.workspace_id).sort();
  client.recordComparison("workspace-listing", "the list of IDs", [...expectedIds].sort(), listedIds);
  await forEachConcurrently(entries, async ({ workspace_id, state, document_count, chunk_count }) => {
    const { status, body } = await client.sendUntilDecided<Counts>(
      "GET",
      `workspaces/${encodeURIComponent(workspace_id)}`,
    );
    const expected = status === 410 ? ["deleted", 0, 0] : ["live", body.document_count, body.chunk_count];
    client.recordComparison("workspace-listing", workspace_id, expected, [state, document_count, chunk_count]);
  });
}
