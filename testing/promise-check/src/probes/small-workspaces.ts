/** Searches of rarely used workspaces are current. With enough of them, the log evicts their rows from memory. */
import type { Operation } from "../record.js";
import type { Random } from "../run/random.js";
import { forEachConcurrently } from "../run/wait.js";
import { searchUntilComplete } from "./keyword-ranking.js";
import type { ProbeClient } from "./probe-client.js";

/** Long IDs fill the log's memory for workspaces sooner. */
const ID_LENGTH = 250;
const BATCHES_TO_CREATE_ALL = 20;
const SEARCH_COUNT = 4;

export class SmallWorkspacesProbe {
  /** The text of each workspace's only document, if it is live. */
  private readonly textsByWorkspace = new Map<string, string[]>();
  private readonly deletedIds = new Set<string>();
  private readonly versionsByWorkspace = new Map<string, number>();
  private sourceVersion = 0;

  constructor(
    private readonly client: ProbeClient,
    private readonly random: Random,
    private readonly workspaceCount: number,
  ) {}

  listWorkspaceIds(): string[] {
    return [...this.textsByWorkspace.keys()];
  }

  /** Puts or deletes the document of some workspaces, sometimes deletes a workspace, and searches changed and other ones. */
  async writeBatch(): Promise<void> {
    const { random } = this;
    const length = Math.ceil(this.workspaceCount / BATCHES_TO_CREATE_ALL);
    const pickedIds = Array.from({ length }, () => `${random.nextInteger(this.workspaceCount)}`.padEnd(ID_LENGTH, "x"));
    const operations = [...new Set(pickedIds)]
      .filter((id) => !this.deletedIds.has(id))
      .map((id) => this.changeDocument(id));
    for (const [{ workspace_id }, version] of await this.client.sendBatchUntilAcknowledged(operations))
      this.versionsByWorkspace.set(workspace_id, version);
    const changedIds = operations.slice(0, SEARCH_COUNT).map(({ workspace_id }) => workspace_id);
    const [deletedId] = changedIds;
    if (deletedId && random.nextChance(15)) {
      await this.client.sendUntilAnswered("DELETE", `workspaces/${deletedId}`);
      this.deletedIds.add(deletedId);
      this.textsByWorkspace.set(deletedId, []);
    }
    const allIds = this.listWorkspaceIds();
    await this.compareSearches([...changedIds, ...changedIds.map(() => random.pickElement(allIds))]);
  }

  async compareSearches(workspaceIds: string[]): Promise<void> {
    await forEachConcurrently(workspaceIds, async (id) => {
      const mode = this.random.pickElement(["vector", "keyword", "hybrid"] as const);
      const search = { query: "note", mode, top_k: 3, min_version: this.versionsByWorkspace.get(id) };
      const { hits } = await searchUntilComplete(this.client, id, search);
      const texts = hits.map(({ text }) => text);
      this.client.recordComparison(
        "small-workspaces",
        `a ${mode} search of ${Number.parseInt(id, 10)}`,
        this.textsByWorkspace.get(id),
        texts,
      );
    });
  }

  private changeDocument(workspace_id: string): Operation {
    const common = { workspace_id, document_id: "page", source_version: ++this.sourceVersion };
    const isDelete = this.textsByWorkspace.has(workspace_id) && this.random.nextChance(30);
    const text = `note ${this.sourceVersion}`;
    this.textsByWorkspace.set(workspace_id, isDelete ? [] : [text]);
    return isDelete ? { op: "delete", ...common } : { op: "put", ...common, text };
  }
}
