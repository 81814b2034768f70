/** The HTTP interfaces of a cluster and of its fake embedder. */
import type { OperationStatus, Shard } from "../record.js";
import { waitUntil } from "./wait.js";

export const TRANSIENT_STATUSES = [429, 503, 504];

export interface ClusterEndpoints {
  gateways: string[];
  nodeUrls: string[];
  embedder: string;
  apiKey: string;
}

interface RequestOptions {
  ifMatch?: number;
  timeoutMs: number;
}

interface RawResponse {
  status: number;
  text: string;
}

export class ClusterApi {
  private requestCount = 0;

  constructor(readonly getEndpoints: () => ClusterEndpoints) {}

  async callEmbedder<T>(method: string, path: string, body?: object): Promise<T> {
    const response = await fetch(this.getEndpoints().embedder + path, { method, body: JSON.stringify(body) });
    if (!response.ok) throw new Error(`${method} ${path} on the embedder returned ${response.status}`);
    return (await response.json()) as T;
  }

  /** Sends a request for `/v1/{path}` to the next gateway. Returns undefined after a timeout or a connection error. */
  async sendRequest(
    method: string,
    path: string,
    body: object | undefined,
    { ifMatch, timeoutMs }: RequestOptions,
  ): Promise<RawResponse | undefined> {
    const { gateways, apiKey } = this.getEndpoints();
    const response = await fetch(`${gateways[this.requestCount++ % gateways.length]}/v1/${path}`, {
      method,
      headers: { authorization: `Bearer ${apiKey}`, ...(ifMatch ? { "if-match": `"${ifMatch}"` } : {}) },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    }).catch(() => undefined);
    const text = await response?.text().catch(() => undefined);
    return response && text !== undefined ? { status: response.status, text } : undefined;
  }

  /** Like `sendRequest`, but also returns undefined after a transient error. */
  async callGateway(...parameters: Parameters<ClusterApi["sendRequest"]>): Promise<RawResponse | undefined> {
    const response = await this.sendRequest(...parameters);
    return response && TRANSIENT_STATUSES.includes(response.status) ? undefined : response;
  }

  /** Sends an administration request to each gateway in turn until one succeeds. */
  callAdministration<T>(path: string, body?: object): Promise<T> {
    return waitUntil(`/v1/admin/${path} succeeds`, async () => {
      const response = await this.callGateway(body ? "POST" : "GET", `admin/${path}`, body, { timeoutMs: 15_000 });
      if (response && response.status >= 300) throw new Error(`/v1/admin/${path} returned ${response.text}`);
      return response && (JSON.parse(response.text) as T);
    });
  }

  async getShards(workspaceId?: string): Promise<Shard[]> {
    const query = workspaceId === undefined ? "" : `?workspace_id=${encodeURIComponent(workspaceId)}`;
    return (await this.callAdministration<{ shards: Shard[] }>(`cluster${query}`)).shards;
  }

  async startOperation(path: string, body: object): Promise<string> {
    return (await this.callAdministration<{ operation_id: string }>(path, body)).operation_id;
  }

  getOperation(operationId: string): Promise<OperationStatus> {
    return this.callAdministration(`operations/${operationId}`);
  }

  waitForOperation(operationId: string): Promise<OperationStatus> {
    return waitUntil(`operation ${operationId} ends`, async () => {
      const status = await this.getOperation(operationId);
      return status.state !== "running" && status;
    });
  }

  async verifyStores(): Promise<OperationStatus> {
    return this.waitForOperation(await this.startOperation("verifications", {}));
  }

  /** Waits until every node is ready and every replica serves, so that two disk losses never overlap. */
  async waitUntilHealthy(): Promise<void> {
    for (const url of this.getEndpoints().nodeUrls) {
      await waitUntil(`${url} is ready`, () =>
        fetch(`${url}/readyz/replicas`, { signal: AbortSignal.timeout(5000) }).then(
          async (response) => (await response.text()) !== undefined && response.ok,
          () => false,
        ),
      );
    }
    await waitUntil("every replica serves", async () =>
      (await this.getShards()).every((shard) => shard.replicas.every((replica) => replica.state === "serving")),
    );
  }
}
