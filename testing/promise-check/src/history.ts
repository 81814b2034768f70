/** Indexes a record by workspace, document and write. */
import { type Attempt, DocumentHistory, type Mutation, type Write } from "./document-history.js";
import {
  type Answered,
  type Chunk,
  type Exchange,
  isIndeterminate,
  type Kind,
  type Note,
  type Notes,
  type Operation,
  type RecordEvent,
} from "./record.js";
import { Watermark } from "./watermark.js";

export function getOrCreate<K, V>(map: Map<K, V>, key: K, createValue: () => V): V {
  if (!map.has(key)) map.set(key, createValue());
  return map.get(key) as V;
}

function createWrite(mutation: Mutation): Write {
  return { mutation, attempts: [], startMs: Infinity, seenMsByVersion: new Map() };
}

function addAttempt(write: Write, attempt: Attempt): void {
  write.attempts.push(attempt);
  if (attempt.status === 200 || isIndeterminate(attempt.status)) {
    write.startMs = Math.min(write.startMs, attempt.exchange.startMs);
  }
}

export class WorkspaceHistory {
  readonly documents = new Map<string, DocumentHistory>();
  readonly watermark = new Watermark();
  readonly deletionsByVersion = new Map<number, Write>();
  readonly indeterminateDeletions: Write[] = [];

  constructor(readonly id: string) {}

  getDocument(documentId: string): DocumentHistory {
    return getOrCreate(this.documents, documentId, () => new DocumentHistory(`${this.id}/${documentId}`));
  }

  /** Notes that a response attributed `version` to `write`. */
  attributeVersion(write: Write, version: number, seenMs: number): void {
    write.seenMsByVersion.set(version, Math.min(seenMs, write.seenMsByVersion.get(version) ?? Infinity));
    this.watermark.addVersion(version, seenMs);
  }

  observeDeletion(version: number, seenMs: number): Write {
    const deletion = getOrCreate(this.deletionsByVersion, version, () => createWrite({ op: "clear" }));
    this.attributeVersion(deletion, version, seenMs);
    return deletion;
  }
}

/** A document version in the response to a read or a search. */
export interface Observation {
  exchange: Exchange;
  document: DocumentHistory;
  version: number;
  /** The write to this document whose title the response has. */
  write?: Write;
}

export class History {
  readonly workspaces = new Map<string, WorkspaceHistory>();
  readonly observations: Observation[] = [];
  readonly attempts: (Attempt & { operation: Operation; write: Write; document: DocumentHistory })[] = [];
  /** How the system divides each text, from any read of it. */
  readonly chunksByText = new Map<string, Chunk[]>();
  private readonly vectorsByEmbedder = new Map<string, Map<string, number[]>>();
  private readonly writesByKey = new Map<string, Write>();

  constructor(readonly events: RecordEvent[]) {
    for (const { embedder = "default", text, vector } of this.getNotes("embedding"))
      getOrCreate(this.vectorsByEmbedder, embedder, () => new Map()).set(text, vector);
    this.indexWrites();
    this.indexReads();
    this.indexWorkspaceDeletions();
    for (const workspace of this.workspaces.values()) {
      const deletions = [...workspace.deletionsByVersion.values(), ...workspace.indeterminateDeletions];
      for (const document of workspace.documents.values()) document.buildChanges(deletions);
    }
  }

  getExchanges<K extends Kind>(kind: K): Exchange<K>[] {
    return this.events.filter((event) => event.type === kind) as Exchange<K>[];
  }

  getAnswered<K extends Kind>(kind: K): Answered<K>[] {
    return this.getExchanges(kind).filter((exchange) => exchange.status === 200) as Answered<K>[];
  }

  getNotes<T extends keyof Notes>(type: T): Note<T>[] {
    return this.events.filter((event) => event.type === type) as unknown as Note<T>[];
  }

  getWorkspace(workspaceId: string): WorkspaceHistory {
    return getOrCreate(this.workspaces, workspaceId, () => new WorkspaceHistory(workspaceId));
  }

  getDocument(workspaceId: string, documentId: string): DocumentHistory {
    return this.getWorkspace(workspaceId).getDocument(documentId);
  }

  /** Returns the cosine similarity of the reference embeddings of a search's query and `text`, or NaN if one is not in the record. */
  computeScore({ request, body }: Answered<"search">, text: string): number {
    const vectorsByText = this.vectorsByEmbedder.get(body.embedder ?? "default");
    const left = vectorsByText?.get(request.search.query);
    const right = vectorsByText?.get(text);
    if (!left || !right) return NaN;
    const product = left.reduce((sum, value, index) => sum + value * (right[index] ?? NaN), 0);
    return product / Math.hypot(...left) / Math.hypot(...right);
  }

  private indexWrites(): void {
    for (const exchange of this.getExchanges("write")) {
      const { status, body, problem } = exchange;
      this.indexAttempt(exchange.request, { exchange, status, version: body?.version, problem });
    }
    for (const exchange of this.getExchanges("batch")) {
      for (const [index, operation] of exchange.request.operations.entries()) {
        const result = exchange.body?.results[index];
        const status = result?.status ?? exchange.status;
        const problem = status === 200 ? undefined : (result ?? exchange.problem);
        this.indexAttempt(operation, { exchange, status, version: result?.version, problem });
      }
    }
  }

  private indexAttempt(operation: Operation, attempt: Attempt): void {
    const workspace = this.getWorkspace(operation.workspace_id);
    const document = workspace.getDocument(operation.document_id);
    // Deletes have no title. Those with an equal source_version are retries, and all others are distinct.
    const identity = operation.title ?? operation.source_version ?? `attempt ${this.attempts.length}`;
    const write = getOrCreate(this.writesByKey, JSON.stringify([document.name, identity]), () =>
      createWrite(operation),
    );
    if (write.attempts.length === 0) document.writes.push(write);
    addAttempt(write, attempt);
    this.attempts.push({ ...attempt, operation, write, document });
    const { endMs } = attempt.exchange;
    if (attempt.version !== undefined) workspace.attributeVersion(write, attempt.version, endMs);
    if (attempt.problem?.deleted_version) workspace.observeDeletion(attempt.problem.deleted_version, endMs);
  }

  private indexReads(): void {
    for (const exchange of this.getExchanges("get")) {
      const { request, body, status } = exchange;
      const document = this.getDocument(request.workspaceId, request.documentId);
      if (status === 404 || status === 410) document.absentReads.push(exchange);
      if (!body) continue;
      this.indexObservation(exchange, request.workspaceId, { ...body, document_id: request.documentId });
      document.confirmVersion(body.version, exchange.startMs);
      this.chunksByText.set(body.text, body.chunks);
    }
    for (const exchange of this.getAnswered("search")) {
      const { request, body, endMs } = exchange;
      for (const hit of body.hits) this.indexObservation(exchange, request.workspaceId, hit);
      this.getWorkspace(request.workspaceId).watermark.addVersion(body.freshness.committed_version, endMs);
    }
    for (const { request, body, endMs } of this.getAnswered("list")) {
      for (const entry of body.documents) {
        this.getDocument(request.workspaceId, entry.document_id).watermark.addVersion(entry.version, endMs);
      }
    }
  }

  private indexObservation(
    exchange: Exchange,
    workspaceId: string,
    { document_id, version, title }: { document_id: string; version: number; title: string },
  ): void {
    const document = this.getDocument(workspaceId, document_id);
    const write = this.writesByKey.get(JSON.stringify([document.name, title]));
    this.observations.push({ exchange, document, version, write });
    if (write) this.getWorkspace(workspaceId).attributeVersion(write, version, exchange.endMs);
  }

  private indexWorkspaceDeletions(): void {
    for (const kind of ["get", "list", "getWorkspace", "reopenWorkspace"] as const) {
      for (const { request, problem, endMs } of this.getExchanges(kind)) {
        if (problem?.deleted_version) {
          this.getWorkspace(request.workspaceId).observeDeletion(problem.deleted_version, endMs);
        }
      }
    }
    for (const exchange of this.getExchanges("deleteWorkspace")) {
      const { request, body, status, endMs } = exchange;
      const workspace = this.getWorkspace(request.workspaceId);
      const deletion = body ? workspace.observeDeletion(body.version, endMs) : createWrite({ op: "clear" });
      addAttempt(deletion, { exchange, status, version: body?.version });
      if (isIndeterminate(status)) workspace.indeterminateDeletions.push(deletion);
    }
    // A repeated deletion returns the version of the first, which can be any earlier indeterminate one.
    for (const workspace of this.workspaces.values()) {
      const earliestMs = Math.min(...workspace.indeterminateDeletions.map((deletion) => deletion.startMs));
      for (const deletion of workspace.deletionsByVersion.values()) {
        deletion.startMs = Math.min(deletion.startMs, earliestMs);
      }
    }
  }
}
