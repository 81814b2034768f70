/** A small record that keeps every promise and exercises every check. Its requests do not overlap. */
import type {
  Chunk,
  Document,
  Endpoints,
  Exchange,
  Hit,
  Kind,
  Note,
  Notes,
  Operation,
  Phase,
  ProbeName,
  SearchRequest,
  Shard,
} from "../src/record.js";

const HASH_DIGITS: Record<string, string> = { alpha: "a", beta: "b", gamma: "c" };
const workspaceId = "w";

function createChunks(text: string): Chunk[] {
  return text.split("\n\n").map((paragraph, chunk_index) => ({
    chunk_index,
    chunk_hash: (HASH_DIGITS[paragraph] ?? "").repeat(32),
    start_byte: text.indexOf(paragraph),
    text: paragraph,
  }));
}

function createDocument(document_id: string, version: number, text: string): Document {
  const fields = { title: `title ${version}`, readers: ["*"], attributes: { size: 1 }, source_version: null };
  return { document_id, version, text, chunks: createChunks(text), ...fields };
}

export function createHit({ document_id, version, title, attributes, chunks }: Document, index: number): Hit {
  const chunk = chunks[index] as Chunk;
  const score = { alpha: 1, beta: 0.6 }[chunk.text] ?? 0;
  return { document_id, version, title, attributes, score, ...chunk };
}

function createShard(shard_id: number, epoch: number, start_key: string, end_key: string): Shard {
  return { store: "vector", shard_id, epoch, start_key, end_key, leader: null, replicas: [] };
}

export const FIRST = createDocument("page", 10, "alpha\n\nbeta");
export const SECOND = createDocument("page", 30, "alpha\n\ngamma");
export const REMOVED = createDocument("removed", 20, "beta");

const TITLE_ONLY = createDocument("empty", 1, "");

export function createValidRecord() {
  let line = 0;
  let phase: Phase = "healthy";
  const createExchange = <K extends Kind>(type: K, request: Endpoints[K]["request"], status: number): Exchange<K> => {
    line++;
    return { type, line, phase, startMs: line * 100, endMs: line * 100 + 50, request, status, headers: {} };
  };
  const answer = <K extends Kind>(type: K, request: Endpoints[K]["request"], body: Endpoints[K]["body"]) =>
    structuredClone({ ...createExchange(type, request, 200), body });
  const refuse = <K extends Kind>(type: K, request: Endpoints[K]["request"], status: number, code: string) => ({
    ...createExchange(type, request, status),
    headers: { "content-type": "application/problem+json", "retry-after": "1" } as Record<string, string>,
    problem: { status, code, detail: "", retryable: status === 429, deleted_version: status === 410 ? 5 : undefined },
  });
  const createNote = <T extends keyof Notes>(type: T, note: Notes[T]): Note<T> => ({ type, line: ++line, ...note });
  const createPut = ({ document_id, title, text, attributes }: Document): Operation => {
    return { op: "put", workspace_id: workspaceId, document_id, title, text, attributes };
  };
  const createDelete = (document_id: string): Operation => ({ op: "delete", workspace_id: workspaceId, document_id });
  const put = (document: Document, fields: Partial<Operation> = {}) =>
    answer(
      "write",
      { ...createPut(document), ...fields },
      { version: document.version, chunk_count: document.chunks.length },
    );
  const get = (document: Document) => ({
    ...answer("get", { workspaceId, documentId: document.document_id }, document),
    headers: { etag: `"${document.version}"` },
  });
  const search = (fields: Partial<SearchRequest>, hits: Hit[], searchable: number, committed: number) => {
    const lag_ms = searchable === committed ? 0 : 200;
    const freshness = { searchable_version: searchable, committed_version: committed, lag_ms };
    const request = { workspaceId, search: { query: "alpha", top_k: 10, ...fields } };
    return answer("search", request, { hits, freshness, partial: false });
  };
  const probePut = (index: number): Operation => ({
    ...createPut(createDocument(`${index}`, index, "beta")),
    workspace_id: "probe",
  });
  const feedDelete = (source_version: number): Operation => ({ ...createDelete("feed"), source_version });

  const traffic = {
    deleteWorkspace: answer("deleteWorkspace", { workspaceId }, { version: 5 }),
    readWhileDeleted: refuse("get", { workspaceId, documentId: "page" }, 410, "workspace_deleted"),
    reopenWorkspace: answer("reopenWorkspace", { workspaceId, deletedVersion: 5 }, { version: 6 }),
    putFirst: put(FIRST),
    getFirst: get(FIRST),
    putRemoved: put(REMOVED),
    getRemoved: get(REMOVED),
    deleteRemoved: answer("write", createDelete("removed"), { version: 25 }),
    searchFirst: search(
      { min_version: 25, filter: { size: { gte: 1 } } },
      [createHit(FIRST, 0), createHit(FIRST, 1)],
      25,
      25,
    ),
    searchExact: search({ top_k: 1, exact: true }, [createHit(FIRST, 0)], 25, 25),
    searchKeyword: search({ mode: "keyword" }, [createHit(FIRST, 0)], 25, 25),
    searchTitle: search({ mode: "keyword", query: "title" }, [createHit(FIRST, 0), createHit(FIRST, 1)], 25, 25),
    searchHybrid: search({ mode: "hybrid" }, [createHit(FIRST, 0), createHit(FIRST, 1)], 25, 25),
    searchLimited: search({ max_hits_per_document: 1, exact: true }, [createHit(FIRST, 0)], 25, 25),
    searchRestricted: search(
      { mode: "hybrid", phrases: ["Alpha!"], document_ids: ["page"], context_chunks: 1 },
      [{ ...createHit(FIRST, 0), context: { start_byte: 0, text: FIRST.text } }],
      25,
      25,
    ),
    putSecond: put(SECOND, { if_version: 10 }),
    searchLagging: search({}, [createHit(SECOND, 0)], 25, 30),
    mismatch: refuse("write", { ...createDelete("page"), if_version: 10 }, 412, "version_mismatch"),
    feedWrite: answer("write", feedDelete(2), { version: 40 }),
    feedRetry: answer("write", feedDelete(2), { version: 40 }),
    feedStale: refuse("write", feedDelete(1), 409, "stale_source_version"),
    batch: answer(
      "batch",
      { operations: [createDelete("feed"), createDelete("feed")] },
      { results: [50, 51].map((version) => ({ status: 200, version })) },
    ),
    probe: createNote("backlogProbe", { workspaceId: "probe", bound: 1 }),
    probeAccepted: answer("write", probePut(1), { version: 1, chunk_count: 1 }),
    probeRefused: refuse("write", probePut(2), 429, "backlog_full"),
    probeDelete: answer("write", { ...createDelete("1"), workspace_id: "probe" }, { version: 2 }),
    putTitleOnly: answer("write", { ...createPut(TITLE_ONLY), workspace_id: "titles" }, { version: 1, chunk_count: 0 }),
    usage: createNote("embedderUsage", { countBefore: 3, countAfter: 3 }),
    split: createNote("split", {
      store: "vector",
      workspaceId,
      status: { state: "succeeded" },
      before: [createShard(1, 1, "", "")],
      after: [createShard(2, 2, "", "80"), createShard(3, 2, "80", "")],
    }),
  };
  phase = "final";
  const createComparison = (probe: ProbeName, expected: unknown) =>
    createNote("comparison", { probe, subject: "page", expected, actual: expected });
  const getFreshness = (version: number) => ({ committed_version: version, searchable_version: version, lag_ms: 0 });
  return {
    ...traffic,
    finalSearch: search({}, [createHit(SECOND, 0), createHit(SECOND, 1)], 51, 51),
    finalProbeSearch: answer(
      "search",
      { workspaceId: "probe", search: { query: "alpha", top_k: 10 } },
      { hits: [], freshness: getFreshness(2), partial: false },
    ),
    searchTitleOnly: answer(
      "search",
      { workspaceId: "titles", search: { query: "title", top_k: 10, mode: "hybrid" } },
      { hits: [createHit(TITLE_ONLY, 0)], freshness: getFreshness(1), partial: false },
    ),
    finalTitleOnly: { ...get({ ...TITLE_ONLY, chunks: [] }), request: { workspaceId: "titles", documentId: "empty" } },
    finalPage: get(SECOND),
    finalRemoved: refuse("get", { workspaceId, documentId: "removed" }, 404, "not_found"),
    finalFeed: refuse("get", { workspaceId, documentId: "feed" }, 404, "not_found"),
    finalProbe: refuse("get", { workspaceId: "probe", documentId: "1" }, 404, "not_found"),
    listing: answer(
      "list",
      { workspaceId, listingId: 1, limit: 10 },
      { documents: [{ document_id: "page", version: 30, source_version: null }], next_cursor: null },
    ),
    counts: answer("getWorkspace", { workspaceId }, { document_count: 1, chunk_count: 2, freshness: getFreshness(51) }),
    verification: createNote("verification", {
      status: {
        state: "succeeded",
        result: { checked_document_count: 1, missing_count: 0, orphaned_count: 0, mismatched_count: 0 },
      },
    }),
    ordered: createComparison("ordered-writes", { title: "new", readers: ["ann"] }),
    reopening: createComparison("reopening", false),
    workspaceListing: createComparison("workspace-listing", ["probe", "w"]),
    backup: createComparison("backup", { status: 409, fields: 404 }),
    erasure: createComparison("erasure", []),
    rejected: createComparison("rejected-chunks", { rejectedCount: 1 }),
    hybridMatches: createComparison("hybrid-matches", ["Falcon"]),
    ranking: createComparison("keyword-ranking", ["rare", "common"]),
    corpus: createComparison("corpus", { missing: [] }),
    smallWorkspaces: createComparison("small-workspaces", []),
    throttling: createComparison("throttling", true),
    continuousBackup: createComparison("continuous-backup", []),
    modelChange: createComparison("model-change", "second"),
    certificate: createComparison("certificate-reload", "new"),
    alpha: createNote("embedding", { text: "alpha", vector: [1, 0] }),
    beta: createNote("embedding", { text: "beta", vector: [0.6, 0.8] }),
    gamma: createNote("embedding", { text: "gamma", vector: [0, 1] }),
  };
}
