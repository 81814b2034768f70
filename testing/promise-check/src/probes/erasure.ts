/** After `compact`, no file of any node has deleted or replaced content, and live content is intact. */
import type { Document } from "../record.js";
import { findMarkers } from "../run/files.js";
import type { Random } from "../run/random.js";
import type { ProbeClient } from "./probe-client.js";

export const ERASURE_WORKSPACE_IDS = ["erasure-live", "erasure-deleted"] as const;
const DOCUMENT_COUNT = 3;
const PARAGRAPH_COUNT = 12;
const VALUE_LENGTH = 120;
const MARKER_LENGTH = 4;

export class ErasureProbe {
  private readonly markers: string[] = [];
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
    if (this.random.nextChance(90)) return this.putDocument(path);
    this.valuesByPath.delete(path);
    await this.client.sendUntilAnswered("DELETE", `${path}?source_version=${++this.sourceVersion}`);
  }

  async compactAndScanFiles(): Promise<void> {
    const [liveId, deletedId] = ERASURE_WORKSPACE_IDS;
    await this.putDocument(`workspaces/${liveId}/documents/page0`);
    await this.putDocument(`workspaces/${deletedId}/documents/${encodeURIComponent(this.createValue(MARKER_LENGTH))}`);
    await this.client.sendUntilAnswered("DELETE", `workspaces/${deletedId}`);
    await this.client.cluster.runClientCommand(["compact"]);
    const liveDocuments = [...this.valuesByPath].filter(([path]) => path.includes(liveId));
    const liveMarkers = new Set(
      liveDocuments.flatMap(([, values]) => values.map((value) => value.slice(0, MARKER_LENGTH))),
    );
    const directories = this.client.cluster.readClusterFile().nodes.map((node) => node.data_dir);
    const found = await findMarkers(directories, this.markers);
    const paths = [...found].filter(([marker]) => !liveMarkers.has(marker)).map(([, path]) => path);
    const subject = `the files with any of ${this.markers.length - liveMarkers.size} removed values`;
    this.client.recordComparison("erasure", subject, [], [...new Set(paths)]);
    // Another compression format would hide content from the scan, so it must find every value that is stored.
    this.client.recordComparison(
      "erasure",
      "the live values in no file",
      [],
      [...liveMarkers].filter((marker) => !found.has(marker)),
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

  /** Returns `length` random ideographs. LZ4 finds no repetition in them, and so stores them unchanged. */
  private createValue(length: number): string {
    const value = String.fromCodePoint(...Array.from({ length }, () => 0x4e00 + this.random.nextInteger(0x5000)));
    this.markers.push(value.slice(0, MARKER_LENGTH));
    return value;
  }
}
