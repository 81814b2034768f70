/** The record of a run: one JSON event on each line. Times are milliseconds on the recorder's monotonic clock. */
import { closeSync, createReadStream, openSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";

export type Scalar = string | number | boolean;
export type Attributes = Record<string, Scalar | string[]>;
export type Bounds = Partial<Record<"gt" | "gte" | "lt" | "lte", string | number>>;
export type Condition = Scalar | Scalar[] | Bounds | { prefix: string } | { exists: boolean };
/** `$not` has a filter, `$and` and `$or` have lists of filters, and any other member has a condition. */
export interface Filter {
  [name: string]: Condition | Filter | Filter[];
}

/** A write in the format of a batch operation. The `title` of each put and patch is unique and identifies it. */
export interface Operation {
  op: "put" | "patch" | "delete";
  workspace_id: string;
  document_id: string;
  title?: string;
  text?: string;
  readers?: string[];
  attributes?: Attributes;
  if_version?: number;
  source_version?: number;
}

export interface SearchRequest {
  query: string;
  top_k: number;
  mode?: "vector" | "keyword" | "hybrid";
  max_hits_per_document?: number;
  principals?: string[];
  filter?: Filter;
  phrases?: string[];
  document_ids?: string[];
  context_chunks?: number;
  min_version?: number;
  exact?: boolean;
  timeout_ms?: number;
}

export interface Chunk {
  chunk_index: number;
  chunk_hash: string;
  start_byte: number;
  text: string;
}

export interface ListEntry {
  document_id: string;
  version: number;
  source_version: number | null;
}

export interface Document extends ListEntry {
  title: string;
  text: string;
  readers: string[];
  attributes: Attributes;
  chunks: Chunk[];
}

export interface Hit extends Chunk {
  document_id: string;
  version: number;
  title: string;
  attributes: Attributes;
  score: number;
  context?: { start_byte: number; text: string };
}

export interface Freshness {
  committed_version: number;
  searchable_version: number;
  lag_ms: number;
  lag_is_lower_bound?: boolean;
  rejected_chunk_count?: number;
}

export interface Problem {
  status: number;
  code: string;
  detail: string;
  retryable: boolean;
  deleted_version?: number;
}

export interface Shard {
  store: string;
  shard_id: number;
  epoch: number;
  start_key: string;
  end_key: string;
  leader: string | null;
  replicas: { node: string; state: string; applied_version: number; fenced?: boolean }[];
}

export interface OperationStatus {
  state: "running" | "succeeded" | "failed";
  detail?: string;
  result?: Record<string, number>;
}

type InWorkspace = { workspaceId: string };
type Versioned = { version: number };

/** The request and the 200 response of each endpoint. */
export interface Endpoints {
  write: { request: Operation; body: Versioned & { chunk_count?: number } };
  batch: {
    request: { operations: Operation[] };
    body: { results: ({ status: number } & Partial<Versioned & Problem>)[] };
  };
  get: { request: InWorkspace & { documentId: string }; body: Document };
  list: {
    request: InWorkspace & { listingId: number; limit: number; cursor?: string; filter?: Filter };
    body: { documents: ListEntry[]; next_cursor: string | null };
  };
  search: {
    request: InWorkspace & { search: SearchRequest };
    body: { hits: Hit[]; freshness: Freshness; partial: boolean; embedder?: string | null };
  };
  getWorkspace: { request: InWorkspace; body: { document_count: number; chunk_count: number; freshness: Freshness } };
  deleteWorkspace: { request: InWorkspace; body: Versioned };
  reopenWorkspace: { request: InWorkspace & { deletedVersion: number }; body: Versioned };
}

export type Kind = keyof Endpoints;
export type Phase = "setup" | "healthy" | "faults" | "final" | "reference";

/** The `status` of a request whose connection was refused. */
export const NOT_SENT = -1;
/** The `status` of a request that timed out or lost its connection. */
export const NO_RESPONSE = 0;

export interface Exchange<K extends Kind = Kind> {
  type: K;
  /** Line number in the record, from 1. */
  line: number;
  phase: Phase;
  startMs: number;
  endMs: number;
  request: Endpoints[K]["request"];
  status: number;
  headers: Record<string, string>;
  body?: Endpoints[K]["body"];
  problem?: Problem;
}

export type Answered<K extends Kind> = Exchange<K> & { body: Endpoints[K]["body"] };

export type ProbeName =
  | "ordered-writes"
  | "reopening"
  | "workspace-listing"
  | "backup"
  | "erasure"
  | "rejected-chunks"
  | "keyword-ranking"
  | "hybrid-matches"
  | "corpus"
  | "small-workspaces"
  | "throttling"
  | "continuous-backup"
  | "model-change"
  | "certificate-reload";

/** Events other than client requests. */
export interface Notes {
  /** `isExternal` is true if the run did not control the nodes, whose clocks can then differ. */
  run: { seed: number; isExternal: boolean; skippedChecks: string[] };
  fault: { description: string; timeMs: number };
  embedding: { embedder?: string; text: string; vector: number[] };
  /** The embedder's document input count around writes that add no chunk. */
  embedderUsage: { countBefore: number; countAfter: number };
  /** A new workspace that got one-chunk puts, one request at a time, while the embedder was stalled. */
  backlogProbe: { workspaceId: string; bound: number };
  split: { store: string; workspaceId: string; status: OperationStatus; before: Shard[]; after: Shard[] };
  verification: { status: OperationStatus };
  /** One attempt of a probe's request, for diagnosis. It has no `response` after a timeout or a transient error. */
  probeRequest: { method: string; path: string; body?: object; response?: object; endMs: number };
  comparison: { probe: ProbeName; subject: string; expected: unknown; actual: unknown };
}

export type Note<T extends keyof Notes = keyof Notes> = { type: T; line: number } & Notes[T];
export type RecordEvent = Exchange | { [T in keyof Notes]: Note<T> }[keyof Notes];

export class Recorder {
  phase: Phase = "setup";
  private lineCount = 0;
  private readonly descriptor: number;

  constructor(path: string) {
    this.descriptor = openSync(path, "w");
  }

  appendEvent<E extends { type: string }>(event: E): E & { line: number } {
    const numbered = { line: ++this.lineCount, ...event };
    writeFileSync(this.descriptor, `${JSON.stringify(numbered)}\n`);
    return numbered;
  }

  appendNote<T extends keyof Notes>(type: T, note: Notes[T]): void {
    this.appendEvent({ type, ...note });
  }

  logFault(description: string): void {
    const timeMs = performance.now();
    console.log(`${(timeMs / 1000).toFixed(1).padStart(6)} s  ${description}`);
    this.appendNote("fault", { description, timeMs });
  }

  close(): void {
    closeSync(this.descriptor);
  }
}

/** Omits the requests of the probes, which no check reads. */
export async function readRecord(path: string): Promise<RecordEvent[]> {
  const events: RecordEvent[] = [];
  for await (const line of createInterface({ input: createReadStream(path) })) {
    if (!/^{"line":\d+,"type":"probeRequest"/.test(line)) events.push(JSON.parse(line));
  }
  return events;
}

/** Returns whether a write with this HTTP `status` may have taken effect, now or later. */
export function isIndeterminate(status: number): boolean {
  return status === NO_RESPONSE || status === 504 || status === 500;
}
