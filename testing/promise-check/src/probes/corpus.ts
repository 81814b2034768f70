/**
 * A workspace that grows throughout the run, so that its postings and vectors pass through journals, segments, merges
 * and index checkpoints. Every acknowledged document must be readable, and found by its text, its title and its vector.
 */
import type { Endpoints, Operation, SearchRequest } from "../record.js";
import type { Random } from "../run/random.js";
import { forEachConcurrently } from "../run/wait.js";
import { searchUntilComplete } from "./keyword-ranking.js";
import type { ProbeClient } from "./probe-client.js";

export const CORPUS_WORKSPACE_ID = "corpus";
/** The documents of a group share a term and an attribute, and fit into one response. */
const GROUP_SIZE = 250;
const WORD_COUNT = 12;
const VOCABULARY_SIZE = 5000;
const TITLE_WORDS = ["amber", "coral", "indigo"];

interface Page {
  document_id: string;
  title: string;
  text: string;
}

const formatPages = (pages: Page[]) =>
  new Set(pages.map(({ document_id, title, text }) => `${document_id}|${title}|${text}`));

export class CorpusProbe {
  /** By document index. A deleted document is undefined. */
  private readonly pages: (Page | undefined)[] = [];
  private sourceVersion = 0;
  private latestVersion = 0;

  constructor(
    private readonly client: ProbeClient,
    private readonly random: Random,
    private readonly batchSize: number,
  ) {}

  /** Adds documents, changes others, and then searches one group. */
  async writeBatch(): Promise<void> {
    const indexes = new Set<number>();
    for (let count = 0; count < this.batchSize; count++) {
      const isNew = this.pages.length === 0 || this.random.nextChance(60);
      indexes.add(isNew ? this.pages.push(undefined) - 1 : this.random.nextInteger(this.pages.length));
    }
    const versions = await this.client.sendBatchUntilAcknowledged([...indexes].map((index) => this.changePage(index)));
    this.latestVersion = Math.max(...versions.values());
    const group = Math.floor(this.random.nextInteger(this.pages.length) / GROUP_SIZE);
    await this.compareGroup(CORPUS_WORKSPACE_ID, group, this.random.pickElement(this.createSearches(group)));
  }

  /** Compares all records of `workspaceId`, which is the corpus or a copy, and every search of every group. */
  async auditWorkspace(workspaceId: string): Promise<void> {
    const path = `workspaces/${workspaceId}`;
    const records = await this.client.readPages<Page & { deleted?: boolean }>(`${path}/records`, "records", 1000);
    const livePages = this.pages.filter((page) => page !== undefined);
    this.comparePages(
      `the records of ${workspaceId}`,
      livePages,
      records.filter(({ deleted }) => !deleted),
    );
    const { freshness } = await this.client.sendUntilAnswered<Endpoints["getWorkspace"]["body"]>("GET", path);
    const groups = Array.from({ length: Math.ceil(this.pages.length / GROUP_SIZE) }, (_, group) => group);
    await forEachConcurrently(groups, async (group) => {
      for (const search of this.createSearches(group)) {
        await this.compareGroup(workspaceId, group, { ...search, min_version: freshness.committed_version });
      }
    });
    this.client.recorder.logFault(`audited ${livePages.length} documents of ${workspaceId}`);
  }

  private createSearches(group: number): SearchRequest[] {
    const common = { top_k: 2 * GROUP_SIZE, min_version: this.latestVersion };
    return [
      { ...common, mode: "keyword", query: `${1_000_000 + group}` },
      { ...common, mode: "keyword", query: this.random.pickElement(TITLE_WORDS), filter: { group } },
      { ...common, mode: "vector", query: "common", filter: { group } },
      { ...common, mode: "hybrid", query: "common", filter: { group }, exact: true },
    ];
  }

  private async compareGroup(workspaceId: string, group: number, search: SearchRequest): Promise<void> {
    const { hits } = await searchUntilComplete(this.client, workspaceId, search);
    const expected = this.pages
      .slice(group * GROUP_SIZE, (group + 1) * GROUP_SIZE)
      .filter((page) => page !== undefined)
      .filter(({ title }) => !TITLE_WORDS.includes(search.query) || title.startsWith(search.query));
    this.comparePages(`${JSON.stringify(search)} in ${workspaceId}`, expected, hits);
  }

  private comparePages(subject: string, expectedPages: Page[], actualPages: Page[]): void {
    const [expected, actual] = [formatPages(expectedPages), formatPages(actualPages)];
    const subtract = (left: Set<string>, right: Set<string>) =>
      [...left].filter((page) => !right.has(page)).slice(0, 5);
    this.client.recordComparison(
      "corpus",
      subject,
      { count: expected.size, missing: [], unexpected: [] },
      { count: actualPages.length, missing: subtract(expected, actual), unexpected: subtract(actual, expected) },
    );
  }

  private changePage(index: number): Operation {
    const { random } = this;
    const document_id = `page${index}`;
    const common = { workspace_id: CORPUS_WORKSPACE_ID, document_id, source_version: ++this.sourceVersion };
    const page = this.pages[index];
    const title = `${random.pickElement(TITLE_WORDS)} r${this.sourceVersion}`;
    if (page && random.nextChance(20)) {
      this.pages[index] = undefined;
      return { op: "delete", ...common };
    }
    if (page && random.nextChance(40)) {
      page.title = title;
      return { op: "patch", ...common, title };
    }
    const group = Math.floor(index / GROUP_SIZE);
    const words = Array.from(
      { length: WORD_COUNT },
      () => `w${random.nextInteger(1 + random.nextInteger(VOCABULARY_SIZE))}`,
    );
    const text = `common ${1_000_000 + group} ${words.join(" ")}`;
    this.pages[index] = { document_id, title, text };
    return { op: "put", ...common, title, text, attributes: { group } };
  }
}
