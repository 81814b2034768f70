/** The phases of a run, from an empty cluster to a complete record. */
import { setTimeout as sleep } from "node:timers/promises";
import { History } from "../history.js";
import { Probes } from "../probes/index.js";
import { ProbeClient } from "../probes/probe-client.js";
import { type Operation, Recorder, readRecord, type SearchRequest } from "../record.js";
import { AUTOSAVE_WORKSPACE_ID, AutosaveActor, createAutosavePages } from "./autosave.js";
import { Client } from "./client.js";
import type { Cluster } from "./cluster.js";
import { FaultInjector } from "./faults.js";
import { ALL_PRINCIPALS, type DocumentKey, Generator, KEYWORDS, MAX_TOP_K } from "./generator.js";
import { Random } from "./random.js";
import { forEachConcurrently, splitIntoGroups, waitUntil } from "./wait.js";
import { Actor, DOCUMENT_KEYS, type DocumentHint, listDocuments, WORKSPACE_IDS } from "./workload.js";

const AUTOSAVE_ACTOR_COUNT = 2;
/** Multiplies `intervalMs` for autosave actors, whose action has several large requests. It limits the record's size. */
const AUTOSAVE_INTERVAL_FACTOR = 3;
const BACKLOG_BOUND = 40;
const BACKLOG_WORKSPACE_ID = "backlog";
const ALL_WORKSPACE_IDS = [...WORKSPACE_IDS, BACKLOG_WORKSPACE_ID, AUTOSAVE_WORKSPACE_ID];
/** Multiplies `intervalMs` for the probes. */
const PROBE_INTERVAL_FACTOR = 5;
export const DEFAULT_SETTINGS = [`backlog.max_chunks_per_workspace=${BACKLOG_BOUND}`, "embedder.dimensions=64"];

export interface ScenarioOptions {
  seed: number;
  nodes: string;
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
  private readonly client: Client;
  private readonly generator: Generator;
  private readonly faults: FaultInjector;
  private readonly probes: Probes;
  private readonly hints = new Map<DocumentKey, DocumentHint>();
  private readonly writtenKeys = [...DOCUMENT_KEYS];

  constructor(
    private readonly cluster: Cluster,
    private readonly recordPath: string,
    private readonly options: ScenarioOptions,
  ) {
    this.recorder = new Recorder(recordPath);
    this.client = this.createClient(0);
    this.generator = this.createGenerator("setup");
    this.faults = new FaultInjector(cluster, this.recorder, new Random(`${options.seed}:faults`), options.pauseMs);
    this.probes = new Probes(new ProbeClient(cluster, this.recorder), (name) => this.createGenerator(name));
  }

  async run(): Promise<void> {
    this.recorder.appendNote("run", this.options);
    await this.loadDocuments();
    await this.measureEmbeddingReuse();
    await this.runUnderLoad(async () => {
      this.recorder.phase = "healthy";
      await sleep(this.options.healthyMs);
      this.recorder.phase = "faults";
      // Lets the requests of the healthy phase finish before the first fault.
      await sleep(1000);
      await this.probeBacklog();
      for (let round = 0; round < this.options.roundCount; round++) {
        await this.faults.runRound(this.options.fullRestartCount);
        await this.faults.restartDuringLostMachine(() => this.waitForService());
        if (this.options.flipsBits) await this.faults.restartWithFlippedBits();
      }
      await this.faults.splitWorkspace(AUTOSAVE_WORKSPACE_ID);
    });
    await this.probes.runFinalProbes(ALL_WORKSPACE_IDS);
    this.recorder.phase = "final";
    await this.readFinalState();
    this.recorder.phase = "reference";
    await this.recordReferenceChunks();
    await this.recordReferenceEmbeddings();
    this.recorder.close();
  }

  private createClient(gatewayIndex: number): Client {
    return new Client(this.cluster.readClusterFile().gateways, this.cluster.readApiKey(), this.recorder, gatewayIndex);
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
  private async probeBacklog(): Promise<void> {
    await this.faults.configureEmbedder(true, 0);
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
    await this.faults.configureEmbedder(false, 0);
  }

  private async readFinalState(): Promise<void> {
    for (const mode of [undefined, "keyword", "hybrid"] as const)
      await this.waitUntilSearchable(ALL_WORKSPACE_IDS, mode);
    for (const workspaceId of ALL_WORKSPACE_IDS) {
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
    await forEachConcurrently(splitIntoGroups([...texts], 32), async (input) => {
      const { data } = await this.cluster.callEmbedder<{ data: { index: number; embedding: number[] }[] }>(
        "POST",
        "/queries/v1/embeddings",
        { model: "fake", input },
      );
      for (const { index, embedding } of data) {
        this.recorder.appendNote("embedding", { text: input[index] as string, vector: embedding });
      }
    });
  }
}
