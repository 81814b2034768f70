import { describeFailedResend, type Effect, type GatewayPool, isOutcomeUnknown, isRetrySafe } from "./gateways.js";
import type { BatchResult, WriteOperation } from "./types.js";

const MAX_OPERATION_COUNT = 1000;
const MIN_BATCH_LENGTH = 64 << 10;

interface Entry {
  operation: WriteOperation;
  json: string;
  ifDeletedVersion?: number;
  mayHaveApplied?: boolean;
  result?: BatchResult;
}

export function classifyWrite(conditions: { op?: string; if_version?: number; source_version?: number }): Effect {
  if (conditions.op === "restore") return "write";
  return conditions.if_version === undefined && conditions.source_version === undefined ? "write" : "idempotent_write";
}

/** Divides `operations` into requests, sends those in order, and resends the operations for which that is safe. */
export async function writeOperations(
  gateways: GatewayPool,
  operations: Iterable<WriteOperation>,
): Promise<BatchResult[]> {
  const results: BatchResult[] = [];
  let batch: Entry[] = [];
  let batchLength = 0;
  for (const operation of operations) {
    const json = JSON.stringify(operation);
    if (batch.length === MAX_OPERATION_COUNT || batchLength + json.length > gateways.maxBatchLength) {
      results.push(...(await sendBatch(gateways, batch)));
      batch = [];
      batchLength = 0;
    }
    batch.push({ operation, json });
    batchLength += json.length;
  }
  return results.concat(await sendBatch(gateways, batch));
}

async function sendBatch(gateways: GatewayPool, batch: Entry[]): Promise<BatchResult[]> {
  addDeletionConditions(gateways, batch);
  await sendWithRetries(gateways, batch);
  return batch.map((entry) => entry.result as BatchResult);
}

async function sendWithRetries(gateways: GatewayPool, batch: Entry[]): Promise<void> {
  const backoff = gateways.createBackoff();
  for (let pending = batch; pending.length > 0;) {
    const body = `{"operations":[${pending.map(encodeEntry).join(",")}]}`;
    const attempt = await gateways.sendOnce<{ results: BatchResult[] }>({
      method: "POST",
      path: "/v1/batch",
      effect: "write",
      body,
    });
    const failure = "problem" in attempt ? attempt : undefined;
    if (failure?.problem.status === 413 && pending.length > 1) {
      gateways.maxBatchLength = Math.min(gateways.maxBatchLength, Math.max(MIN_BATCH_LENGTH, body.length / 2));
      await sendWithRetries(gateways, pending.slice(0, pending.length >> 1));
      return sendWithRetries(gateways, pending.slice(pending.length >> 1));
    }
    pending = recordResults(pending, "value" in attempt ? attempt.value.results : pending.map(() => attempt.problem));
    if (correctDeletionConditions(gateways, pending)) continue;
    if (pending.length === 0 || failure?.permanent || !(await backoff.sleepBeforeRetry(failure?.retryAfterMs))) break;
  }
}

function encodeEntry({ json, ifDeletedVersion }: Entry): string {
  return ifDeletedVersion === undefined ? json : `{"if_deleted_version":${ifDeletedVersion},${json.slice(1)}`;
}

/** All operations of a workspace get the same condition, so that its refusal cannot reorder them. */
function addDeletionConditions({ deletedVersions }: GatewayPool, batch: Entry[]): void {
  const resendable = batch.filter(({ operation }) => classifyWrite(operation) === "idempotent_write");
  const workspaceIds = new Set(resendable.map(({ operation }) => operation.workspace_id));
  for (const entry of batch) {
    const workspaceId = entry.operation.workspace_id;
    if (workspaceIds.has(workspaceId)) entry.ifDeletedVersion = deletedVersions.getVersion(workspaceId);
  }
}

/** Returns true if a condition changed. That of an entry with an unknown outcome never does. */
function correctDeletionConditions({ deletedVersions }: GatewayPool, entries: Entry[]): boolean {
  let corrected = false;
  for (const entry of entries) {
    const { operation, result, ifDeletedVersion: sentVersion } = entry;
    if (sentVersion === undefined || result === undefined || "version" in result) continue;
    entry.ifDeletedVersion = deletedVersions.correctVersion(operation.workspace_id, sentVersion, result);
    corrected ||= entry.ifDeletedVersion !== sentVersion;
  }
  return corrected;
}

/** Returns the entries to resend. None of them precedes a finished operation on the same document. */
function recordResults(entries: Entry[], results: BatchResult[]): Entry[] {
  const resends: Entry[] = [];
  const finishedDocuments = new Set<string>();
  for (const [index, entry] of [...entries.entries()].reverse()) {
    const result = results[index] ?? {
      status: 504,
      code: "outcome_unknown",
      detail: `the response has no result ${index}`,
      retryable: false,
    };
    const document = JSON.stringify([entry.operation.workspace_id, entry.operation.document_id]);
    if ("version" in result) {
      entry.result = result;
      finishedDocuments.add(document);
      continue;
    }
    entry.result = entry.mayHaveApplied ? describeFailedResend(result) : result;
    entry.mayHaveApplied ||= isOutcomeUnknown(result);
    const outdated = !entry.mayHaveApplied && result.code === "workspace_reopened";
    if ((outdated || isRetrySafe(result, classifyWrite(entry.operation))) && !finishedDocuments.has(document)) {
      resends.push(entry);
    } else {
      finishedDocuments.add(document);
    }
  }
  return resends.reverse();
}
