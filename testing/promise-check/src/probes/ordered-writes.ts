/** Any order of the same operations with source versions gives the same document. */
import type { Document, Operation } from "../record.js";
import type { Generator } from "../run/generator.js";
import type { ProbeClient } from "./probe-client.js";

export const ORDERED_WORKSPACE_ID = "ordered";
const DOCUMENT_COUNT = 8;
const OPERATION_COUNT = 5;

type Content = Pick<Document, "text" | "title" | "attributes">;

/** The result of applying a document's operations in the order of their source versions. */
export interface ExpectedDocument {
  content?: Content;
  readers: string[];
  sourceVersion: number;
  /** Patches that got 404, which a feed must retry. */
  pendingPatches: Operation[];
}

export function applyOperation(document: ExpectedDocument, { op, text, title, attributes, readers }: Operation): void {
  const { content } = document;
  document.readers = readers ?? document.readers;
  if (op === "put") document.content = { text: text ?? "", title: title ?? "", attributes: attributes ?? {} };
  if (op === "delete") document.content = undefined;
  if (op === "patch" && content) {
    document.content = { ...content, title: title ?? content.title, attributes: attributes ?? content.attributes };
  }
}

/** Returns the fields of a live document, or else the HTTP status. */
export async function readFields(client: ProbeClient, workspaceId: string, documentId: string): Promise<unknown> {
  const { status, body } = await client.sendUntilDecided<Document>(
    "GET",
    `workspaces/${workspaceId}/documents/${documentId}`,
  );
  const { text, title, attributes, readers } = body;
  return status === 200 ? { text, title, attributes, readers } : status;
}

export function getExpectedFields({ content, readers }: ExpectedDocument): unknown {
  return content ? { ...content, readers } : 404;
}

export class OrderedWritesProbe {
  readonly documents = new Map<string, ExpectedDocument>();

  constructor(
    private readonly client: ProbeClient,
    private readonly generator: Generator,
  ) {}

  /** Sends the next operations of one document in random order, from two concurrent senders. */
  async sendShuffledOperations(): Promise<void> {
    const { random } = this.generator;
    const documentId = `page${random.nextInteger(DOCUMENT_COUNT)}`;
    const document = this.documents.get(documentId) ?? { readers: ["*"], sourceVersion: 0, pendingPatches: [] };
    this.documents.set(documentId, document);
    const operations = Array.from({ length: OPERATION_COUNT }, () => {
      const operation = { ...this.createOperation(documentId, document), source_version: ++document.sourceVersion };
      applyOperation(document, operation);
      return operation;
    });
    const [refused = []] = await Promise.all([0, 1].map(() => this.sendOperations(random.shuffleElements(operations))));
    document.pendingPatches = await this.sendOperations([...refused, ...document.pendingPatches]);
    const actual = await readFields(this.client, ORDERED_WORKSPACE_ID, documentId);
    this.client.recordComparison("ordered-writes", documentId, getExpectedFields(document), actual);
  }

  private createOperation(documentId: string, document: ExpectedDocument): Operation {
    const key = { workspace_id: ORDERED_WORKSPACE_ID, document_id: documentId };
    const choice = this.generator.random.nextInteger(100);
    if (choice < 15) return { op: "delete", ...key };
    if (choice < 30) return { op: "patch", ...key, readers: [this.generator.createTitle()] };
    if (choice < 60) return this.generator.createPatch(key);
    return this.generator.createPut(key, this.generator.editText(document.content?.text));
  }

  /** Returns the operations that got 404. */
  private async sendOperations(operations: Operation[]): Promise<Operation[]> {
    const refused: Operation[] = [];
    for (const operation of operations) {
      const { op, workspace_id, document_id, ...fields } = operation;
      const path = `workspaces/${workspace_id}/documents/${document_id}`;
      const { status, body } = await (op === "delete"
        ? this.client.sendUntilDecided("DELETE", `${path}?source_version=${fields.source_version}`)
        : this.client.sendUntilDecided(op.toUpperCase(), path, fields));
      if (status === 404 && op === "patch") refused.push(operation);
      else if (status !== 200)
        this.client.recordComparison(
          "ordered-writes",
          `the code of a refused ${op}`,
          "stale_source_version",
          body.code,
        );
    }
    return refused;
  }
}
