/** Checks of the hits that searches must not omit, and of the lag that they report. */
import type { Change } from "../document-history.js";
import { getOrCreate, type History, type WorkspaceHistory } from "../history.js";
import type { Answered } from "../record.js";
import { findLastSortedIndex } from "../watermark.js";
import { type Report, WHOLE_RECORD } from "./check.js";
import { groupHitsByDocument, SCORE_TOLERANCE } from "./hits.js";
import { createMatchPattern, mustMatchPhrase, usesKeywords } from "./keywords.js";
import { matchesFilter, matchesPrincipals } from "./visibility.js";

/** Covers the rounding of `lag_ms` and the drift between the wall clock and the monotonic clock. */
const CLOCK_TOLERANCE_MS = 10;
const MAX_HEALTHY_LAG_MS = 5000;

/**
 * Yields each chunk that was present and visible in every state that its document can have had from
 * `searchable_version` until the response. This includes the unchanged chunks of a page whose edit is pending.
 * `committed_version` is no upper bound: a search may reflect a concurrent delete with a higher version.
 * In the mode `keyword`, the chunk or each possible title must also match. `cutoffScore` is the lowest score of a
 * document that has reached `max_hits_per_document`.
 */
function* iterateSearchableChunks(history: History, { request, body, endMs }: Answered<"search">) {
  const hitsByDocument = groupHitsByDocument(body.hits);
  const pattern = usesKeywords(request.search) ? createMatchPattern(request.search.query) : undefined;
  for (const [documentId, document] of history.getWorkspace(request.workspaceId).documents) {
    if (request.search.document_ids?.includes(documentId) === false) continue;
    const states = document.getStatesSince(body.freshness.searchable_version, endMs);
    const isVisible = states.every(
      (state) =>
        state.isLive &&
        state.readers.every((readers) => matchesPrincipals(request.search, readers)) &&
        state.attributes.every((attributes) => matchesFilter(request.search.filter, attributes)),
    );
    if (!isVisible) continue;
    const texts = new Set(states.flatMap((state) => state.texts));
    const hits = hitsByDocument.get(documentId) ?? [];
    const cutoffScore = hits.length === request.search.max_hits_per_document ? hits.at(-1)?.score : undefined;
    const isTitleMatch = states.every((state) => state.titles.every((title) => pattern?.test(title)));
    const textPhrases = (request.search.phrases ?? []).filter(
      (phrase) => !states.every((state) => state.titles.every((title) => mustMatchPhrase(phrase, title))),
    );
    if (isTitleMatch && textPhrases.length === 0 && texts.size === 1 && texts.has("")) {
      const name = `the title of ${document.name} (from version ${states[0]?.version})`;
      yield { name, text: "", isReturned: hits.length > 0, cutoffScore };
    }
    const [firstChunks = [], ...otherChunks] = [...texts].map((text) => history.chunksByText.get(text) ?? []);
    for (const { chunk_hash, text } of firstChunks) {
      if (!otherChunks.every((chunks) => chunks.some((chunk) => chunk.chunk_hash === chunk_hash))) continue;
      if (request.search.mode === "keyword" && !isTitleMatch && !pattern?.test(text)) continue;
      if (!textPhrases.every((phrase) => mustMatchPhrase(phrase, text))) continue;
      const name = `chunk ${chunk_hash} of ${document.name} (from version ${states[0]?.version})`;
      yield { name, text, isReturned: hits.some((hit) => hit.chunk_hash === chunk_hash), cutoffScore };
    }
  }
}

export function checkCompleteness(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    if (exchange.body.partial || exchange.body.hits.length >= exchange.request.search.top_k) continue;
    for (const { name, isReturned, cutoffScore } of iterateSearchableChunks(history, exchange)) {
      report.assertThat(
        isReturned || cutoffScore !== undefined,
        exchange,
        `${name} is missing from a response that is not partial`,
      );
    }
  }
}

export function checkExactRanking(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    const { exact, top_k } = exchange.request.search;
    const lastScore = exchange.body.hits[top_k - 1]?.score;
    if (!exact || exchange.body.partial || usesKeywords(exchange.request.search)) continue;
    for (const { name, text, isReturned, cutoffScore } of iterateSearchableChunks(history, exchange)) {
      const lowestScore = cutoffScore ?? lastScore;
      if (lowestScore === undefined) continue;
      const score = history.computeScore(exchange, text);
      const message = `${name} with score ${score} is missing, but the last hit has ${lowestScore}`;
      report.assertThat(isReturned || score <= lowestScore + SCORE_TOLERANCE, exchange, message);
    }
  }
}

export function checkFreshness(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    const { committed_version: committed, searchable_version: searchable, lag_ms } = exchange.body.freshness;
    const floor = history.getWorkspace(exchange.request.workspaceId).watermark.getVersionBefore(exchange.startMs);
    report.assertThat(committed >= floor, exchange, `committed_version ${committed} is below ${floor}, seen earlier`);
    report.assertThat(searchable <= committed, exchange, `searchable_version ${searchable} exceeds ${committed}`);
    const isConsistent = searchable === committed ? lag_ms === 0 : lag_ms > 0;
    report.assertThat(isConsistent, exchange, `lag_ms is ${lag_ms} for versions ${searchable} and ${committed}`);
    const areHitsCommitted = exchange.body.hits.every((hit) => hit.version <= committed);
    report.assertThat(areHitsCommitted, exchange, `a hit is newer than committed_version ${committed}`);
  }
}

export function checkMinVersion(history: History, report: Report): void {
  for (const exchange of history.getAnswered("search")) {
    const { min_version } = exchange.request.search;
    const { searchable_version } = exchange.body.freshness;
    if (min_version === undefined) continue;
    const message = `searchable_version ${searchable_version} is below min_version ${min_version}`;
    report.assertThat(searchable_version >= min_version, exchange, message);
  }
}

/** Yields each search that lags, with the first known change above its `searchable_version`. */
function* iterateLaggingSearches(history: History) {
  const changesByWorkspace = new Map<WorkspaceHistory, Change[]>();
  for (const exchange of history.getAnswered("search")) {
    const workspace = history.getWorkspace(exchange.request.workspaceId);
    const changes = getOrCreate(changesByWorkspace, workspace, () =>
      [...workspace.documents.values()]
        .flatMap((document) => document.changes)
        .sort((left, right) => left.version - right.version),
    );
    const { searchable_version, committed_version, lag_ms } = exchange.body.freshness;
    const index = findLastSortedIndex(changes, (change) => change.version <= searchable_version);
    const oldest = changes[index + 1];
    if (oldest && oldest.version <= committed_version) yield { exchange, oldest, lagMs: lag_ms };
  }
}

export function checkLagLowerBound(history: History, report: Report): void {
  const canClocksDiffer = history.getNotes("run")[0]?.isExternal;
  for (const { exchange, oldest, lagMs } of iterateLaggingSearches(history)) {
    if (canClocksDiffer && exchange.body.freshness.lag_is_lower_bound) continue;
    const ageMs = Math.floor(exchange.startMs - oldest.seenMs);
    const message = `lag_ms is ${lagMs}, but version ${oldest.version} was at least ${ageMs} ms old`;
    report.assertThat(lagMs + CLOCK_TOLERANCE_MS >= ageMs, exchange, message);
  }
}

export function checkLagUpperBound(history: History, report: Report): void {
  for (const { exchange, oldest, lagMs } of iterateLaggingSearches(history)) {
    if (exchange.phase !== "healthy") continue;
    const ageMs = Math.ceil(exchange.endMs - oldest.write.startMs);
    const message = `lag_ms is ${lagMs}, but version ${oldest.version} was at most ${ageMs} ms old`;
    report.assertThat(lagMs <= ageMs + MAX_HEALTHY_LAG_MS, exchange, message);
  }
}

/** The workload sends a search with `min_version` as soon as that version is acknowledged. */
export function checkSearchableDelay(history: History, report: Report): void {
  const searches = history
    .getExchanges("search")
    .filter(({ phase, request }) => phase === "healthy" && request.search.min_version !== undefined);
  if (searches.length === 0) return;
  const late = searches.filter(({ status, startMs, endMs }) => status !== 200 || endMs - startMs > MAX_HEALTHY_LAG_MS);
  const message = `${late.length} of ${searches.length} edits were not searchable within ${MAX_HEALTHY_LAG_MS} ms`;
  report.assertThat(late.length <= searches.length / 100, late[0] ?? WHOLE_RECORD, message);
}
