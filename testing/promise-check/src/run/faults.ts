/** The faults. Each one ends with every process running again. */
import { execFile } from "node:child_process";
import { mkdir, rename, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Recorder } from "../record.js";
import type { ClusterNode, LocalCluster } from "./cluster.js";
import { flipBits } from "./files.js";
import { runWhileBlocked } from "./firewall.js";
import type { Random } from "./random.js";
import { startSplit } from "./splits.js";
import { waitUntil } from "./wait.js";
import { WORKSPACE_IDS } from "./workload.js";

const OUTAGE_MS = 1500;
const DAMAGED_FILE_COUNT = 12;
/** With fewer log nodes, a restarted one may wait for the lost one. */
const MIN_LOG_NODES_FOR_LOST_MACHINE = 5;

/** Longer than the 4 s after which a silent node is fenced. */
const CUT_MS = 6000;
const DIRECTIONS = ["all", "inbound", "outbound"] as const;
type Direction = (typeof DIRECTIONS)[number];

const formatNames = (nodes: ClusterNode[]) => nodes.map(({ name }) => name).join(", ");

export class FaultInjector {
  private splitCount = 0;

  constructor(
    private readonly cluster: LocalCluster,
    private readonly recorder: Recorder,
    private readonly random: Random,
    private readonly pauseMs: number,
    /** Starts operations before each fault, and can return a function that checks them after the recovery. */
    private readonly startOperations: () => Promise<(() => Promise<void>) | undefined>,
  ) {}

  /** Kills all nodes `fullRestartCount` times and runs each other fault once, in random order, each during a split. */
  async runRound(fullRestartCount: number): Promise<void> {
    const storeRole = () => this.random.pickElement(["text", "metadata", "vector", "vector"]);
    const anyRole = () => this.random.pickElement(["log", "gateway", storeRole()]);
    const [emptyRole = "", oldRole = ""] = this.random.shuffleElements(["log", storeRole()]);
    const [shortPauseRole = "", longPauseRole = ""] = this.random.shuffleElements(["log", storeRole()]);
    const faults = [
      async () => this.restartNode(await this.pickNode(anyRole())),
      async () => this.pauseNode(await this.pickNode(shortPauseRole), OUTAGE_MS),
      async () => this.pauseNode(await this.pickNode(longPauseRole), this.pauseMs),
      async () => this.restartWithEmptyDisk(await this.pickNode(emptyRole)),
      async () => this.restartWithOldDisk(await this.pickNode(oldRole)),
      ...Array.from({ length: fullRestartCount }, () => () => this.restartAllNodes()),
    ];
    await this.injectFaults(faults);
  }

  /** Kills and pauses a whole zone, and restarts one more node while a zone is down. */
  async runZoneRound(waitForService: () => Promise<void>): Promise<void> {
    await this.injectFaults([
      () => this.restartZone(waitForService),
      () =>
        this.restartZone(async (nodes) => {
          await this.waitUntilFenced(nodes);
          await this.restartNode(this.random.pickElement(this.listOtherNodes(nodes)));
          await waitForService();
        }),
      async () => {
        const nodes = await this.pickZone();
        this.recorder.logFault(`pause ${formatNames(nodes)} for ${this.pauseMs} ms`);
        await this.cluster.runWhilePaused(nodes, () => sleep(this.pauseMs));
      },
    ]);
  }

  /**
   * Cuts off a node in both directions and in each one, and then a zone, and separates two zones. Call it after
   * `runRound`, whose restart of all nodes gives each its group ID.
   */
  async runNetworkRound(waitForService: () => Promise<void>): Promise<void> {
    const cutOff = (nodes: ClusterNode[], direction: Direction, others = this.listOtherNodes(nodes)) => {
      this.recorder.logFault(`block ${direction} connections of ${formatNames(nodes)} with ${formatNames(others)}`);
      const routes = [
        ...(direction === "inbound" ? [] : [{ sources: nodes, targets: others }]),
        ...(direction === "outbound" ? [] : [{ sources: others, targets: nodes }]),
      ];
      return runWhileBlocked(routes, async () => {
        await sleep(CUT_MS);
        await waitForService();
        this.recorder.logFault("service has resumed during the cut");
      });
    };
    const pickRole = () => this.random.pickElement(["log", "log", "text", "vector"]);
    await this.injectFaults([
      ...DIRECTIONS.map((direction) => async () => cutOff([await this.pickNode(pickRole())], direction)),
      async () => cutOff(await this.pickZone(), "all"),
      async () => cutOff(await this.pickZone(), this.random.pickElement(DIRECTIONS.slice(1))),
      async () => {
        const nodes = await this.pickZone();
        await cutOff(nodes, "all", this.listZoneNodes(this.random.pickElement(this.listOtherNodes(nodes))));
      },
    ]);
  }

  private async injectFaults(faults: (() => Promise<void>)[]): Promise<void> {
    for (const injectFault of this.random.shuffleElements(faults)) {
      const checkOperations = await this.startOperations();
      const errorRate = this.random.pickElement([0, 0, 0.3]);
      const isStalled = this.random.nextChance(30);
      const finishSplit = await this.startNextSplit();
      await this.configureEmbedder(isStalled, errorRate);
      await injectFault();
      await this.configureEmbedder(false, 0);
      await this.cluster.waitUntilHealthy();
      await finishSplit();
      await checkOperations?.();
      await sleep(OUTAGE_MS);
    }
  }

  /** Splits `workspaceId` in each store, and kills one of its text replicas during the text split. */
  async splitWorkspace(workspaceId: string): Promise<void> {
    for (const store of ["text", "metadata", "vector"]) {
      const finishSplit = await startSplit(this.cluster, this.recorder, store, workspaceId);
      if (store === "text") await this.restartNode(await this.pickNode(store, workspaceId));
      await this.cluster.waitUntilHealthy();
      await finishSplit();
    }
  }

  /** Restarts a log node and then a store node with flipped bits in their files, and verifies the stores after each. */
  async restartWithFlippedBits(): Promise<void> {
    for (const role of ["log", this.random.pickElement(["text", "metadata", "vector"])]) {
      const node = await this.pickNode(role);
      await this.restartNode(node, async () => {
        for (const location of await flipBits(node.data_dir, DAMAGED_FILE_COUNT, this.random)) {
          this.recorder.logFault(`flip a bit at ${location}`);
        }
      });
      // Verification reads every row, so the damage is found before the next fault. It can fail for that reason.
      await waitUntil("a verification succeeds", async () => (await this.cluster.verifyStores()).state === "succeeded");
      await this.cluster.waitUntilHealthy();
    }
  }

  /** Kills a log node, restarts another once the first is fenced, and calls `waitForService` while the first is down. */
  async restartDuringLostMachine(waitForService: () => Promise<void>): Promise<void> {
    const logNodes = this.cluster.listNodes().filter((node) => node.roles.includes("log"));
    if (logNodes.length < MIN_LOG_NODES_FOR_LOST_MACHINE) return;
    const lostNode = await this.pickNode("log");
    await this.restartNode(lostNode, async () => {
      await this.waitUntilFenced([lostNode]);
      await this.restartNode(this.random.pickElement(logNodes.filter((node) => node.name !== lostNode.name)));
      await waitForService();
      this.recorder.logFault(`service has resumed without ${lostNode.name}`);
    });
    await this.cluster.waitUntilHealthy();
  }

  async configureEmbedder(isStalled: boolean, errorRate: number): Promise<void> {
    if (isStalled || errorRate > 0) this.recorder.logFault(isStalled ? "stall the embedder" : "fail embedder calls");
    const documents = { max_inputs_per_second: isStalled ? 0 : null, error_rate: errorRate };
    await this.cluster.callEmbedder("PUT", "/config", { documents });
  }

  /** Starts a split, and returns a function that waits for its end and records it. */
  private async startNextSplit(): Promise<() => Promise<void>> {
    const stores = ["vector", "log", "text", "metadata", "vector", "vector"];
    const index = this.splitCount++;
    // A workspace can get its own partition only once, and the deleted workspace can be too small to split.
    const workspaceId = WORKSPACE_IDS[Math.floor(index / stores.length) % (WORKSPACE_IDS.length - 1)] as string;
    const isFirstPass = index < stores.length * (WORKSPACE_IDS.length - 1);
    const store = isFirstPass ? (stores[index % stores.length] as string) : this.random.pickElement(stores.slice(2));
    return startSplit(this.cluster, this.recorder, store, workspaceId);
  }

  /** Picks a node with `role`, and prefers the leader or a replica of `workspaceId`, by default the hot workspace. */
  private async pickNode(role: string, workspaceId = WORKSPACE_IDS[0]): Promise<ClusterNode> {
    const shards = (await this.cluster.getShards(workspaceId)).filter((shard) => shard.store === role);
    const names = shards.flatMap((shard) =>
      shard.leader && this.random.nextChance(70) ? [shard.leader] : shard.replicas.map((replica) => replica.node),
    );
    const nodes = this.cluster.listNodes().filter((node) => node.roles.includes(role));
    return this.random.pickElement(names.length > 0 ? nodes.filter((node) => names.includes(node.name)) : nodes);
  }

  private async pickZone(): Promise<ClusterNode[]> {
    return this.listZoneNodes(await this.pickNode("log"));
  }

  private listZoneNodes(member: ClusterNode): ClusterNode[] {
    return this.cluster.listNodes().filter((node) => node.failure_domain === member.failure_domain);
  }

  private listOtherNodes(nodes: ClusterNode[]): ClusterNode[] {
    return this.cluster.listNodes().filter((node) => !nodes.some(({ name }) => name === node.name));
  }

  private async waitUntilFenced(nodes: ClusterNode[]): Promise<void> {
    await waitUntil(`the replicas of ${formatNames(nodes)} are fenced`, async () =>
      (await this.cluster.getShards())
        .filter((shard) => shard.store === "log")
        .flatMap((shard) => shard.replicas)
        .every((replica) => replica.fenced || !nodes.some(({ name }) => name === replica.node)),
    );
  }

  private async restartZone(beforeStart: (nodes: ClusterNode[]) => Promise<void>): Promise<void> {
    const nodes = await this.pickZone();
    this.recorder.logFault(`kill ${formatNames(nodes)}`);
    await Promise.all(nodes.map((node) => this.cluster.killNode(node)));
    await beforeStart(nodes);
    this.recorder.logFault(`service has resumed without ${formatNames(nodes)}`);
    await this.cluster.startNodes(nodes);
  }

  private async pauseNode(node: ClusterNode, durationMs: number): Promise<void> {
    this.recorder.logFault(`pause ${node.name} for ${durationMs} ms`);
    await this.cluster.runWhilePaused([node], () => sleep(durationMs));
  }

  private async restartNode(node: ClusterNode, beforeStart?: () => Promise<unknown>): Promise<void> {
    this.recorder.logFault(`kill ${node.name}`);
    await this.cluster.killNode(node);
    await sleep(OUTAGE_MS);
    await beforeStart?.();
    await this.cluster.startNode(node);
  }

  private restartWithEmptyDisk(node: ClusterNode): Promise<void> {
    return this.restartNode(node, async () => {
      this.recorder.logFault(`restart ${node.name} with an empty disk`);
      await rm(node.data_dir, { recursive: true });
      await mkdir(node.data_dir);
    });
  }

  private async restartWithOldDisk(node: ClusterNode): Promise<void> {
    const copyDirectory = `${node.data_dir}.old`;
    this.recorder.logFault(`copy the disk of ${node.name}`);
    await this.cluster.runWhilePaused([node], () => promisify(execFile)("cp", ["-a", node.data_dir, copyDirectory]));
    await sleep(2 * OUTAGE_MS);
    await this.restartNode(node, async () => {
      this.recorder.logFault(`restart ${node.name} with its old disk`);
      await rm(node.data_dir, { recursive: true });
      await rename(copyDirectory, node.data_dir);
    });
  }

  private async restartAllNodes(): Promise<void> {
    this.recorder.logFault("kill every node");
    await Promise.all(this.cluster.listNodes().map((node) => this.cluster.killNode(node)));
    await this.cluster.startNodes(this.cluster.listNodes());
  }
}
