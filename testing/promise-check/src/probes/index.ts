/** Schedules the probes. */

import { LocalCluster } from "../run/cluster.js";
import type { Generator } from "../run/generator.js";
import { probeBackup, RESTORED_WORKSPACE_ID } from "./backup.js";
import { probeContinuousBackup } from "./continuous-backup.js";
import { CORPUS_WORKSPACE_ID, CorpusProbe } from "./corpus.js";
import { ERASURE_WORKSPACE_IDS, ErasureProbe } from "./erasure.js";
import { HYBRID_WORKSPACE_ID, probeHybridMatches } from "./hybrid-matches.js";
import { probeKeywordRanking, RANKING_WORKSPACE_IDS } from "./keyword-ranking.js";
import { ORDERED_WORKSPACE_ID, OrderedWritesProbe } from "./ordered-writes.js";
import type { ProbeClient } from "./probe-client.js";
import { probeRejectedChunks, REJECTED_WORKSPACE_ID } from "./rejected-chunks.js";
import { probeReopening } from "./reopening.js";
import { SmallWorkspacesProbe } from "./small-workspaces.js";
import { FLOOD_PROFILE, RATE_LIMIT_PROFILE, ThrottlingProbe } from "./throttling.js";
import { probeWorkspaceListing } from "./workspace-listing.js";

export interface ProbeOptions {
  backupUrl?: string;
  corpusBatchSize: number;
  smallWorkspaceCount: number;
  sendsFloods: boolean;
}

export class Probes {
  private readonly corpus: CorpusProbe;
  private readonly smallWorkspaces: SmallWorkspacesProbe;
  private readonly throttling: ThrottlingProbe[];
  private readonly orderedWrites: OrderedWritesProbe;
  private readonly erasure: ErasureProbe;
  private readonly workspaceIds = [
    ORDERED_WORKSPACE_ID,
    REJECTED_WORKSPACE_ID,
    HYBRID_WORKSPACE_ID,
    CORPUS_WORKSPACE_ID,
    ...RANKING_WORKSPACE_IDS,
  ];

  constructor(
    private readonly client: ProbeClient,
    createGenerator: (name: string) => Generator,
    private readonly options: ProbeOptions,
  ) {
    this.corpus = new CorpusProbe(client, createGenerator("corpus").random, options.corpusBatchSize);
    this.smallWorkspaces = new SmallWorkspacesProbe(
      client,
      createGenerator("small").random,
      options.smallWorkspaceCount,
    );
    const profiles = options.sendsFloods ? [RATE_LIMIT_PROFILE, FLOOD_PROFILE] : [RATE_LIMIT_PROFILE];
    this.throttling = profiles.map((profile) => new ThrottlingProbe(client, profile));
    this.workspaceIds.push(...profiles.map(({ workspaceId }) => workspaceId));
    this.orderedWrites = new OrderedWritesProbe(client, createGenerator("ordered"));
    this.erasure = new ErasureProbe(client, createGenerator("erasure").random);
  }

  /** Returns the actions that repeat during the faults, each in its own loop. */
  getRepeatedActions(): (() => Promise<void>)[] {
    return [
      () => this.orderedWrites.sendShuffledOperations(),
      ...(this.client.cluster instanceof LocalCluster ? [() => this.erasure.editDocument()] : []),
      () => this.corpus.writeBatch(),
      () => this.smallWorkspaces.writeBatch(),
      ...this.throttling.map((probe) => () => probe.sendBurst()),
      () => {
        const workspaceId = `reopened${this.workspaceIds.length}`;
        this.workspaceIds.push(workspaceId);
        return probeReopening(this.client, workspaceId);
      },
    ];
  }

  /** Runs after the faults. `otherWorkspaceIds` are the workspaces that other clients have written. */
  async runFinalProbes(otherWorkspaceIds: string[]): Promise<void> {
    await probeKeywordRanking(this.client);
    await probeHybridMatches(this.client);
    await this.corpus.auditWorkspace(CORPUS_WORKSPACE_ID);
    const smallIds = this.smallWorkspaces.listWorkspaceIds();
    await this.smallWorkspaces.compareSearches(smallIds);
    for (const probe of this.throttling) probe.recordRefusals();
    const { cluster } = this.client;
    const probes = [probeRejectedChunks(this.client)];
    if (cluster instanceof LocalCluster) {
      probes.push(probeBackup(this.client, cluster, this.orderedWrites), this.erasure.compactAndScanFiles(cluster));
      this.workspaceIds.push(RESTORED_WORKSPACE_ID, ...ERASURE_WORKSPACE_IDS);
    }
    const { backupUrl } = this.options;
    if (backupUrl) probes.push(this.restoreWorkspaces(backupUrl, otherWorkspaceIds.slice(0, 1)));
    await Promise.all(probes);
    await probeWorkspaceListing(this.client, [...this.workspaceIds, ...smallIds, ...otherWorkspaceIds]);
  }

  private async restoreWorkspaces(backupUrl: string, otherIds: string[]): Promise<void> {
    const copyIds = await probeContinuousBackup(this.client, backupUrl, [CORPUS_WORKSPACE_ID, ...otherIds]);
    await this.corpus.auditWorkspace(copyIds[0] as string);
    this.workspaceIds.push(...copyIds);
  }
}
