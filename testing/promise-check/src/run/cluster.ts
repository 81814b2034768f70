/** Controls a local cluster through `bin/worthwise`, `cluster.json` and signals. */
import { execFile, execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { rename } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { ClusterApi } from "./cluster-api.js";
import { HANG_TIMEOUT_MS, waitUntil } from "./wait.js";

const WORTHWISE = fileURLToPath(new URL("../../../../../bin/worthwise", import.meta.url));
const CLUSTER_PORT_COUNT = 200;
const FIRST_GROUP_ID = 100_000;

export interface ClusterNode {
  name: string;
  roles: string[];
  pid: number;
  data_dir: string;
  url: string;
  failure_domain: string;
}

export const getPort = (node: ClusterNode) => Number(new URL(node.url).port);
export const getGroupId = (node: ClusterNode) => FIRST_GROUP_ID + getPort(node);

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

function readClusterFile(dataDirectory: string): ClusterFile {
  return JSON.parse(readFileSync(join(dataDirectory, "cluster.json"), "utf8"));
}

/** Runs `bin/worthwise` with `input` as its standard input, and returns its standard output. */
export async function runWorthwise(words: string[], input = "", gid?: number): Promise<string> {
  const result = promisify(execFile)(WORTHWISE, words, { maxBuffer: Infinity, timeout: HANG_TIMEOUT_MS, gid });
  result.child.stdin?.end(input);
  return (await result).stdout;
}

export class LocalCluster extends ClusterApi {
  private readonly pausedPids = new Set<number>();
  private startOptions: string[] = [];

  /** With `usesGroupIds`, `startNode` gives each node its own group ID, by which a firewall identifies its sockets. */
  constructor(
    private readonly dataDirectory: string,
    private readonly usesGroupIds = false,
  ) {
    super(() => {
      const { gateways, nodes, embedder, api_key_file } = readClusterFile(dataDirectory);
      return {
        gateways,
        embedder,
        nodeUrls: nodes.map(({ url }) => url),
        apiKey: readFileSync(api_key_file, "utf8").trim(),
      };
    });
  }

  listNodes(): ClusterNode[] {
    return readClusterFile(this.dataDirectory).nodes;
  }

  async start(nodes: string, settings: string[], zoneCount?: number): Promise<void> {
    const options = settings.flatMap((setting) => ["--set", setting]);
    if (zoneCount) options.push("--zones", `${zoneCount}`);
    this.startOptions = ["--base-port", `${await findBasePort()}`, "--nodes", nodes, ...options];
    await this.runCommand("start", ...this.startOptions);
  }

  /** Kills every node, and starts a new cluster with the same ports and settings, no data and another secret. */
  async replaceWithNewCluster(): Promise<void> {
    await Promise.all(this.listNodes().map((node) => this.killNode(node)));
    await this.runCommand("stop");
    await rename(this.dataDirectory, `${this.dataDirectory}.lost`);
    await this.runCommand("start", ...this.startOptions);
  }

  /** Synchronous, so that a signal handler can call it. */
  stop(): void {
    for (const pid of this.pausedPids) process.kill(pid, "SIGCONT");
    execFileSync(WORTHWISE, ["cluster", "stop", "--data-dir", this.dataDirectory], { stdio: "ignore" });
  }

  private async runCommand(...words: string[]): Promise<void> {
    await this.runClientCommand(["cluster", ...words]);
  }

  runClientCommand(words: string[], input = "", gid?: number): Promise<string> {
    return runWorthwise([...words, "--data-dir", this.dataDirectory], input, gid);
  }

  async startNode(node: ClusterNode): Promise<void> {
    await this.runClientCommand(
      ["cluster", "start-node", node.name],
      "",
      this.usesGroupIds ? getGroupId(node) : undefined,
    );
  }

  /** `nodes` must be all that are down. */
  async startNodes(nodes: ClusterNode[]): Promise<void> {
    await (this.usesGroupIds ? Promise.all(nodes.map((node) => this.startNode(node))) : this.runCommand("start"));
  }

  async killNode(node: ClusterNode): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await waitUntil(`${node.name} releases its port`, () => isPortFree(getPort(node)));
  }

  async runWhilePaused(nodes: ClusterNode[], action: () => Promise<unknown>): Promise<void> {
    for (const { pid } of nodes) {
      process.kill(pid, "SIGSTOP");
      this.pausedPids.add(pid);
    }
    await action();
    for (const { pid } of nodes) {
      process.kill(pid, "SIGCONT");
      this.pausedPids.delete(pid);
    }
  }
}
