/** Controls a local cluster through `bin/worthwise`, `cluster.json`, signals and the administration API. */
import { execFile, execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import type { OperationStatus, Shard } from "../record.js";
import { HANG_TIMEOUT_MS, waitUntil } from "./wait.js";

const WORTHWISE = fileURLToPath(new URL("../../../../../bin/worthwise", import.meta.url));
const CLUSTER_PORT_COUNT = 200;

export interface ClusterNode {
  name: string;
  roles: string[];
  pid: number;
  data_dir: string;
  url: string;
}

interface ClusterFile {
  gateways: string[];
  embedder: string;
  api_key_file: string;
  nodes: ClusterNode[];
}

function isPortFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const server = createServer().once("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

async function findBasePort(): Promise<number> {
  const range = process.env.WORTHWISE_PORT_RANGE ?? "20000-32767";
  const [firstPort = NaN, lastPort = NaN] = range.split("-").map(Number);
  for (let base = firstPort; base + CLUSTER_PORT_COUNT - 1 <= lastPort; base += CLUSTER_PORT_COUNT) {
    const results = await Promise.all(
      Array.from({ length: CLUSTER_PORT_COUNT }, (_, index) => isPortFree(base + index)),
    );
    if (results.every(Boolean)) return base;
  }
  throw new Error(`WORTHWISE_PORT_RANGE=${range} has no ${CLUSTER_PORT_COUNT} consecutive free ports`);
}

export class Cluster {
  private readonly pausedPids = new Set<number>();
  private requestCount = 0;

  constructor(private readonly dataDirectory: string) {}

  readClusterFile(): ClusterFile {
    return JSON.parse(readFileSync(join(this.dataDirectory, "cluster.json"), "utf8"));
  }

  readApiKey(): string {
    return readFileSync(this.readClusterFile().api_key_file, "utf8").trim();
  }

  async start(nodes: string, settings: string[]): Promise<void> {
    const options = settings.flatMap((setting) => ["--set", setting]);
    await this.runCommand("start", "--base-port", `${await findBasePort()}`, "--nodes", nodes, ...options);
  }

  /** Synchronous, so that a signal handler can call it. */
  stop(): void {
    for (const pid of this.pausedPids) process.kill(pid, "SIGCONT");
    execFileSync(WORTHWISE, ["cluster", "stop", "--data-dir", this.dataDirectory], { stdio: "ignore" });
  }

  async runCommand(...words: string[]): Promise<void> {
    await promisify(execFile)(WORTHWISE, ["cluster", ...words, "--data-dir", this.dataDirectory]);
  }

  /** Runs a client or operator command with `input` as its standard input, and returns its standard output. */
  async runClientCommand(words: string[], input = ""): Promise<string> {
    const options = { maxBuffer: Infinity, timeout: HANG_TIMEOUT_MS };
    const result = promisify(execFile)(WORTHWISE, [...words, "--data-dir", this.dataDirectory], options);
    result.child.stdin?.end(input);
    return (await result).stdout;
  }

  async killNode(node: ClusterNode): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await waitUntil(`${node.name} releases its port`, () => isPortFree(Number(new URL(node.url).port)));
  }

  async runWhilePaused(node: ClusterNode, action: () => Promise<unknown>): Promise<void> {
    process.kill(node.pid, "SIGSTOP");
    this.pausedPids.add(node.pid);
    await action();
    process.kill(node.pid, "SIGCONT");
    this.pausedPids.delete(node.pid);
  }

  async callEmbedder<T>(method: string, path: string, body?: object): Promise<T> {
    const response = await fetch(this.readClusterFile().embedder + path, { method, body: JSON.stringify(body) });
    if (!response.ok) throw new Error(`${method} ${path} on the embedder returned ${response.status}`);
    return (await response.json()) as T;
  }

  /** Sends a request for `/v1/{path}` to the next gateway. Returns undefined after a timeout or a transient error. */
  async callGateway(
    method: string,
    path: string,
    body: object | undefined,
    { ifMatch, timeoutMs }: { ifMatch?: number; timeoutMs: number },
  ): Promise<{ status: number; text: string } | undefined> {
    const { gateways } = this.readClusterFile();
    const response = await fetch(`${gateways[this.requestCount++ % gateways.length]}/v1/${path}`, {
      method,
      headers: { authorization: `Bearer ${this.readApiKey()}`, ...(ifMatch ? { "if-match": `"${ifMatch}"` } : {}) },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMs),
    }).catch(() => undefined);
    const text = await response?.text().catch(() => undefined);
    if (!response || text === undefined || [429, 503, 504].includes(response.status)) return undefined;
    return { status: response.status, text };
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

  waitForOperation(operationId: string): Promise<OperationStatus> {
    return waitUntil(`operation ${operationId} ends`, async () => {
      const status = await this.callAdministration<OperationStatus>(`operations/${operationId}`);
      return status.state !== "running" && status;
    });
  }

  async verifyStores(): Promise<OperationStatus> {
    return this.waitForOperation(await this.startOperation("verifications", {}));
  }

  /** Waits until every node is ready and every replica serves, so that two disk losses never overlap. */
  async waitUntilHealthy(): Promise<void> {
    for (const node of this.readClusterFile().nodes) {
      await waitUntil(`${node.name} is ready`, () =>
        fetch(`${node.url}/readyz/replicas`, { signal: AbortSignal.timeout(5000) }).then(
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
