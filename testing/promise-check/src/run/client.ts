/** An HTTP client that records every request with its response. It never retries by itself. */

import type { Recorder } from "../record.js";
import { type Answered, type Endpoints, type Exchange, type Kind, NO_RESPONSE, NOT_SENT } from "../record.js";
import { waitUntil } from "./wait.js";

/** Shorter than the gateway's write timeout and than some pauses, so that writes take effect after their timeout. */
const REQUEST_TIMEOUT_MS = 3000;
const RECORDED_HEADERS = ["etag", "retry-after", "content-type"];

interface HttpRequest {
  method: string;
  path: string;
  query?: Record<string, string | number | undefined>;
  body?: object;
  ifMatch?: number;
  serverTimeoutMs?: number;
}

const getWorkspacePath = (id: string) => `/v1/workspaces/${encodeURIComponent(id)}`;
const getDocumentPath = (workspaceId: string, id: string) =>
  `${getWorkspacePath(workspaceId)}/documents/${encodeURIComponent(id)}`;

const ENCODERS: { [K in Kind]: (request: Endpoints[K]["request"]) => HttpRequest } = {
  write: ({ op, workspace_id, document_id, if_version, ...fields }) => ({
    method: op.toUpperCase(),
    path: getDocumentPath(workspace_id, document_id),
    ifMatch: if_version,
    ...(op === "delete" ? { query: { source_version: fields.source_version } } : { body: fields }),
  }),
  batch: (body) => ({ method: "POST", path: "/v1/batch", body }),
  get: ({ workspaceId, documentId }) => ({ method: "GET", path: getDocumentPath(workspaceId, documentId) }),
  list: ({ workspaceId, limit, cursor, filter }) =>
    filter
      ? { method: "POST", path: `${getWorkspacePath(workspaceId)}/list`, body: { filter, limit, cursor } }
      : { method: "GET", path: `${getWorkspacePath(workspaceId)}/documents`, query: { limit, cursor } },
  search: ({ workspaceId, search }) => ({
    method: "POST",
    path: `${getWorkspacePath(workspaceId)}/search`,
    body: search,
    serverTimeoutMs: search.timeout_ms,
  }),
  getWorkspace: ({ workspaceId }) => ({ method: "GET", path: getWorkspacePath(workspaceId) }),
  deleteWorkspace: ({ workspaceId }) => ({ method: "DELETE", path: getWorkspacePath(workspaceId) }),
  reopenWorkspace: ({ workspaceId, deletedVersion }) => ({
    method: "PUT",
    path: getWorkspacePath(workspaceId),
    ifMatch: deletedVersion,
  }),
};

export class Client {
  constructor(
    private readonly gateways: string[],
    private readonly apiKey: string,
    private readonly recorder: Recorder,
    private gatewayIndex: number,
  ) {}

  /** Sends one request. The client stays with its gateway until that fails to respond. */
  async sendRequest<K extends Kind>(type: K, request: Endpoints[K]["request"]): Promise<Exchange<K>> {
    const { method, path, query = {}, body, ifMatch, serverTimeoutMs = 0 } = ENCODERS[type](request);
    const url = new URL(path, this.gateways[this.gatewayIndex % this.gateways.length]);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, `${value}`);
    }
    const { phase } = this.recorder;
    const headers: Record<string, string> = {};
    let status: number;
    let text: string | undefined;
    const startMs = performance.now();
    try {
      const response = await fetch(url, {
        method,
        headers: { authorization: `Bearer ${this.apiKey}`, ...(ifMatch ? { "if-match": `"${ifMatch}"` } : {}) },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS + serverTimeoutMs),
      });
      text = await response.text();
      status = response.status;
      for (const [name, value] of response.headers) {
        if (RECORDED_HEADERS.includes(name)) headers[name] = value;
      }
    } catch (error) {
      status = (error as { cause?: { code?: string } }).cause?.code === "ECONNREFUSED" ? NOT_SENT : NO_RESPONSE;
      this.gatewayIndex++;
    }
    const endMs = performance.now();
    const content = text === undefined ? {} : { [status === 200 ? "body" : "problem"]: JSON.parse(text) };
    const gateway = url.host;
    return this.recorder.appendEvent({ type, phase, gateway, startMs, endMs, status, request, headers, ...content });
  }

  /** Repeats a request that is safe to repeat until it gets neither a transient error nor a timeout. */
  sendUntilDecided<K extends Kind>(type: K, request: Endpoints[K]["request"]): Promise<Exchange<K>> {
    return waitUntil(`${type} gets a final status`, async () => {
      const exchange = await this.sendRequest(type, request);
      return exchange.status >= 200 && exchange.status < 429 && exchange;
    });
  }

  async sendUntilAnswered<K extends Kind>(type: K, request: Endpoints[K]["request"]): Promise<Answered<K>> {
    const exchange = await this.sendUntilDecided(type, request);
    if (!exchange.body) throw new Error(`${type} at line ${exchange.line} returned ${exchange.status}, expected 200`);
    return exchange as Answered<K>;
  }
}
