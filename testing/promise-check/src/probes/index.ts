/** Schedules the probes. */
import type { Generator } from "../run/generator.js";
import { probeBackup, RESTORED_WORKSPACE_ID } from "./backup.js";
import { ERASURE_WORKSPACE_IDS, ErasureProbe } from "./erasure.js";
import { HYBRID_WORKSPACE_ID, probeHybridMatches } from "./hybrid-matches.js";
import { probeKeywordRanking, RANKING_WORKSPACE_IDS } from "./keyword-ranking.js";
import { ORDERED_WORKSPACE_ID, OrderedWritesProbe } from "./ordered-writes.js";
import type { ProbeClient } from "./probe-client.js";
import { probeRejectedChunks, REJECTED_WORKSPACE_ID } from "./rejected-chunks.js";
import { probeReopening } from "./reopening.js";
import { probeWorkspaceListing } from "./workspace-listing.js";

export class Probes {
  private readonly orderedWrites: OrderedWritesProbe;
  private readonly erasure: ErasureProbe;
  private readonly workspaceIds = [
    ORDERED_WORKSPACE_ID,
    RESTORED_WORKSPACE_ID,
    REJECTED_WORKSPACE_ID,
    HYBRID_WORKSPACE_ID,
    ...ERASURE_WORKSPACE_IDS,
    ...RANKING_WORKSPACE_IDS,
  ];

  constructor(
    private readonly client: ProbeClient,
    createGenerator: (name: string) => Generator,
  ) {
    this.orderedWrites = new OrderedWritesProbe(client, createGenerator("ordered"));
    this.erasure = new ErasureProbe(client, createGenerator("erasure").random);
  }

  /** Returns the actions that repeat during the faults, each in its own loop. */
  getRepeatedActions(): (() => Promise<void>)[] {
    return [
      () => this.orderedWrites.sendShuffledOperations(),
      () => this.erasure.editDocument(),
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
    await Promise.all([
      probeRejectedChunks(this.client),
      probeBackup(this.client, this.orderedWrites),
      this.erasure.compactAndScanFiles(),
    ]);
    await probeWorkspaceListing(this.client, [...this.workspaceIds, ...otherWorkspaceIds]);
  }
}
