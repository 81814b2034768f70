// Requests and responses, with the field names of the HTTP API. Versions are below 2^53, so numbers hold them exactly.

/** A JSON number that a `number` cannot hold. The client sends it as that number, also after a round trip through JSON. */
export interface NumberLiteral {
  number_literal: string;
}

export type Attributes = Record<string, string | number | NumberLiteral | boolean | string[]>;

export interface PatchFields {
  title?: string;
  readers?: string[];
  /** Replaces all attributes. Null members are dropped. */
  attributes?: Record<string, Attributes[string] | null>;
  /** The caller's own counter for the document. It makes the write safe to retry. */
  source_version?: number;
}

export interface PutFields extends PatchFields {
  text: string;
}

export interface WriteCondition {
  /** The write fails with 412 unless the document is live at this version. It makes the write safe to retry. */
  if_version?: number;
}

export type WriteOperation = { workspace_id: string; document_id: string } & WriteCondition &
  (
    | ({ op: "put" } & PutFields)
    | ({ op: "patch" } & PatchFields)
    | { op: "delete"; source_version?: number }
    | { op: "restrict"; readers: string[]; source_version?: number }
    | ({ op: "restore"; if_version?: never } & RestoreOptions & DocumentRecord)
  );

export interface RestoreOptions {
  overwrite?: boolean;
  /** A stored field or deletion is replaced only by one with a higher source version. */
  keep_changes?: boolean;
  keep_attributes?: boolean;
  if_unchanged_since?: number;
}

/** All that a backup holds of a document, or with `deleted` of a tombstone. */
export interface DocumentRecord extends Partial<PutFields> {
  document_id: string;
  deleted?: boolean;
  /** Opaque values that order later writes field by field. */
  field_sources?: Record<string, string>;
}

export interface WorkspaceEntry {
  workspace_id: string;
  state: "live" | "deleted" | "restoring";
  /** Only for a reopened workspace: the version of its latest deletion. */
  deleted_version?: number;
  document_count: number;
  chunk_count: number;
}

export interface WriteResult {
  version: number;
}

export interface Problem {
  status: number;
  code: string;
  detail: string;
  retryable: boolean;
  deleted_version?: number;
  /** With `version_mismatch` of a document: its version, or 0 if it is absent. */
  live_version?: number;
  /** With `document_overwritten`, and `version_mismatch` of a document: the latest version of its workspace. */
  committed_version?: number;
  /** With status 409: the document's highest source version, if it has one. */
  stored_source_version?: number;
  /** With status 409: the version of the document or its tombstone. */
  stored_version?: number;
}

/** `"version" in result` distinguishes an acknowledged operation from a failed one. */
export type BatchResult = { status: 200; version: number; unchanged?: true; replaced?: string[] } | Problem;

export interface DocumentEntry {
  document_id: string;
  version: number;
  source_version: number | null;
}

export interface Chunk {
  chunk_index: number;
  chunk_hash: string;
  /** An offset in the UTF-8 text, not a string index. */
  start_byte: number;
  text: string;
}

export interface Document extends DocumentEntry, Required<Omit<PatchFields, "source_version">> {
  text: string;
  chunks: Chunk[];
}

export interface Freshness {
  committed_version: number;
  searchable_version: number;
  lag_ms: number;
  /** True while `lag_ms` can omit a downtime of the cluster. */
  lag_is_lower_bound: boolean;
  /** Chunks that the embedder refuses in every form. They are not searchable. */
  rejected_chunk_count: number;
}

export interface Workspace {
  document_count: number;
  chunk_count: number;
  freshness: Freshness;
  /** The first 100 documents whose chunks `freshness.rejected_chunk_count` counts. */
  rejected_documents: { document_id: string; chunk_count: number }[];
}

type Scalar = string | number | NumberLiteral | boolean;

export type Condition =
  | Scalar
  | Scalar[]
  | (Partial<Record<"gt" | "gte" | "lt" | "lte", string | number | NumberLiteral>> & {
      prefix?: string;
      exists?: boolean;
    });

/** Conditions by attribute name, and operators, all of which must hold. */
export interface Filter {
  $and?: Filter[];
  $or?: Filter[];
  $not?: Filter;
  [attributeName: string]: Condition | Filter | Filter[] | undefined;
}

/** The gateway logs these headers with a slow search, and passes them to the embedder. */
export interface TraceHeaders {
  requestId?: string;
  traceparent?: string;
}

export type SearchMode = "vector" | "keyword" | "hybrid";

export type SearchRequest = (
  | { query: string; vector?: never; mode?: SearchMode; phrases?: never }
  | { query: string; vector?: never; mode: "keyword" | "hybrid"; phrases?: string[] }
  | { query: string; vector: number[]; mode: "hybrid"; phrases?: string[] }
  | { vector: number[]; query?: never; mode?: "vector"; phrases?: never }
) & {
  top_k?: number;
  max_hits_per_document?: number;
  /** The model of `vector`, by default `default`. */
  embedder?: string;
  principals?: string[];
  filter?: Filter;
  document_ids?: string[];
  context_chunks?: number;
  explain_document_id?: string;
  min_version?: number;
  exact?: boolean;
  timeout_ms?: number;
};

export interface Hit extends Chunk {
  document_id: string;
  version: number;
  title: string;
  attributes: Attributes;
  score: number;
  /** With `context_chunks`: the text around the hit, at the hit's version. */
  context?: { start_byte: number; text: string };
}

export interface Explanation {
  reason: "absent" | "readers" | "filter" | "pending" | "rejected" | "partial" | "outranked" | "returned";
  detail: string;
  version?: number;
  /** The deletion of the document or of its workspace. */
  deleted_version?: number;
  chunk_count?: number;
  /** Absent, like `rejected_chunk_count`, unless the vector store has answered for `version`. */
  pending_chunk_count?: number;
  rejected_chunk_count?: number;
}

export interface SearchResponse {
  hits: Hit[];
  freshness: Freshness;
  partial: boolean;
  /** The model of the query and of all hits. Null in the mode keyword. */
  embedder: string | null;
  explanation?: Explanation;
  /** The header `X-Request-Id`. */
  request_id?: string;
  /** The header `Server-Timing`: the milliseconds of each phase. */
  server_timing?: Record<string, number>;
}

export type Store = "log" | "text" | "metadata" | "vector";

export interface ClusterStatus {
  /** Empty in a healthy cluster. A gateway of release 0.2.0 omits it. */
  problems?: { kind: string; severity: "warning" | "critical"; count: number; summary: string; detail: string }[];
  cluster_version: number | null;
  nodes: {
    name: string;
    roles: (Store | "gateway")[];
    state: string;
    version: string | null;
    max_cluster_version: number | null;
    quarantined_replicas: string[];
  }[];
  failure_domains: { name: string; survives_loss: boolean; detail: string | null }[];
  shards: {
    store: Store;
    shard_id: string | number;
    epoch: number;
    start_key: string;
    end_key: string | null;
    leader: string | null;
    replicas: {
      node: string;
      state: string;
      applied_version: number;
      log_term: number;
      log_index: number;
      fenced: boolean;
    }[];
  }[];
}

export interface Operation {
  state: "running" | "succeeded" | "failed";
  detail: string;
  progress: number;
  remaining_seconds: number | null;
  result?: {
    checked_document_count: number;
    missing_count: number;
    orphaned_count: number;
    mismatched_count: number;
    pending_chunk_count: number;
    rejected_chunk_count: number;
    rejected_documents: { workspace_id: string; document_id: string; chunk_count: number }[];
  } | null;
}

export interface ApiKey {
  key_id: string;
  name: string;
  scopes: ("read" | "write" | "admin")[];
  workspace_ids: string[];
  revoked: boolean;
}

/** Times are in ISO 8601, and null without a restore point. */
export interface BackupStatus {
  state: "disabled" | "starting" | "running" | "failing" | "foreign";
  url: string | null;
  detail: string;
  oldest_time: string | null;
  newest_time: string | null;
  lag_ms: number;
  vector_lag_ms: number;
  size_bytes: number;
}

/** Without `workspace_id` it restores the whole cluster. `from` is required unless `cancel` is set. */
export interface RestoreRequest {
  from?: string;
  at?: string;
  take_over?: boolean;
  skip_vectors?: boolean;
  workspace_id?: string;
  as?: string;
  overwrite?: boolean;
  cancel?: boolean;
}

export type UsageMeasure = "chunks" | "searches" | "writes" | "cpu" | "refusals";

export interface TopWorkspaces {
  workspaces: { workspace_id: string; value: number }[];
  /** True if a node did not report its part of the rates. */
  partial: boolean;
}

/** Null is unlimited. */
export interface WorkspaceLimits {
  searches_per_second: number | null;
  writes_per_second: number | null;
  max_chunks: number | null;
}
