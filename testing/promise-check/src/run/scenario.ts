/** The phases of a run, from an empty cluster to a complete record. */
import { setTimeout as sleep } from "node:timers/promises";
import type { CheckName } from "../checks/index.js";
import { History } from "../history.js";
import { startCertificateReload } from "../probes/certificate-reload.js";
import { restoreCluster } from "../probes/continuous-backup.js";
import { CORPUS_WORKSPACE_ID } from "../probes/corpus.js";
import { type ProbeOptions, Probes } from "../probes/index.js";
import { ModelChangeProbe, SECOND_EMBEDDER } from "../probes/model-change.js";
import { ProbeClient } from "../probes/probe-client.js";
import { type Operation, Recorder, readRecord, type SearchRequest } from "../record.js";
import { AUTOSAVE_WORKSPACE_ID, AutosaveActor, createAutosavePages } from "./autosave.js";
import { Client } from "./client.js";
import { LocalCluster } from "./cluster.js";
import type { ClusterApi } from "./cluster-api.js";
import { FaultInjector } from "./faults.js";
import { ALL_PRINCIPALS, type DocumentKey, Generator, KEYWORDS, MAX_TOP_K } from "./generator.js";
import { Random } from "./random.js";
import { startSplit } from "./splits.js";
import { forEachConcurrently, splitIntoGroups, waitUntil } from "./wait.js";
import { Actor, DOCUMENT_KEYS, type DocumentHint, listDocuments, WORKSPACE_IDS } from "./workload.js";

const AUTOSAVE_ACTOR_COUNT = 2;
/** Multiplies `intervalMs` for autosave actors, whose action has several large requests. It limits the record's size. */
const AUTOSAVE_INTERVAL_FACTOR = 3;
const BACKLOG_BOUND = 40;
const BACKLOG_WORKSPACE_ID = "backlog";
/** Multiplies `intervalMs` for the probes. */
const PROBE_INTERVAL_FACTOR = 5;
const BACKLOG_SETTING = `backlog.max_chunks_per_workspace=${BACKLOG_BOUND}`;
export const DEFAULT_SETTINGS = [BACKLOG_SETTING, "embedder.dimensions=64", "backup.interval=2s"];
/** The operations of a run with external faults, which repeat in this order. Each store is split in turn. */
const EXTERNAL_OPERATIONS = ["vector", "text", "compactions", "log", "metadata", "compactions"];
const EXTERNAL_OPERATION_INTERVAL_MS = 15_000;

export interface ScenarioOptions extends ProbeOptions {
  seed: number;
  zoneCount?: number;
  cutsNetwork: boolean;
  changesModel: boolean;
  restoresCluster: boolean;
  tlsDirectory?: string;
  /** Duration of the load on a cluster whose faults are external. */
  durationMs: number;
  settings: string[];
  roundCount: number;
  fullRestartCount: number;
  flipsBits: boolean;
  pauseMs: number;
  healthyMs: number;
  /** Mean delay between two actions of one client. */
  intervalMs: number;
}

export class Scenario {
  private readonly recorder: Recorder;
  private client: Client;
  private readonly generator: Generator;
  private readonly probeClient: ProbeClient;
  private readonly probes: Probes;
  private readonly hints = new Map<DocumentKey, DocumentHint>();
  private readonly workspaceIds = [...WORKSPACE_IDS, AUTOSAVE_WORKSPACE_ID];
  private readonly writtenKeys = [...DOCUMENT_KEYS];

  constructor(
    private readonly cluster: ClusterApi,
    private readonly recordPath: string,
    private readonly options: ScenarioOptions,
  ) {
    this.recorder = new Recorder(recordPath);
    this.client = this.createClient(0);
    this.generator = this.createGenerator("setup");
    this.probeClient = new ProbeClient(cluster, this.recorder);
    this.probes = new Probes(this.probeClient, (name) => this.createGenerator(name), options);
  }

  async run(): Promise<void> {
    const isExternal = !(this.cluster instanceof LocalCluster);
    this.recorder.appendNote("run", { ...this.options, isExternal, skippedChecks: this.listSkippedChecks() });
    await this.cluster.waitUntilHealthy();
    await this.loadDocuments();
    await this.measureEmbeddingReuse();
    await this.runUnderLoad(async () => {
      this.recorder.phase = "healthy";
      await sleep(this.options.healthyMs);
      this.recorder.phase = "faults";
      // Lets the requests of the healthy phase finish before the first fault.
      await sleep(1000);
      await (this.cluster instanceof LocalCluster ? this.injectFaults(this.cluster) : this.runOperations());
    });
    this.recorder.logFault("the load has ended");
    await this.cluster.waitUntilHealthy();
    if (this.cluster instanceof LocalCluster && this.options.restoresCluster && this.options.backupUrl) {
      await restoreCluster(this.probeClient, this.cluster, this.options.backupUrl);
      // The new cluster has another administrator key.
      this.client = this.createClient(0);
    }
    await this.probes.runFinalProbes(this.workspaceIds);
    this.recorder.phase = "final";
    await this.readFinalState();
    this.recorder.phase = "reference";
    await this.recordReferenceChunks();
    await this.recordReferenceEmbeddings();
    this.recorder.close();
  }

  private listSkippedChecks(): CheckName[] {
    const isLocal = this.cluster instanceof LocalCluster;
    const isExercisedByName = {
      "backlog-bound": isLocal && this.options.settings.includes(BACKLOG_SETTING),
      backup: isLocal,
      erasure: isLocal,
      "continuous-backup": this.options.backupUrl,
      "model-change": this.options.changesModel,
      "certificate-reload": this.options.tlsDirectory,
    } satisfies Partial<Record<CheckName, unknown>>;
    return Object.entries(isExercisedByName).flatMap(([name, isExercised]) => (isExercised ? [] : [name as CheckName]));
  }

  private async injectFaults(cluster: LocalCluster): Promise<void> {
    const { options } = this;
    const modelChange = options.changesModel
      ? new ModelChangeProbe(this.probeClient, new Random(`${options.seed}:model`), WORKSPACE_IDS)
      : undefined;
    const startOperations = async () => {
      await modelChange?.advanceChange();
      return options.tlsDirectory ? startCertificateReload(this.probeClient, cluster, options.tlsDirectory) : undefined;
    };
    const faults = new FaultInjector(
      cluster,
      this.recorder,
      new Random(`${options.seed}:faults`),
      options.pauseMs,
      startOperations,
    );
    if (options.settings.includes(BACKLOG_SETTING)) await this.probeBacklog(faults);
    const waitForService = () => this.waitForService();
    for (let round = 0; round < options.roundCount; round++) {
      await faults.runRound(options.fullRestartCount);
      await faults.restartDuringLostMachine(waitForService);
      if (options.flipsBits) await faults.restartWithFlippedBits();
      if (options.zoneCount) await faults.runZoneRound(waitForService);
      if (options.cutsNetwork) await faults.runNetworkRound(waitForService);
    }
    await modelChange?.finishChange();
    await faults.splitWorkspace(AUTOSAVE_WORKSPACE_ID);
  }

  /** Splits and compacts for `durationMs`, so that external faults interrupt those operations. */
  private async runOperations(): Promise<void> {
    const { cluster, recorder } = this;
    recorder.logFault(`external faults may occur for ${this.options.durationMs} ms`);
    const endMs = performance.now() + this.options.durationMs;
    const unsplitIds = WORKSPACE_IDS.slice();
    for (let index = 0; performance.now() < endMs; index++) {
      await sleep(EXTERNAL_OPERATION_INTERVAL_MS);
      const operation = EXTERNAL_OPERATIONS[index % EXTERNAL_OPERATIONS.length] as string;
      if (operation === "compactions") {
        // It fails by design if a node stays down for repair.delay.
        recorder.logFault("compact");
        await cluster.waitForOperation(await cluster.startOperation(operation, {}));
        continue;
      }
      // A workspace can get its own partition only once.
      const workspaceId = operation === "log" ? unsplitIds.shift() : CORPUS_WORKSPACE_ID;
      if (workspaceId === undefined) continue;
      const finishSplit = await startSplit(cluster, recorder, operation, workspaceId);
      await finishSplit();
    }
  }

  private createClient(gatewayIndex: number): Client {
    const { gateways, apiKey } = this.cluster.getEndpoints();
    return new Client(gateways, apiKey, this.recorder, gatewayIndex);
  }

  private createGenerator(name: string): Generator {
    return new Generator(name, new Random(`${this.options.seed}:${name}`));
  }

  /** Repeats a write until it is acknowledged. Each attempt has a new title, because it is a distinct write. */
  private writeUntilAcknowledged(operation: Operation): Promise<unknown> {
    return waitUntil(`${operation.op} of ${operation.document_id} is acknowledged`, async () => {
      const title = operation.op === "delete" ? undefined : this.generator.createTitle();
      return (await this.client.sendRequest("write", { ...operation, title })).body;
    });
  }

  /** Waits until each workspace answers a write and a search. */
  private async waitForService(): Promise<void> {
    for (const key of DOCUMENT_KEYS.filter(({ document_id }) => document_id === DOCUMENT_KEYS[0]?.document_id)) {
      await this.client.sendUntilDecided("write", { op: "delete", ...key });
      await this.client.sendUntilAnswered("search", {
        workspaceId: key.workspace_id,
        search: { query: "launch", top_k: 3 },
      });
    }
  }

  private async loadDocuments(): Promise<void> {
    for (const key of DOCUMENT_KEYS) this.hints.set(key, { text: this.generator.editText(""), sourceVersion: 0 });
    await forEachConcurrently([...this.hints], ([key, { text = "" }]) =>
      this.writeUntilAcknowledged(this.generator.createPut(key, text)),
    );
  }

  private async waitUntilSearchable(workspaceIds: string[], mode?: SearchRequest["mode"]): Promise<void> {
    const search = { query: KEYWORDS.join(" "), mode, top_k: MAX_TOP_K, principals: ALL_PRINCIPALS };
    for (const workspaceId of workspaceIds) {
      await waitUntil(`${workspaceId} is searchable`, async () => {
        const { body } = await this.client.sendRequest("search", { workspaceId, search });
        return body && !body.partial && body.freshness.lag_ms === 0;
      });
    }
  }

  /** Returns the embedder's document input count, once no replica waits for a vector. */
  private async getSettledInputCount(): Promise<number> {
    await this.waitUntilSearchable(WORKSPACE_IDS);
    await waitUntil("no chunk is pending", async () => {
      const status = await this.cluster.verifyStores();
      this.recorder.appendNote("verification", { status });
      return status.result?.pending_chunk_count === 0;
    });
    return (await this.cluster.callEmbedder<{ documents: { input_count: number } }>("GET", "/stats")).documents
      .input_count;
  }

  private async measureEmbeddingReuse(): Promise<void> {
    const countBefore = await this.getSettledInputCount();
    await forEachConcurrently([...this.hints], async ([key, { text = "" }]) => {
      await this.writeUntilAcknowledged(this.generator.createPatch(key));
      await this.writeUntilAcknowledged(this.generator.createPut(key, text));
    });
    this.recorder.appendNote("embedderUsage", { countBefore, countAfter: await this.getSettledInputCount() });
  }

  private async runUnderLoad(action: () => Promise<void>): Promise<void> {
    const clientCounts = {
      sendWrite: 6,
      sendSearch: 3,
      sendRead: 3,
      searchOwnWrite: 1,
      deleteAndReopenWorkspace: 1,
      sendKeywordSearch: 2,
      searchOwnWriteByKeyword: 1,
    };
    let isRunning = true;
    const loops = Object.entries(clientCounts).flatMap(([method, length]) =>
      Array.from({ length }, async (_, index) => {
        const generator = this.createGenerator(`${method}${index}`);
        const actor = new Actor(this.createClient(index), generator, this.hints);
        while (isRunning) {
          await sleep(generator.random.nextInteger(2 * this.options.intervalMs));
          await actor[method as keyof typeof clientCounts]();
        }
      }),
    );
    const probeLoops = this.probes.getRepeatedActions().map(async (runProbe) => {
      while (isRunning) {
        await runProbe();
        await sleep(PROBE_INTERVAL_FACTOR * this.options.intervalMs);
      }
    });
    const runAction = () =>
      action().finally(() => {
        isRunning = false;
      });
    await Promise.all([...loops, ...probeLoops, ...this.startAutosaveLoops(() => isRunning), runAction()]);
  }

  private startAutosaveLoops(isRunning: () => boolean): Promise<void>[] {
    const pages = createAutosavePages(this.createGenerator("autosave"));
    this.writtenKeys.push(...pages.map((page) => page.key));
    return Array.from({ length: AUTOSAVE_ACTOR_COUNT }, async (_, index) => {
      const generator = this.createGenerator(`autosave${index}`);
      const actor = new AutosaveActor([this.createClient(index), this.createClient(index + 1)], generator, pages);
      while (isRunning()) {
        await sleep(generator.random.nextInteger(2 * AUTOSAVE_INTERVAL_FACTOR * this.options.intervalMs));
        await actor.editPage();
      }
    });
  }

  /** Fills the backlog of a new workspace, and then sends the writes that a full backlog must not refuse. */
  private async probeBacklog(faults: FaultInjector): Promise<void> {
    this.workspaceIds.push(BACKLOG_WORKSPACE_ID);
    await faults.configureEmbedder(true, 0);
    this.recorder.appendNote("backlogProbe", { workspaceId: BACKLOG_WORKSPACE_ID, bound: BACKLOG_BOUND });
    const accepted: [DocumentKey, string][] = [];
    for (let index = 0; accepted.length < 2 * BACKLOG_BOUND && index < 10 * BACKLOG_BOUND; index++) {
      const key = { workspace_id: BACKLOG_WORKSPACE_ID, document_id: `page ${index}` };
      const text = this.generator.createParagraph();
      this.writtenKeys.push(key);
      const { body, problem } = await this.client.sendRequest("write", this.generator.createPut(key, text));
      if (problem?.code === "backlog_full") break;
      if (body) accepted.push([key, text]);
    }
    for (const [key, text] of accepted.slice(0, 1)) {
      await this.client.sendRequest("write", this.generator.createPut(key, text));
      await this.client.sendRequest("write", this.generator.createPatch(key));
      await this.client.sendRequest("write", { op: "delete", ...key });
    }
    await sleep(2000);
    await faults.configureEmbedder(false, 0);
  }

  private async readFinalState(): Promise<void> {
    for (const mode of [undefined, "keyword", "hybrid"] as const)
      await this.waitUntilSearchable(this.workspaceIds, mode);
    for (const workspaceId of this.workspaceIds) {
      await this.client.sendUntilDecided("getWorkspace", { workspaceId });
      await listDocuments(this.client, workspaceId, 10);
      const search = { query: "budget", top_k: 5, exact: true, min_version: 1 };
      await this.client.sendUntilDecided("search", { workspaceId, search });
    }
    await forEachConcurrently(this.writtenKeys, (key) =>
      this.client.sendUntilDecided("get", { workspaceId: key.workspace_id, documentId: key.document_id }),
    );
    this.recorder.appendNote("verification", { status: await this.cluster.verifyStores() });
  }

  /** Stores and reads each text that can have been applied but was never read, to learn its chunks. */
  private async recordReferenceChunks(): Promise<void> {
    const history = new History(await readRecord(this.recordPath));
    const texts = history.attempts
      .filter(({ write }) => write.startMs < Infinity)
      .flatMap(({ operation }) => operation.text ?? [])
      .filter((text) => !history.chunksByText.has(text));
    await forEachConcurrently([...new Set(texts).values()], async (text) => {
      // One workspace for each text keeps these puts below the backlog bound.
      const workspaceId = `reference ${this.generator.createTitle()}`;
      await this.writeUntilAcknowledged({ op: "put", workspace_id: workspaceId, document_id: "page", text });
      await this.client.sendUntilDecided("get", { workspaceId, documentId: "page" });
    });
  }

  private async recordReferenceEmbeddings(): Promise<void> {
    const history = new History(await readRecord(this.recordPath));
    const texts = new Set([
      ...history.getAnswered("search").map(({ request }) => request.search.query),
      ...[...history.chunksByText.values()].flat().map((chunk) => chunk.text),
    ]);
    const embedders: { name: string; dimensions?: number }[] = [{ name: "default" }];
    if (this.options.changesModel) embedders.push(SECOND_EMBEDDER);
    for (const { name, dimensions } of embedders) {
      await forEachConcurrently(splitIntoGroups([...texts], 32), async (input) => {
        const { data } = await this.cluster.callEmbedder<{ data: { index: number; embedding: number[] }[] }>(
          "POST",
          "/queries/v1/embeddings",
          { model: "fake", input, dimensions },
        );
        for (const { index, embedding } of data) {
          this.recorder.appendNote("embedding", { embedder: name, text: input[index] as string, vector: embedding });
        }
      });
    }
  }
}
