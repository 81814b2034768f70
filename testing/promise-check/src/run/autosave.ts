/** Clients that autosave pages of 3 to 100 paragraphs. Their workspace has its own backlog and no other clients. */
import type { Operation } from "../record.js";
import type { Client } from "./client.js";
import type { DocumentKey, Generator } from "./generator.js";
import { applyEdit, createPageParagraph, EDIT_NAMES } from "./paragraph-edits.js";

export const AUTOSAVE_WORKSPACE_ID = "autosave";
const PARAGRAPH_COUNTS = [100, 12, 3, 6, 25, 60];
/** The first pages are never deleted, so they get long edit sequences and the workspace can always be split. */
const PERMANENT_PAGE_COUNT = 2;
const MAX_UNDO_DEPTH = 20;

/** What the clients last knew of a page. No check uses it. */
export interface AutosavePage {
  key: DocumentKey;
  isPermanent: boolean;
  paragraphs: string[];
  undoStack: string[][];
  version?: number;
}

export function createAutosavePages(generator: Generator): AutosavePage[] {
  return PARAGRAPH_COUNTS.map((length, index) => ({
    key: { workspace_id: AUTOSAVE_WORKSPACE_ID, document_id: `draft ${index}` },
    isPermanent: index < PERMANENT_PAGE_COUNT,
    paragraphs: Array.from({ length }, () => createPageParagraph(generator)),
    undoStack: [],
  }));
}

/** Two clients that start on different gateways. */
export class AutosaveActor {
  constructor(
    private readonly clients: [Client, Client],
    private readonly generator: Generator,
    private readonly pages: AutosavePage[],
  ) {}

  /** Writes one page 1 to 4 times without delay, sometimes from both clients at once, with concurrent reads. */
  async editPage(): Promise<void> {
    const { random } = this.generator;
    const page = random.pickElement(this.pages);
    for (let remainingCount = 1 + random.nextInteger(4); remainingCount > 0; remainingCount--) {
      const writers = random.nextChance(20) ? this.clients : [random.pickElement(this.clients)];
      const requests = writers.map((client) => this.sendWrite(client, page));
      if (random.nextChance(20)) requests.push(this.readPage(page));
      await Promise.all(requests);
    }
    const searches = [this.generator.createSearch(), this.generator.createKeywordSearch()].map((search) =>
      random.pickElement(this.clients).sendRequest("search", { workspaceId: AUTOSAVE_WORKSPACE_ID, search }),
    );
    await Promise.all([this.readPage(page), ...searches]);
  }

  private async readPage({ key }: AutosavePage): Promise<void> {
    const client = this.generator.random.pickElement(this.clients);
    await client.sendRequest("get", { workspaceId: key.workspace_id, documentId: key.document_id });
  }

  private async sendWrite(client: Client, page: AutosavePage): Promise<void> {
    const choice = this.generator.random.nextInteger(100);
    if (choice < 4 && !page.isPermanent) await this.sendOperation(client, page, { op: "delete", ...page.key });
    else if (choice < 16) await this.sendOperation(client, page, this.generator.createPatch(page.key));
    else await this.saveEdit(client, page);
  }

  /** Concurrent calls edit the same text, because `page` changes only after an acknowledgement. */
  private async saveEdit(client: Client, page: AutosavePage): Promise<void> {
    const { random } = this.generator;
    const restored = random.nextChance(15) ? page.undoStack.at(-1) : undefined;
    const paragraphs = restored ?? applyEdit(random.pickElement(EDIT_NAMES), page.paragraphs, this.generator);
    const undoStack = restored
      ? page.undoStack.slice(0, -1)
      : [...page.undoStack, page.paragraphs].slice(-MAX_UNDO_DEPTH);
    const if_version = random.nextChance(15) ? page.version : undefined;
    const operation = { ...this.generator.createPut(page.key, paragraphs.join("\n\n")), if_version };
    if (await this.sendOperation(client, page, operation)) Object.assign(page, { paragraphs, undoStack });
  }

  /** Returns whether `operation` was acknowledged. */
  private async sendOperation(client: Client, page: AutosavePage, operation: Operation): Promise<boolean> {
    const { body } = await client.sendRequest("write", operation);
    if (body) page.version = body.version;
    return body !== undefined;
  }
}
