/** A hybrid search for a name returns the chunks that have it, however many have an equal score. */
import { forEachConcurrently } from "../run/wait.js";
import { searchUntilComplete } from "./keyword-ranking.js";
import type { ProbeClient } from "./probe-client.js";

export const HYBRID_WORKSPACE_ID = "hybrid";
const TOP_K = 10;
/** The last count exceeds the candidates of the first round. */
const DOCUMENT_COUNTS_BY_TITLE = { Walrus: 1, Gecko: 5, Falcon: 60 };
const DECOY_COUNT = 60;

/** Titles are not embedded, so only the keyword ranking can find the matches. */
export async function probeHybridMatches(client: ProbeClient): Promise<void> {
  const titles = Object.entries({ ...DOCUMENT_COUNTS_BY_TITLE, Decoy: DECOY_COUNT }).flatMap(([title, count]) =>
    Array<string>(count).fill(title),
  );
  let min_version = 0;
  await forEachConcurrently([...titles.entries()], async ([index, title]) => {
    const path = `workspaces/${HYBRID_WORKSPACE_ID}/documents/page${index}`;
    const body = { title, text: `meeting note${index}`, source_version: 1 };
    const { version } = await client.sendUntilAnswered<{ version: number }>("PUT", path, body);
    min_version = Math.max(min_version, version);
  });
  for (const [query, count] of Object.entries(DOCUMENT_COUNTS_BY_TITLE)) {
    const search = { query, mode: "hybrid", top_k: TOP_K, min_version } as const;
    const { hits } = await searchUntilComplete(client, HYBRID_WORKSPACE_ID, search);
    const expected = Array<string>(Math.min(count, TOP_K)).fill(query);
    const actual = hits.slice(0, expected.length).map(({ title }) => title);
    client.recordComparison("hybrid-matches", `the first titles for "${query}"`, expected, actual);
  }
}
