/** Keyword search ranks by BM25 with the statistics of its own workspace, and needs no embedder. */
import type { Endpoints, SearchRequest } from "../record.js";
import { forEachConcurrently, waitUntil } from "../run/wait.js";
import type { ProbeClient } from "./probe-client.js";

export const RANKING_WORKSPACE_IDS = ["ranking-apple", "ranking-pear"] as const;
const COMMON_DOCUMENT_COUNT = 12;

export function searchUntilComplete(client: ProbeClient, workspaceId: string, search: SearchRequest) {
  return waitUntil(`a ${search.mode} search of ${workspaceId} is not partial`, async () => {
    const path = `workspaces/${workspaceId}/search`;
    const body = await client.sendUntilAnswered<Endpoints["search"]["body"]>("POST", path, search);
    return !body.partial && body;
  });
}

/** All texts have three words, so only the frequencies of `rareWord` and `commonWord` decide the order. */
async function compareRanking(
  client: ProbeClient,
  workspaceId: string,
  rareWord: string,
  commonWord: string,
): Promise<void> {
  const documents = [
    { id: "twice", text: `${rareWord} ${rareWord} filler` },
    { id: "once", text: `${rareWord.toUpperCase()} filler filler` },
    ...Array.from({ length: COMMON_DOCUMENT_COUNT }, (_, index) => ({
      id: `common${index}`,
      text: `${commonWord} ${commonWord} filler`,
    })),
  ];
  let min_version = 0;
  await forEachConcurrently([...documents, { id: "empty", text: "", title: "Heading" }], async ({ id, ...fields }) => {
    const path = `workspaces/${workspaceId}/documents/${id}`;
    const { version } = await client.sendUntilAnswered<{ version: number }>("PUT", path, {
      ...fields,
      source_version: 1,
    });
    min_version = Math.max(min_version, version);
  });
  const expectedTextsByQuery = { [`${commonWord} ${rareWord}`]: documents.map(({ text }) => text), headings: [""] };
  for (const [query, texts] of Object.entries(expectedTextsByQuery)) {
    const search = { query, mode: "keyword", top_k: 100, min_version } as const;
    const { hits, freshness } = await searchUntilComplete(client, workspaceId, search);
    const actual = { texts: hits.map(({ text }) => text), lagMs: freshness.lag_ms };
    client.recordComparison("keyword-ranking", `"${query}" in ${workspaceId}`, { texts, lagMs: 0 }, actual);
  }
}

/** The word that is rare in one workspace is common in the other. Every embedder call fails meanwhile. */
export async function probeKeywordRanking(client: ProbeClient): Promise<void> {
  const setErrorRate = (error_rate: number) =>
    client.cluster.callEmbedder("PUT", "/config", { documents: { error_rate }, queries: { error_rate } });
  await setErrorRate(1);
  await compareRanking(client, RANKING_WORKSPACE_IDS[0], "apple", "pear");
  await compareRanking(client, RANKING_WORKSPACE_IDS[1], "pear", "apple");
  await setErrorRate(0);
}
