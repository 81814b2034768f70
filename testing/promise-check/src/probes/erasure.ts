/** After `compact`, no file of any node has deleted or replaced content, and live content is intact. */
import type { Document } from "../record.js";
import type { LocalCluster } from "../run/cluster.js";
import { findMarkers } from "../run/files.js";
import type { Random } from "../run/random.js";
import type { ProbeClient } from "./probe-client.js";

export const ERASURE_WORKSPACE_IDS = ["erasure-live", "erasure-deleted"] as const;
const DOCUMENT_COUNT = 3;
const PARAGRAPH_COUNT = 12;
const VALUE_LENGTH = 120;
const MARKER_LENGTH = 4;
const TERM_LENGTH = 10;

/** Returns the first ideographs of `value`, and the end of its last term, which prefix compression of terms retains. */
function getMarkers(value: string): [string, string] {
  return [value.slice(0, MARKER_LENGTH), value.slice(-MARKER_LENGTH)];
}

export class ErasureProbe {
  private readonly values: string[] = [];
  /** For the path of each live document: its title, an attribute, and then its paragraphs. */
  private readonly valuesByPath = new Map<string, string[]>();
  private sourceVersion = 0;

  constructor(
    private readonly client: ProbeClient,
    private readonly random: Random,
  ) {}

  /** Creates or deletes a document, or replaces one of its values. */
  async editDocument(): Promise<void> {
    const workspaceId = this.random.pickElement(ERASURE_WORKSPACE_IDS);
    const path = `workspaces/${workspaceId}/documents/page${this.random.nextInteger(DOCUMENT_COUNT)}`;
    // Keyword searches give the workspace postings, which must be erased too.
    await this.client.sendUntilAnswered("POST", `workspaces/${workspaceId}/search`, { query: "any", mode: "keyword" });
    if (this.random.nextChance(90)) return this.putDocument(path);
    this.valuesByPath.delete(path);
    await this.client.sendUntilAnswered("DELETE", `${path}?source_version=${++this.sourceVersion}`);
  }

  async compactAndScanFiles(cluster: LocalCluster): Promise<void> {
    const [liveId, deletedId] = ERASURE_WORKSPACE_IDS;
    await this.putDocument(`workspaces/${liveId}/documents/page0`);
    await this.putDocument(`workspaces/${deletedId}/documents/${encodeURIComponent(this.createValue(MARKER_LENGTH))}`);
    await this.client.sendUntilAnswered("DELETE", `workspaces/${deletedId}`);
    await cluster.runClientCommand(["compact"]);
    const liveDocuments = [...this.valuesByPath].filter(([path]) => path.includes(liveId));
    const liveValues = liveDocuments.flatMap(([, values]) => values);
    const liveMarkers = new Set(liveValues.flatMap(getMarkers));
    const directories = cluster.listNodes().map((node) => node.data_dir);
    const found = await findMarkers(directories, this.values.flatMap(getMarkers));
    const paths = [...found].filter(([marker]) => !liveMarkers.has(marker)).map(([, path]) => path);
    const subject = `the files with any of ${this.values.length - liveValues.length} removed values`;
    this.client.recordComparison("erasure", subject, [], [...new Set(paths)]);
    // Another compression format would hide content from the scan, so it must find every value that is stored.
    this.client.recordComparison(
      "erasure",
      "the live values in no file",
      [],
      liveValues.map((value) => getMarkers(value)[0]).filter((marker) => !found.has(marker)),
    );
    for (const [path, values] of liveDocuments) {
      const { title, attributes, text } = await this.client.sendUntilAnswered<Document>("GET", path);
      this.client.recordComparison("erasure", path, values, [title, attributes.note, ...text.split("\n\n")]);
    }
  }

  private async putDocument(path: string): Promise<void> {
    const values =
      this.valuesByPath.get(path) ?? Array.from({ length: 2 + PARAGRAPH_COUNT }, () => this.createValue(VALUE_LENGTH));
    if (this.valuesByPath.has(path)) values[this.random.nextInteger(values.length)] = this.createValue(VALUE_LENGTH);
    this.valuesByPath.set(path, values);
    const [title, note, ...paragraphs] = values;
    await this.client.sendUntilAnswered("PUT", path, {
      title,
      attributes: { note },
      text: paragraphs.join("\n\n"),
      source_version: ++this.sourceVersion,
    });
  }

  /**
   * Returns `length` random ideographs, in which LZ4 finds no repetition, and a word of Yi syllables. Keyword postings
   * hold only pairs of ideographs, but that word whole.
   */
  private createValue(length: number): string {
    const ideographs = Array.from({ length }, () => 0x4e00 + this.random.nextInteger(0x5000));
    const syllables = Array.from({ length: TERM_LENGTH }, () => 0xa020 + this.random.nextInteger(0x460));
    const value = `${String.fromCodePoint(...ideographs)} ${String.fromCodePoint(...syllables)}`;
    this.values.push(value);
    return value;
  }
}
