/** The concurrent clients. */
import { setTimeout as sleep } from "node:timers/promises";
import { type Filter, isIndeterminate, type Operation } from "../record.js";
import type { Client } from "./client.js";
import { type DocumentKey, FILTERS, type Generator } from "./generator.js";

/** Deleted and reopened throughout the run. It gets no `source_version`, because a retry could then apply twice. */
export const DELETED_WORKSPACE_ID = "deleted";
export const WORKSPACE_IDS = ["hot", "équipe/2", "third", DELETED_WORKSPACE_ID];
const DOCUMENT_COUNT = 36;
const HOT_DOCUMENT_COUNT = 3;

export const DOCUMENT_KEYS: DocumentKey[] = WORKSPACE_IDS.flatMap((workspace_id) =>
  Array.from({ length: DOCUMENT_COUNT }, (_, index) => ({ workspace_id, document_id: `notes/page ${index}` })),
);

/** What the clients last knew of a document. It only steers the workload, and no check uses it. */
export interface DocumentHint {
  text?: string;
  version?: number;
  sourceVersion: number;
}

let listingCount = 0;

export async function listDocuments(
  client: Client,
  workspaceId: string,
  limit: number,
  filter?: Filter,
): Promise<void> {
  const listingId = ++listingCount;
  let cursor: string | undefined;
  do {
    const page = await client.sendRequest("list", { workspaceId, listingId, limit, cursor, filter });
    cursor = page.body?.next_cursor ?? undefined;
  } while (cursor !== undefined);
}

/** The actions of one client. A loop calls one of the public methods repeatedly. */
export class Actor {
  constructor(
    private readonly client: Client,
    private readonly generator: Generator,
    private readonly hints: Map<DocumentKey, DocumentHint>,
  ) {}

  async sendWrite(): Promise<void> {
    const { random } = this.generator;
    const choice = random.nextInteger(100);
    const key = this.pickKey();
    if (choice < 10) {
      const keys = [key, this.pickKey(), key, this.pickKey(), this.pickKey(), key];
      await this.client.sendRequest("batch", { operations: keys.map((each) => this.createOperation(each)) });
    } else if (choice < 30 && key.workspace_id !== DELETED_WORKSPACE_ID) {
      await this.sendFeedWrite(key);
    } else {
      await this.sendOperation(key, this.createOperation(key));
      // Reading at once finds a stale replica while it is most likely to be stale.
      if (random.nextChance(10)) await this.sendSearch(key.workspace_id);
    }
  }

  async sendRead(): Promise<void> {
    const key = this.pickKey();
    const { random } = this.generator;
    if (random.nextChance(14)) {
      const filter = random.nextChance(45) ? random.pickElement(FILTERS) : undefined;
      return listDocuments(this.client, key.workspace_id, random.pickElement([7, 1000]), filter);
    }
    const { body } = await this.client.sendRequest("get", {
      workspaceId: key.workspace_id,
      documentId: key.document_id,
    });
    if (body) Object.assign(this.getHint(key), { text: body.text, version: body.version });
  }

  sendKeywordSearch(workspaceId = this.pickKey().workspace_id): Promise<void> {
    return this.sendSearch(workspaceId, () => this.generator.createKeywordSearch());
  }

  searchOwnWriteByKeyword(): Promise<void> {
    return this.searchOwnWrite(() => this.generator.createKeywordSearch());
  }

  async sendSearch(
    workspaceId = this.pickKey().workspace_id,
    createSearch = () => this.generator.createSearch(),
  ): Promise<void> {
    const timeout_ms = this.generator.random.pickElement([undefined, undefined, 500, 40]);
    await this.client.sendRequest("search", { workspaceId, search: { ...createSearch(), timeout_ms } });
  }

  async searchOwnWrite(createSearch = () => this.generator.createSearch()): Promise<void> {
    const key = this.pickKey();
    const min_version = await this.sendOperation(key, this.createOperation(key));
    if (min_version === undefined) return;
    const search = { ...createSearch(), min_version, timeout_ms: 5000 };
    await this.client.sendRequest("search", { workspaceId: key.workspace_id, search });
  }

  async deleteAndReopenWorkspace(): Promise<void> {
    const workspaceId = DELETED_WORKSPACE_ID;
    const { body } = await this.client.sendUntilAnswered("deleteWorkspace", { workspaceId });
    await this.sendSearch(workspaceId);
    await this.sendKeywordSearch(workspaceId);
    await listDocuments(this.client, workspaceId, 1000);
    await sleep(this.generator.random.nextInteger(800));
    await this.client.sendUntilDecided("reopenWorkspace", { workspaceId, deletedVersion: body.version });
    await this.sendSearch(workspaceId);
    await this.sendKeywordSearch(workspaceId);
    await sleep(2000 + this.generator.random.nextInteger(4000));
  }

  /** Sends a write with a higher, equal or lower `source_version`, and repeats it as a feed would. */
  private async sendFeedWrite(key: DocumentKey): Promise<void> {
    const { random } = this.generator;
    const hint = this.getHint(key);
    const source_version = random.nextChance(80)
      ? ++hint.sourceVersion
      : Math.max(0, hint.sourceVersion - random.nextInteger(2));
    // The checks model one source version for a document, and a delayed put can set `readers` alone.
    const operation: Operation = random.nextChance(12)
      ? { op: "delete", ...key, source_version }
      : { ...this.generator.createPut(key, this.generator.editText(hint.text)), readers: undefined, source_version };
    for (let attemptCount = 0; attemptCount < 3; attemptCount++) {
      const { status } = await this.client.sendRequest("write", operation);
      if (!isIndeterminate(status) && random.nextChance(60)) return;
    }
  }

  private async sendOperation(key: DocumentKey, operation: Operation): Promise<number | undefined> {
    const { body } = await this.client.sendRequest("write", operation);
    const hint = this.getHint(key);
    if (body) Object.assign(hint, { text: operation.text ?? hint.text, version: body.version });
    return body?.version;
  }

  private createOperation(key: DocumentKey): Operation {
    const { random } = this.generator;
    const hint = this.getHint(key);
    const if_version = random.nextChance(20) ? hint.version : undefined;
    const choice = random.nextInteger(100);
    if (choice < 10) return { op: "delete", ...key, if_version };
    if (choice < 40) return { ...this.generator.createPatch(key), if_version };
    return { ...this.generator.createPut(key, this.generator.editText(hint.text)), if_version };
  }

  /** Half of the traffic goes to a few pages. The lower of two draws leaves the last pages of a workspace cold. */
  private pickKey(): DocumentKey {
    const { random } = this.generator;
    if (random.nextChance(50)) return DOCUMENT_KEYS[random.nextInteger(HOT_DOCUMENT_COUNT)] as DocumentKey;
    const index = Math.min(random.nextInteger(DOCUMENT_COUNT), random.nextInteger(DOCUMENT_COUNT));
    return DOCUMENT_KEYS[random.nextInteger(WORKSPACE_IDS.length) * DOCUMENT_COUNT + index] as DocumentKey;
  }

  private getHint(key: DocumentKey): DocumentHint {
    return this.hints.get(key) as DocumentHint;
  }
}
