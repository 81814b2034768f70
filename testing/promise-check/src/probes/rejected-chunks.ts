/** A chunk that the embedder always refuses is counted, and does not hold back `searchable_version`. */
import type { Endpoints } from "../record.js";
import type { ProbeClient } from "./probe-client.js";

export const REJECTED_WORKSPACE_ID = "rejected";
const FAILING_TEXT = "unembeddable";
const WORKSPACE_PATH = `workspaces/${REJECTED_WORKSPACE_ID}`;

/** Puts a document, and returns what a search shows once that version is searchable. */
async function putAndSearch(client: ProbeClient, documentId: string, text: string, source_version: number) {
  const { version } = await client.sendUntilAnswered<{ version: number }>(
    "PUT",
    `${WORKSPACE_PATH}/documents/${documentId}`,
    { text, source_version },
  );
  const { hits, freshness } = await client.sendUntilAnswered<Endpoints["search"]["body"]>(
    "POST",
    `${WORKSPACE_PATH}/search`,
    { query: "launch", min_version: version, timeout_ms: 60_000 },
  );
  return { texts: hits.map((hit) => hit.text).sort(), rejectedCount: freshness.rejected_chunk_count };
}

export async function probeRejectedChunks(client: ProbeClient): Promise<void> {
  await client.cluster.callEmbedder("PUT", "/config", { documents: { failing_text: FAILING_TEXT } });
  await putAndSearch(client, "accepted", "launch", 1);
  const afterPut = await putAndSearch(client, "refused", FAILING_TEXT, 1);
  client.recordComparison(
    "rejected-chunks",
    "the search after the put",
    { texts: ["launch"], rejectedCount: 1 },
    afterPut,
  );
  const afterEdit = await putAndSearch(client, "refused", "review", 2);
  client.recordComparison(
    "rejected-chunks",
    "the search after the edit",
    { texts: ["launch", "review"], rejectedCount: 0 },
    afterEdit,
  );
}
