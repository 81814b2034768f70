import assert from "node:assert/strict";
import { test } from "node:test";
import { type CheckName, runChecks } from "../src/checks/index.js";
import { canMatchQuery } from "../src/checks/keywords.js";
import { type Exchange, NO_RESPONSE, type RecordEvent } from "../src/record.js";
import { createHit, createValidRecord, FIRST, REMOVED, SECOND } from "./valid-record.js";

type ValidRecord = ReturnType<typeof createValidRecord>;
type Edit = (record: ValidRecord) => unknown;

const assign = <T extends object>(target: T | undefined, fields: Partial<T>) => Object.assign(target as T, fields);

function setStatus(exchange: Exchange, status: number, code = "unavailable"): void {
  const problem = status === NO_RESPONSE ? undefined : { status, code, detail: "", retryable: false };
  assign(exchange, { status, body: undefined, problem });
}

/** Makes version 30 a patch after a timed-out put, so that its text can be that of `FIRST` or of `SECOND`. */
function insertPatchAfterTimeout(record: ValidRecord): void {
  const { putSecond } = record;
  const request = { ...putSecond.request, title: "timed out", if_version: undefined };
  const timedOutPut = { ...putSecond, request, startMs: putSecond.startMs - 20, endMs: putSecond.startMs - 10 };
  setStatus(timedOutPut, NO_RESPONSE);
  Object.assign(record, { timedOutPut });
  assign(putSecond.request, { op: "patch", text: undefined, if_version: undefined });
}

/** Each response matches a possible text of version 30, but no text matches them all. */
const CONTRADICTORY_RESPONSES: Record<string, Edit> = {
  "two reads of one version with different texts": (record) => {
    insertPatchAfterTimeout(record);
    const body = { ...SECOND, text: FIRST.text, chunks: FIRST.chunks };
    Object.assign(record, { secondRead: { ...record.finalPage, body } });
  },
  "a hit that contradicts a read of its version": (record) => {
    insertPatchAfterTimeout(record);
    record.searchLagging.body.hits.push({ ...createHit(FIRST, 1), version: 30, title: SECOND.title });
  },
};

function getFailedChecks(editRecord: Edit): CheckName[] {
  const record = createValidRecord();
  editRecord(record);
  const reports = runChecks(Object.values(record) as RecordEvent[], true);
  return [...reports].filter(([, report]) => report.violations.length > 0).map(([name]) => name);
}

/** For each check, edits of the valid record that it must reject. The type makes a check without an entry an error. */
const VIOLATIONS: Record<CheckName, Record<string, Edit>> = {
  corpus: { "a missing document": (record) => assign(record.corpus, { actual: { missing: ["page"] } }) },
  "small-workspaces": { "a deleted document": (record) => assign(record.smallWorkspaces, { actual: ["note"] }) },
  throttling: { "a refused put with an effect": (record) => assign(record.throttling, { actual: false }) },
  "continuous-backup": { "a differing record": (record) => assign(record.continuousBackup, { actual: ["page"] }) },
  "model-change": { "the former model": (record) => assign(record.modelChange, { actual: "default" }) },
  "certificate-reload": { "the former certificate": (record) => assign(record.certificate, { actual: "old" }) },
  phrases: {
    "a hit without the phrase": (record) => record.searchRestricted.body.hits.push(createHit(FIRST, 1)),
    "another ending": (record) => assign(record.searchRestricted.request.search, { phrases: ["alph"] }),
  },
  "document-ids": {
    "another document": (record) => assign(record.searchRestricted.request.search, { document_ids: [] }),
  },
  contexts: {
    "no context": (record) => assign(record.searchRestricted.body.hits[0], { context: undefined }),
    "the text of another version": (record) =>
      assign(record.searchRestricted.body.hits[0]?.context, { text: SECOND.text }),
  },
  "keyword-ranking": {
    "a common term before a rare one": (record) => assign(record.ranking, { actual: ["common", "rare"] }),
  },
  "hybrid-matches": {
    "a chunk without the term before a match": (record) => assign(record.hybridMatches, { actual: ["Decoy"] }),
  },
  "keyword-matches": {
    "a hit without a query term": (record) => record.searchKeyword.body.hits.push(createHit(FIRST, 1)),
    "a hybrid hit with neither text nor a matching title": (record) =>
      assign(record.searchTitleOnly.request.search, { query: "alpha" }),
  },
  "hits-per-document": {
    "a second hit": (record) => record.searchLimited.body.hits.push(createHit(FIRST, 1)),
  },
  "ordered-writes": {
    "outdated readers": (record) => assign(record.ordered, { actual: { title: "new", readers: ["*"] } }),
  },
  reopening: { "a second effect": (record) => assign(record.reopening, { actual: true }) },
  "workspace-listing": { "a duplicate": (record) => assign(record.workspaceListing, { actual: ["probe", "w", "w"] }) },
  backup: { "a lost tombstone": (record) => assign(record.backup, { actual: { status: 200, fields: {} } }) },
  erasure: { "a file with removed text": (record) => assign(record.erasure, { actual: ["file"] }) },
  "rejected-chunks": { "a missing count": (record) => assign(record.rejected, { actual: {} }) },
  durability: {
    "a lost edit": (record) => assign(record.finalPage, { body: FIRST }),
    "a lost document": (record) => setStatus(record.finalPage, 404),
    "an unreadable document": (record) => setStatus(record.finalPage, 503),
  },
  convergence: {
    "an orphaned row": (record) => assign(record.verification.status.result, { orphaned_count: 1 }),
    "a workspace that stays partial": (record) => assign(record.finalSearch.body, { partial: true }),
  },
  "version-order": {
    "a decreasing version": (record) => assign(record.deleteRemoved.body, { version: 15 }),
    "a version used twice in one batch": (record) => assign(record.batch.body.results[1], { version: 50 }),
  },
  "at-most-once": {
    "a retry with a new version": (record) => assign(record.feedRetry.body, { version: 41 }),
    "one put at two versions": (record) => assign(record.finalPage.body, { version: 60 }),
  },
  "refused-writes": {
    "a visible write that got 503": (record) => setStatus(record.putSecond, 503),
    "a title that nobody wrote": (record) => assign(record.finalPage.body, { title: "other" }),
  },
  "conditional-writes": {
    "a write over another version": (record) => assign(record.putSecond.request, { if_version: 9 }),
    "412 for the live version": (record) => assign(record.mismatch.request, { if_version: 30 }),
    "a patch of an absent document": (record) => assign(record.putRemoved.request, { op: "patch" }),
  },
  "source-versions": {
    "an accepted lower value": (record) =>
      assign<Exchange>(record.feedStale, { status: 200, body: { version: 45 }, problem: undefined }),
    "a refused higher value": (record) => assign(record.feedStale.request, { source_version: 3 }),
    "a stale code for a conflict": (record) =>
      assign(record.feedStale.request, { op: "put", title: "other", text: "other", source_version: 2 }),
    "a conflict for a retry": (record) => setStatus(record.feedRetry, 409, "source_version_conflict"),
  },
  "batch-order": {
    "reordered operations": (record) => record.batch.body.results.reverse(),
    "a missing result": (record) => record.batch.body.results.pop(),
  },
  "backlog-bound": {
    "a refused delete": (record) => setStatus(record.probeDelete, 429, "backlog_full"),
    "a refusal below the bound": (record) => assign(record.probe, { bound: 2 }),
    "a put above the bound": (record) => assign(record.probe, { bound: 0 }),
    "no refusal": (record) => setStatus(record.probeRefused, 503),
  },
  "workspace-deletion": {
    "404 in a deleted workspace": (record) => setStatus(record.readWhileDeleted, 404),
    "a write without reopening": (record) => setStatus(record.reopenWorkspace, 503),
    "410 after reopening": (record) => assign(record.readWhileDeleted, { startMs: 9000, endMs: 9050 }),
  },
  "linearizable-reads": {
    "an old version": (record) => assign(record.getFirst, { startMs: 9000, endMs: 9050 }),
    "404 for a live document": (record) => setStatus(record.getFirst, 404),
  },
  "read-content": {
    "the text of another version": (record) => assign(record.finalPage.body, { text: FIRST.text }),
    "other readers": (record) => assign(record.finalPage.body, { readers: [] }),
  },
  chunks: {
    "uncovered text": (record) => record.getFirst.body.chunks.pop(),
    "two hashes of one text": (record) => assign(record.finalPage.body.chunks[0], { chunk_hash: "d".repeat(32) }),
  },
  listings: {
    "a missing document": (record) => record.listing.body.documents.pop(),
    "an old version": (record) => assign(record.listing.body.documents[0], { version: 10 }),
    "a deleted document": (record) => record.listing.body.documents.push(REMOVED),
    "a document that fails the filter": (record) => assign(record.listing.request, { filter: { size: 2 } }),
    "a repeated document": (record) => record.listing.body.documents.push(SECOND),
  },
  "workspace-counts": { "an extra chunk": (record) => assign(record.counts.body, { chunk_count: 3 }) },
  "no-deleted-hit": {
    "a deleted document": (record) => record.searchFirst.body.hits.push(createHit(REMOVED, 0)),
    "a deleted workspace": (record) => assign(record.deleteWorkspace.body, { version: 12 }),
    "a timed-out delete that a read saw": (record) => {
      setStatus(record.deleteRemoved, NO_RESPONSE);
      assign(record.finalRemoved, { startMs: record.deleteRemoved.endMs, endMs: record.deleteRemoved.endMs + 1 });
      record.searchFirst.body.hits.push(createHit(REMOVED, 0));
    },
  },
  "no-stale-hit": {
    "a version before an acknowledged one": (record) =>
      assign(record.searchLagging.body, { hits: [createHit(FIRST, 0)] }),
    "a version before one that a search saw": (record) => {
      setStatus(record.putSecond, NO_RESPONSE);
      assign(record.finalSearch.body, { hits: [createHit(FIRST, 0)] });
    },
  },
  "hit-content": {
    "an empty hit in the mode vector": (record) => assign(record.searchTitleOnly.request.search, { mode: "vector" }),
    "an empty hit of a document with text": (record) => assign(record.searchTitle.body.hits[0], { text: "" }),
    "an old chunk at the new version": (record) =>
      record.searchLagging.body.hits.push({ ...createHit(FIRST, 1), version: 30, title: SECOND.title }),
    "an old title": (record) => assign(record.searchLagging.body.hits[0], { title: FIRST.title }),
  },
  "version-text": {
    "a read with a trailing space": (record) => assign(record.finalPage.body, { text: `${SECOND.text} ` }),
    "a read with other line endings": (record) => assign(record.finalPage.body, { text: "alpha\r\n\r\ngamma" }),
    "a read with a moved paragraph": (record) => assign(record.finalPage.body, { text: "gamma\n\nalpha" }),
    "a hit with a replaced paragraph": (record) => assign(record.finalSearch.body.hits[1], { text: "beta" }),
    "a hit at another offset": (record) => assign(record.finalSearch.body.hits[1], { start_byte: 6 }),
    ...CONTRADICTORY_RESPONSES,
  },
  readers: { "a revoked reader": (record) => assign(record.putSecond.request, { readers: ["user:ann"] }) },
  filters: {
    "a negated match": (record) => assign(record.searchFirst.request.search, { filter: { $not: { size: 1 } } }),
    "no matching alternative": (record) =>
      assign(record.searchFirst.request.search, {
        filter: { $or: [{ size: { prefix: "1" } }, { size: { exists: false } }] },
      }),
    "a coerced type": (record) => assign(record.searchFirst.request.search, { filter: { size: "1" } }),
    "a missing attribute": (record) => assign(record.searchFirst.request.search, { filter: { age: { lt: 9 } } }),
  },
  "unique-hits": {
    "a repeated chunk": (record) => record.searchFirst.body.hits.push(createHit(FIRST, 1)),
    "two versions of a document": (record) => record.searchLagging.body.hits.push(createHit(FIRST, 1)),
  },
  scores: {
    "an inaccurate score": (record) => assign(record.searchFirst.body.hits[1], { score: 0.62 }),
    "the scores of another model": (record) => assign(record.searchFirst.body, { embedder: "second" }),
    "ascending scores": (record) => record.searchFirst.body.hits.reverse(),
  },
  completeness: {
    "a missing phrase match": (record) => record.searchRestricted.body.hits.pop(),
    "a missing keyword match": (record) => record.searchKeyword.body.hits.pop(),
    "a missing chunk under a matching title": (record) => record.searchTitle.body.hits.pop(),
    "a hybrid response with only the keyword matches": (record) => record.searchHybrid.body.hits.pop(),
    "a missing document without text": (record) => record.searchTitleOnly.body.hits.pop(),
    "a document below max_hits_per_document": (record) => record.searchLimited.body.hits.pop(),
    "a missing chunk": (record) => record.searchFirst.body.hits.pop(),
    "a missing unchanged chunk of a pending edit": (record) => record.searchLagging.body.hits.pop(),
    "a missing chunk that a concurrent put keeps": (record) => {
      assign(record.putSecond, { startMs: record.searchFirst.endMs - 1 });
      record.searchFirst.body.hits.shift();
    },
    "an overstated searchable_version": (record) =>
      assign(record.searchLagging.body.freshness, { searchable_version: 30, lag_ms: 0 }),
    "a missing chunk after a timed-out delete that a later read rules out": (record) => {
      assign(record.mismatch.request, { if_version: undefined });
      setStatus(record.mismatch, NO_RESPONSE);
      record.finalSearch.body.hits.pop();
    },
  },
  "exact-ranking": {
    "the worse chunk of a limited document": (record) =>
      assign(record.searchLimited.body, { hits: [createHit(FIRST, 1)] }),
    "a worse hit": (record) => assign(record.searchExact.body, { hits: [createHit(FIRST, 1)] }),
  },
  freshness: {
    "an old committed_version": (record) => assign(record.searchLagging.body.freshness, { committed_version: 26 }),
    "no lag between different versions": (record) => assign(record.searchLagging.body.freshness, { lag_ms: 0 }),
  },
  "min-version": { "an early answer": (record) => assign(record.searchLagging.request.search, { min_version: 30 }) },
  "lag-lower-bound": { "an understated lag": (record) => assign(record.searchLagging.body.freshness, { lag_ms: 1 }) },
  "lag-upper-bound": { "an overstated lag": (record) => assign(record.searchLagging.body.freshness, { lag_ms: 6000 }) },
  "searchable-delay": { "a timeout": (record) => setStatus(record.searchFirst, 503, "version_not_searchable") },
  "embedding-reuse": { "a repeated embedding": (record) => assign(record.usage, { countAfter: 4 }) },
  splits: {
    "an unchanged epoch": (record) => assign(record.split.after[1], { epoch: 1 }),
    "a failed operation": (record) => assign(record.split.status, { state: "failed" }),
    "no new shard": (record) => assign(record.split, { after: record.split.before }),
  },
  errors: {
    "429 without Retry-After": (record) => delete record.probeRefused.headers["retry-after"],
    "an internal error": (record) => setStatus(record.mismatch, 500, "internal_error"),
  },
};

/** Edits that change the record but break no promise. */
const ALLOWED_EDITS: Record<string, Edit> = {
  "a timed-out put that took effect": (record) => setStatus(record.putSecond, NO_RESPONSE),
  "a patch after a timed-out put": insertPatchAfterTimeout,
  "a timed-out delete that took effect": (record) => setStatus(record.deleteRemoved, NO_RESPONSE),
  "a timed-out delete that had no effect": (record) => {
    assign(record.mismatch.request, { if_version: undefined });
    setStatus(record.mismatch, NO_RESPONSE);
  },
  "a missing hit in a partial response": (record) => assign(record.searchFirst.body, { hits: [], partial: true }),
  "a missing chunk during a concurrent put that replaces it": (record) => {
    assign(record.putSecond, { startMs: record.searchFirst.endMs - 1 });
    record.searchFirst.body.hits.pop();
  },
  "the old version during a concurrent put": (record) => {
    assign(record.putSecond, { startMs: record.searchFirst.startMs - 1 });
  },
};

test("the valid record passes and exercises every check", () => {
  for (const [name, report] of runChecks(Object.values(createValidRecord()) as RecordEvent[], true)) {
    assert.deepEqual(report.violations, [], name);
    assert.ok(report.assertionCount > 0, `${name} has no assertion`);
  }
});

for (const [name, editsByDescription] of Object.entries(VIOLATIONS)) {
  for (const [description, editRecord] of Object.entries(editsByDescription)) {
    test(`${name} rejects ${description}`, () => assert.ok(getFailedChecks(editRecord).includes(name as CheckName)));
  }
}

for (const [description, editRecord] of Object.entries(CONTRADICTORY_RESPONSES)) {
  test(`only version-text rejects ${description}`, () =>
    assert.deepEqual(getFailedChecks(editRecord), ["version-text"]));
}

for (const [description, editRecord] of Object.entries(ALLOWED_EDITS)) {
  test(`every check accepts ${description}`, () => assert.deepEqual(getFailedChecks(editRecord), []));
}

test("a stem can match only at the end of a word", () =>
  assert.deepEqual(
    ["résum🚀s", "rèsumé", "résumx", "résu"].map((text) => canMatchQuery("résumé", text)),
    [true, true, false, false],
  ));
