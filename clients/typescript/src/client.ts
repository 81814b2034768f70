import { AdminClient } from "./admin.js";
import { classifyWrite, writeOperations } from "./batch.js";
import { MAX_OVERWRITTEN_VERSION_HEADER } from "./deleted-versions.js";
import { type ClientOptions, encodeId, GatewayPool, WorthwiseError } from "./gateways.js";
import { encodeJson } from "./json.js";
import type {
  BatchResult,
  Document,
  DocumentEntry,
  DocumentRecord,
  Filter,
  PatchFields,
  PutFields,
  SearchRequest,
  SearchResponse,
  TraceHeaders,
  Workspace,
  WorkspaceEntry,
  WriteCondition,
  WriteOperation,
  WriteResult,
} from "./types.js";

/**
 * A client of the HTTP API. Failed requests reject with a WorthwiseError. A write is resent only if it certainly had no
 * effect, or if `source_version` or `if_version` makes the resend harmless.
 */
export class WorthwiseClient {
  readonly admin: AdminClient;
  readonly #gateways: GatewayPool;

  constructor(options: ClientOptions) {
    this.#gateways = new GatewayPool(options);
    this.admin = new AdminClient(this.#gateways);
  }

  async putDocument(
    workspaceId: string,
    documentId: string,
    fields: PutFields & WriteCondition,
  ): Promise<WriteResult & { chunk_count: number }> {
    return this.#writeDocument("PUT", workspaceId, documentId, fields);
  }

  async patchDocument(
    workspaceId: string,
    documentId: string,
    fields: PatchFields & WriteCondition,
  ): Promise<WriteResult> {
    return this.#writeDocument("PATCH", workspaceId, documentId, fields);
  }

  async deleteDocument(
    workspaceId: string,
    documentId: string,
    conditions: WriteCondition & { source_version?: number } = {},
  ): Promise<WriteResult> {
    return this.#writeDocument("DELETE", workspaceId, documentId, conditions);
  }

  /**
   * Sends any number of operations and returns one result for each, in order. Failures, those of a whole request
   * included, are results and not rejections. Retries never reorder a document's operations.
   */
  async writeBatch(operations: Iterable<WriteOperation>): Promise<BatchResult[]> {
    return writeOperations(this.#gateways, operations);
  }

  /** Returns undefined if the document is absent. Rejects with status 410 in a deleted workspace. */
  async getDocument(workspaceId: string, documentId: string): Promise<Document | undefined> {
    return this.#readIfPresent(formatDocumentPath(workspaceId, documentId));
  }

  /** Yields every document, fetching `pageSize` (1 to 1,000) at a time. */
  listDocuments(workspaceId: string, pageSize = 1000): AsyncGenerator<DocumentEntry> {
    return this.#listEntries(`${formatWorkspacePath(workspaceId)}/documents`, "documents", pageSize);
  }

  /** Yields the documents that pass `filter`, whatever their readers. */
  listMatchingDocuments(workspaceId: string, filter: Filter, pageSize = 1000): AsyncGenerator<DocumentEntry> {
    return this.#listEntries(`${formatWorkspacePath(workspaceId)}/list`, "documents", pageSize, filter);
  }

  /** Yields every whole document and tombstone. A `restore` operation of `writeBatch` takes them. */
  listRecords(workspaceId: string, limit = 1000): AsyncGenerator<DocumentRecord> {
    return this.#listEntries(`${formatWorkspacePath(workspaceId)}/records`, "records", limit);
  }

  /** Yields every workspace of the key, deleted ones too. */
  listWorkspaces(limit = 1000): AsyncGenerator<WorkspaceEntry> {
    return this.#listEntries("/v1/workspaces", "workspaces", limit);
  }

  /** Returns undefined if the workspace was never written. Rejects with status 410 if it is deleted. */
  async getWorkspace(workspaceId: string): Promise<Workspace | undefined> {
    return this.#readIfPresent(formatWorkspacePath(workspaceId));
  }

  /** Creates the workspace, or reopens, empty, the one that was deleted at `deletedVersion`. */
  async createWorkspace(workspaceId: string, deletedVersion?: number): Promise<WriteResult> {
    return this.#gateways.sendRequest({
      method: "PUT",
      path: formatWorkspacePath(workspaceId),
      effect: "idempotent_write",
      ifVersion: deletedVersion,
    });
  }

  /** Not resent after an unknown outcome, because another client may have reopened the workspace. */
  async deleteWorkspace(workspaceId: string): Promise<WriteResult> {
    return this.#gateways.sendRequest({ method: "DELETE", path: formatWorkspacePath(workspaceId), effect: "write" });
  }

  async searchWorkspace(
    workspaceId: string,
    request: SearchRequest,
    trace: TraceHeaders = {},
  ): Promise<SearchResponse> {
    const path = `${formatWorkspacePath(workspaceId)}/search`;
    const { value: response, headers } = await this.#gateways.sendUntilSuccess<SearchResponse>({
      method: "POST",
      path,
      effect: "read",
      body: encodeJson(request),
      headers: encodeTrace(trace),
      serverWaitMs: Math.max(0, request.timeout_ms ?? 0),
    });
    const requestId = headers.get("X-Request-Id");
    if (requestId !== null) response.request_id = requestId;
    const phases = [...(headers.get("Server-Timing") ?? "").matchAll(/(\w+);dur=(\d+(?:\.\d+)?)/g)];
    if (phases.length > 0)
      response.server_timing = Object.fromEntries(phases.map(([, name, ms]) => [name, Number(ms)]));
    return response;
  }

  async #writeDocument<T>(
    method: string,
    workspaceId: string,
    documentId: string,
    fields: PatchFields & WriteCondition,
  ): Promise<T> {
    const { if_version: ifVersion, ...content } = fields;
    const body = method === "DELETE" ? undefined : encodeJson(content);
    const { deletedVersions } = this.#gateways;
    let conditions = deletedVersions.getConditions(workspaceId);
    const effect = classifyWrite(fields);
    while (true) {
      let path = formatDocumentPath(workspaceId, documentId);
      const headers: Record<string, string> = {};
      if (fields.source_version !== undefined) {
        const { deletedVersion, maxOverwrittenVersion } = conditions;
        headers[MAX_OVERWRITTEN_VERSION_HEADER] = String(maxOverwrittenVersion);
        path += `?${body ? "" : `source_version=${fields.source_version}&`}if_deleted_version=${deletedVersion}`;
      }
      try {
        return await this.#gateways.sendRequest<T>({ method, path, effect, body, ifVersion, headers });
      } catch (error) {
        if (!(error instanceof WorthwiseError)) throw error;
        const sent = conditions;
        conditions = deletedVersions.correctConditions(workspaceId, sent, error.problem);
        if (conditions === sent) throw error;
      }
    }
  }

  async *#listEntries<T, F extends string>(
    path: string,
    fieldName: F,
    limit: number,
    filter?: Filter,
  ): AsyncGenerator<T> {
    let cursor: string | null = null;
    let firstDeletedVersion: number | undefined;
    do {
      const listing: Record<F, T[]> & { next_cursor: string | null; deleted_version?: number } =
        await this.#gateways.sendRequest({
          ...(filter === undefined
            ? {
                method: "GET",
                path: `${path}?limit=${limit}${cursor === null ? "" : `&cursor=${encodeURIComponent(cursor)}`}`,
              }
            : { method: "POST", path, body: encodeJson({ filter, limit, cursor: cursor ?? undefined }) }),
          effect: "read",
          keepsNumberNotation: true,
        });
      const deletedVersion = listing.deleted_version ?? 0;
      firstDeletedVersion ??= deletedVersion;
      if (deletedVersion !== firstDeletedVersion) {
        throw new WorthwiseError({
          status: 412,
          code: "workspace_reopened",
          detail: "the workspace was deleted and reopened during the listing; discard its entries and list it again",
          retryable: false,
          deleted_version: deletedVersion,
        });
      }
      yield* listing[fieldName];
      cursor = listing.next_cursor;
    } while (cursor !== null);
  }

  async #readIfPresent<T>(path: string): Promise<T | undefined> {
    try {
      return await this.#gateways.sendRequest<T>({ method: "GET", path, effect: "read" });
    } catch (error) {
      if (error instanceof WorthwiseError && error.problem.code === "not_found") return undefined;
      throw error;
    }
  }
}

/** `fetch` reports an invalid header as a failed request, which would be retried. */
function encodeTrace({ requestId, traceparent }: TraceHeaders): Record<string, string> {
  const headers: Record<string, string> = {};
  for (const [name, value] of Object.entries({ "X-Request-Id": requestId, traceparent })) {
    if (value === undefined) continue;
    if (!/^[!-~]{1,200}$/.test(value)) {
      throw new RangeError(`invalid ${name} ${JSON.stringify(value)}: expected 1 to 200 visible ASCII characters`);
    }
    headers[name] = value;
  }
  return headers;
}

function formatWorkspacePath(workspaceId: string): string {
  return `/v1/workspaces/${encodeId(workspaceId)}`;
}

function formatDocumentPath(workspaceId: string, documentId: string): string {
  return `${formatWorkspacePath(workspaceId)}/documents/${encodeId(documentId)}`;
}
