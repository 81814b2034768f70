import { type Effect, encodeId, type GatewayPool, timers } from "./gateways.js";
import type {
  ApiKey,
  BackupStatus,
  ClusterStatus,
  Operation,
  RestoreRequest,
  Store,
  TopWorkspaces,
  UsageMeasure,
  WorkspaceLimits,
} from "./types.js";

const POLL_INTERVAL_MS = 200;

/** The requests that need the admin scope. An omitted `workspaceId` selects the whole cluster. */
export class AdminClient {
  readonly #gateways: GatewayPool;

  constructor(gateways: GatewayPool) {
    this.#gateways = gateways;
  }

  async getClusterStatus(workspaceId?: string): Promise<ClusterStatus> {
    return this.#sendRequest(
      "GET",
      workspaceId === undefined ? "cluster" : `cluster?workspace_id=${encodeId(workspaceId)}`,
      "read",
    );
  }

  /** Like the other start methods, returns the operation ID. */
  async startSplit(store: Store, workspaceId: string): Promise<string> {
    return this.#startOperation("splits", "write", { store, workspace_id: workspaceId });
  }

  async startVerification(workspaceId?: string): Promise<string> {
    return this.#startOperation("verifications", "idempotent_write", { workspace_id: workspaceId });
  }

  async startCompaction(workspaceId?: string): Promise<string> {
    return this.#startOperation("compactions", "idempotent_write", { workspace_id: workspaceId });
  }

  async startDrain(nodeName: string): Promise<string> {
    return this.#startOperation("drains", "write", { node: nodeName });
  }

  /** Changes the cluster's model. Repeating the running request replaces its rate limit. */
  async startReembedding(embedder: string, maxChunksPerSecond?: number): Promise<string> {
    return this.#startOperation("reembeddings", "write", {
      embedder,
      max_chunks_per_second: maxChunksPerSecond,
    });
  }

  /** Starts the operation that returns the partitions of the running reembedding to the previous embedder. */
  async cancelReembedding(maxChunksPerSecond?: number): Promise<string> {
    return this.#startOperation("reembeddings", "write", { cancel: true, max_chunks_per_second: maxChunksPerSecond });
  }

  /** Raises the cluster version to the newest that the nodes support, and returns it once each uses it. */
  async finalizeUpgrade(): Promise<number> {
    return (
      await this.#sendRequest<{ cluster_version: number }>("POST", "upgrade/finalizations", "idempotent_write", {})
    ).cluster_version;
  }

  async getBackupStatus(): Promise<BackupStatus> {
    return this.#sendRequest("GET", "backup", "read");
  }

  async startBackupFlush(): Promise<string> {
    return this.#startOperation("backup/flushes", "idempotent_write", {});
  }

  /** An omitted `url` selects the cluster's own backup. */
  async startBackupVerification(url?: string): Promise<string> {
    return this.#startOperation("backup/verifications", "idempotent_write", { from: url });
  }

  /** Starts a restore, or continues one that was interrupted. */
  async startRestore(request: RestoreRequest): Promise<string> {
    return this.#startOperation("restores", request.workspace_id === undefined ? "idempotent_write" : "write", request);
  }

  async getOperation(operationId: string): Promise<Operation> {
    return this.#sendRequest("GET", `operations/${encodeId(operationId)}`, "read");
  }

  /** Returns the operation once it has ended, or still running after `timeoutMs`. */
  async waitForOperation(operationId: string, timeoutMs: number): Promise<Operation> {
    for (const deadlineMs = performance.now() + timeoutMs; ; await timers.sleepFor(POLL_INTERVAL_MS)) {
      const operation = await this.getOperation(operationId);
      if (operation.state !== "running" || performance.now() > deadlineMs) return operation;
    }
  }

  /** The result's `key` cannot be read again. */
  async createKey(
    request: Pick<ApiKey, "name" | "scopes"> & { workspace_ids?: string[] },
  ): Promise<ApiKey & { key: string }> {
    return this.#sendRequest("POST", "keys", "write", request);
  }

  async listKeys(): Promise<ApiKey[]> {
    return (await this.#sendRequest<{ keys: ApiKey[] }>("GET", "keys", "read")).keys;
  }

  async revokeKey(keyId: string): Promise<void> {
    await this.#sendRequest("DELETE", `keys/${encodeId(keyId)}`, "idempotent_write");
  }

  async listTopWorkspaces(by: UsageMeasure, limit = 10): Promise<TopWorkspaces> {
    return this.#sendRequest("GET", `top-workspaces?${new URLSearchParams({ by, limit: String(limit) })}`, "read");
  }

  async getLimits(workspaceId: string): Promise<WorkspaceLimits> {
    return this.#sendRequest("GET", `workspaces/${encodeId(workspaceId)}/limits`, "read");
  }

  /** Replaces all limits of the workspace. An omitted or null one gets the cluster's default. */
  async putLimits(workspaceId: string, limits: Partial<WorkspaceLimits>): Promise<WorkspaceLimits> {
    return this.#sendRequest("PUT", `workspaces/${encodeId(workspaceId)}/limits`, "write", limits);
  }

  async #startOperation(collection: string, effect: Effect, body: object): Promise<string> {
    return (await this.#sendRequest<{ operation_id: string }>("POST", collection, effect, body)).operation_id;
  }

  #sendRequest<T>(method: string, path: string, effect: Effect, body?: object): Promise<T> {
    return this.#gateways.sendRequest({
      method,
      path: `/v1/admin/${path}`,
      effect,
      body: body && JSON.stringify(body),
    });
  }
}
