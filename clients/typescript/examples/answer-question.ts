// Answers a question with the best sentences of the search hits, and cites the page and version of each.
// An assistant would pass the same numbered hits to a language model instead of selecting sentences.
import { type Hit, WorthwiseClient } from "../src/index.js";

const [workspaceId, question, ...principals] = process.argv.slice(2);
const { WORTHWISE_URL: url, WORTHWISE_API_KEY: apiKey } = process.env;
if (!workspaceId || !question || !url || !apiKey) {
  console.error(
    "usage: WORTHWISE_URL=URL WORTHWISE_API_KEY=KEY node answer-question.js WORKSPACE QUESTION [PRINCIPAL...]",
  );
  process.exit(2);
}

function extractWords(text: string): Set<string> {
  return new Set(text.toLowerCase().match(/[\p{L}\p{N}]{4,}/gu));
}

function selectSentence(hit: Hit, questionWords: Set<string>) {
  const candidates = hit.text.split(/(?<=[.!?])\s+|\n\s*\n/).map((sentence) => {
    const matchCount = [...extractWords(sentence)].filter((word) => questionWords.has(word)).length;
    return { hit, sentence, matchCount };
  });
  return candidates.reduce((best, next) => (next.matchCount > best.matchCount ? next : best));
}

/** Pages are untrusted, so their control characters must not reach the terminal. */
function printLine(line: string): void {
  console.log(line.replace(/\p{Cc}+/gu, " "));
}

const client = new WorthwiseClient({ gateways: url.split(","), apiKey });
const response = await client.searchWorkspace(workspaceId, {
  query: question,
  top_k: 3,
  principals: ["*", ...principals],
});
const quotes = response.hits
  .map((hit) => selectSentence(hit, extractWords(question)))
  .filter((quote) => quote.matchCount > 0);

printLine(quotes.map((quote, index) => `${quote.sentence.trim()} [${index + 1}]`).join(" ") || "No page answers that.");
for (const [index, { hit }] of quotes.entries()) {
  printLine(`[${index + 1}] ${hit.title} (${hit.document_id}, version ${hit.version}, byte ${hit.start_byte})`);
}
if (response.partial || response.freshness.lag_ms > 0) {
  printLine(`Some text may be missing: partial=${response.partial}, lag_ms=${response.freshness.lag_ms}.`);
}
