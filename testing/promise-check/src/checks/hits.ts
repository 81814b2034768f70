/** Checks of the hits that searches returned. */
import { getOrCreate, type History } from "../history.js";
import type { Hit } from "../record.js";
import type { Report } from "./check.js";
import { canMatchPhrase, canMatchQuery, usesKeywords } from "./keywords.js";
import { includesValue } from "./reads.js";
import { matchesFilter, matchesPrincipals } from "./visibility.js";

export const SCORE_TOLERANCE = 0.01;

export function groupHitsByDocument(hits: Hit[]): Map<string, Hit[]> {
  const hitsByDocument = new Map<string, Hit[]>();
  for (const hit of hits) getOrCreate(hitsByDocument, hit.document_id, () => []).push(hit);
  return hitsByDocument;
}

function* iterateHits(history: History) {
  for (const exchange of history.getAnswered("search")) {
    for (const hit of exchange.body.hits) {
      const document = history.getDocument(exchange.request.workspaceId, hit.document_id);
      yield { exchange, hit, document, name: `the hit in ${document.name} at ${hit.version}` };
    }
  }
}

export function checkNoDeletedHit(history: History, report: Report): void {
  for (const { exchange, hit, document, name } of iterateHits(history)) {
    report.assertThat(!document.isKnownDeleted(hit.version, exchange.startMs), exchange, `${name} was deleted`);
  }
}

export function checkNoStaleHit(history: History, report: Report): void {
  for (const { exchange, hit, document, name } of iterateHits(history)) {
    const floor = document.watermark.getVersionBefore(exchange.startMs);
    report.assertThat(hit.version >= floor, exchange, `${name} is older than ${floor}, seen before the search`);
  }
}

export function checkHitContent(history: History, report: Report): void {
  for (const { exchange, hit, document, name } of iterateHits(history)) {
    const { state, write, version } = document.getChangeAtOrBefore(hit.version);
    const { chunk_index, chunk_hash, start_byte, text } = hit;
    const chunks = state.texts.flatMap((each) => history.chunksByText.get(each) ?? []);
    const matchesByField = {
      title: version === hit.version && hit.title === write.mutation.title,
      attributes: includesValue(state.attributes, hit.attributes),
      chunk:
        text === ""
          ? usesKeywords(exchange.request.search) && chunk_index === 0 && state.texts.includes("")
          : includesValue(chunks, { chunk_index, chunk_hash, start_byte, text }),
    };
    for (const [field, isMatch] of Object.entries(matchesByField)) {
      report.assertThat(isMatch, exchange, `${name} has the ${field} of another version`);
    }
  }
}

/** A hit without text has no vector, so it needs a matching title in the mode `hybrid` too, where a phrase suffices. */
export function checkKeywordMatches(history: History, report: Report): void {
  for (const { exchange, hit, name } of iterateHits(history)) {
    const { mode, query, phrases } = exchange.request.search;
    if (mode !== "keyword" && (hit.text !== "" || phrases)) continue;
    report.assertThat(canMatchQuery(query, `${hit.title} ${hit.text}`), exchange, `${name} has no term of "${query}"`);
  }
}

export function checkHitsPerDocument(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    const limit = exchange.request.search.max_hits_per_document;
    if (limit === undefined) continue;
    for (const [documentId, { length }] of groupHitsByDocument(exchange.body.hits)) {
      report.assertThat(length <= limit, exchange, `${documentId} has ${length} hits, expected at most ${limit}`);
    }
  }
}

export function checkReaders(history: History, report: Report): void {
  for (const { exchange, hit, document, name } of iterateHits(history)) {
    const { readers } = document.getChangeAtOrBefore(hit.version).state;
    const isVisible = readers.some((each) => matchesPrincipals(exchange.request.search, each));
    report.assertThat(isVisible, exchange, `${name} is not readable by the principals`);
  }
}

export function checkFilters(history: History, report: Report): void {
  for (const { exchange, hit, name } of iterateHits(history)) {
    if (!exchange.request.search.filter) continue;
    report.assertThat(
      matchesFilter(exchange.request.search.filter, hit.attributes),
      exchange,
      `${name} fails the filter`,
    );
  }
}

export function checkPhrases(history: History, report: Report): void {
  for (const { exchange, hit, name } of iterateHits(history)) {
    for (const phrase of exchange.request.search.phrases ?? []) {
      const isMatch = canMatchPhrase(phrase, hit.text) || canMatchPhrase(phrase, hit.title);
      report.assertThat(isMatch, exchange, `${name} lacks the phrase "${phrase}"`);
    }
  }
}

export function checkDocumentIds(history: History, report: Report): void {
  for (const { exchange, hit, name } of iterateHits(history)) {
    const { document_ids } = exchange.request.search;
    if (!document_ids) continue;
    report.assertThat(document_ids.includes(hit.document_id), exchange, `${name} is not in document_ids`);
  }
}

export function checkContexts(history: History, report: Report): void {
  for (const { exchange, hit, document, name } of iterateHits(history)) {
    const { context_chunks } = exchange.request.search;
    if (!context_chunks || hit.text === "") continue;
    const contexts = document.getChangeAtOrBefore(hit.version).state.texts.map((text) => {
      const chunks = (history.chunksByText.get(text) ?? []).filter(
        (chunk) => Math.abs(chunk.chunk_index - hit.chunk_index) <= context_chunks,
      );
      const [first, last] = [chunks[0], chunks.at(-1)];
      if (!first || !last) return null;
      const endByte = last.start_byte + Buffer.byteLength(last.text);
      return { start_byte: first.start_byte, text: Buffer.from(text).toString("utf8", first.start_byte, endByte) };
    });
    const message = `${name} does not have the ${context_chunks} adjacent chunks of its version as context`;
    report.assertThat(includesValue<unknown>(contexts, hit.context), exchange, message);
  }
}

export function checkUniqueHits(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    const { hits } = exchange.body;
    const keys = new Set(hits.map((hit) => hit.chunk_hash + hit.document_id));
    report.assertThat(keys.size === hits.length, exchange, "a chunk of a document appears twice");
    const versions = new Map<string, number>();
    for (const { document_id, version } of hits) {
      const isSame = getOrCreate(versions, document_id, () => version) === version;
      report.assertThat(isSame, exchange, `${document_id} appears at two versions`);
    }
  }
}

export function checkScores(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    const { top_k } = exchange.request.search;
    const { hits } = exchange.body;
    report.assertThat(hits.length <= top_k, exchange, `${hits.length} hits exceed top_k ${top_k}`);
    for (const [index, { score, text }] of hits.entries()) {
      report.assertThat(score <= (hits[index - 1]?.score ?? Infinity), exchange, `hit ${index} is out of order`);
      if (usesKeywords(exchange.request.search)) continue;
      const expected = history.computeScore(exchange, text);
      const isAccurate = Math.abs(score - expected) <= SCORE_TOLERANCE;
      report.assertThat(isAccurate, exchange, `hit ${index} has score ${score}, expected ${expected}`);
    }
  }
}
