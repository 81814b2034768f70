import { type Conditions, MAX_OVERWRITTEN_VERSION_HEADER } from "./deleted-versions.js";
import { describeFailedResend, type Effect, type GatewayPool, isOutcomeUnknown, isRetrySafe } from "./gateways.js";
import { encodeJson } from "./json.js";
import type { BatchResult, Problem, WriteOperation } from "./types.js";

const MAX_OPERATION_COUNT = 1000;
const CORRECTABLE_CODES = new Set(["workspace_reopened", "document_overwritten"]);
/** Versions only rise, so every attempt that arrives later fails the same condition. */
const PERMANENT_CONDITION_CODES = new Set([
  "version_mismatch",
  "stale_source_version",
  "source_version_conflict",
  "workspace_deleted",
  ...CORRECTABLE_CODES,
]);

interface Entry {
  workspaceId: string;
  documentKey: string;
  effect: Effect;
  hasSourceVersion: boolean;
  json: string;
  conditions?: Conditions;
  mayHaveApplied?: boolean;
  /** An attempt without a response can still change the document, at any later time. */
  mayApplyLater?: boolean;
  result?: BatchResult;
}

/** The documents with an operation that may still apply. It would undo a later one, unless both have a source version. */
class UnsettledDocuments {
  /** The value is true if all such operations of the document have a source version. */
  readonly #versionedByKey = new Map<string, boolean>();

  addIfUnsettled({ mayApplyLater, documentKey, hasSourceVersion }: Entry): void {
    if (!mayApplyLater) return;
    this.#versionedByKey.set(documentKey, hasSourceVersion && this.#versionedByKey.get(documentKey) !== false);
  }

  /** Returns true, after giving `entry` its result, if an operation added earlier could undo it. */
  refuseIfUnsafe(entry: Entry): boolean {
    const versioned = this.#versionedByKey.get(entry.documentKey);
    if (versioned === undefined || (versioned && entry.hasSourceVersion)) return false;
    if (!entry.mayHaveApplied) {
      const detail =
        "not applied, because an earlier operation on the document has an unknown outcome and could undo this one;" +
        " operations with a source_version are safe in any order";
      entry.result = { status: 424, code: "earlier_outcome_unknown", detail, retryable: false };
    }
    return true;
  }
}

export function classifyWrite(conditions: { op?: string; if_version?: number; source_version?: number }): Effect {
  if (conditions.op === "restore" || conditions.op === "restrict") return "write";
  if (conditions.source_version !== undefined) return "idempotent_write";
  return conditions.if_version === undefined ? "write" : "conditional_write";
}

function classifyBatch(entries: Entry[]): Effect {
  if (entries.some(({ effect }) => effect === "write")) return "write";
  // The resend of an operation that a later one has superseded gets 409.
  const repeatsDocument = new Set(entries.map(({ documentKey }) => documentKey)).size < entries.length;
  return !repeatsDocument && entries.every(({ hasSourceVersion }) => hasSourceVersion)
    ? "idempotent_write"
    : "conditional_write";
}

/** Divides `operations` into requests, sends those in order, and resends the operations for which that is safe. */
export async function writeOperations(
  gateways: GatewayPool,
  operations: Iterable<WriteOperation>,
): Promise<BatchResult[]> {
  const unsettled = new UnsettledDocuments();
  const results: BatchResult[] = [];
  let batch: Entry[] = [];
  let batchLength = 0;
  for (const operation of operations) {
    const entry = createEntry(operation);
    if (batch.length === MAX_OPERATION_COUNT || batchLength + entry.json.length > gateways.batchSizeLimit.maxLength) {
      results.push(...(await sendBatch(gateways, batch, unsettled)));
      batch = [];
      batchLength = 0;
    }
    batch.push(entry);
    batchLength += entry.json.length;
  }
  return results.concat(await sendBatch(gateways, batch, unsettled));
}

/** An operation that has no JSON form gets its result at once. */
function createEntry(operation: WriteOperation): Entry {
  const entry: Entry = {
    workspaceId: operation.workspace_id,
    documentKey: "",
    effect: classifyWrite(operation),
    hasSourceVersion: !["restore", "restrict"].includes(operation.op) && operation.source_version !== undefined,
    json: "",
  };
  try {
    entry.json = encodeJson(operation);
    entry.documentKey = JSON.stringify([operation.workspace_id, operation.document_id]);
  } catch (error) {
    const detail = `cannot encode the operation as JSON: ${error}`;
    entry.result = { status: 400, code: "invalid_request", detail, retryable: false };
  }
  return entry;
}

async function sendBatch(gateways: GatewayPool, batch: Entry[], unsettled: UnsettledDocuments): Promise<BatchResult[]> {
  const encoded = batch.filter((entry) => entry.result === undefined);
  addDeletionConditions(gateways, encoded);
  await sendWithRetries(gateways, encoded, unsettled);
  return batch.map((entry) => entry.result as BatchResult);
}

/** `unsettled` describes the operations before `batch`, and on return those of `batch` too. */
async function sendWithRetries(gateways: GatewayPool, batch: Entry[], unsettled: UnsettledDocuments): Promise<void> {
  const backoff = gateways.createBackoff();
  for (let pending = batch.filter((entry) => !unsettled.refuseIfUnsafe(entry)); pending.length > 0;) {
    const body = `{"operations":[${pending.map(encodeEntry).join(",")}]}`;
    const effect = classifyBatch(pending);
    const headers: Record<string, string> = {};
    if (pending.some(({ conditions }) => conditions)) headers[MAX_OVERWRITTEN_VERSION_HEADER] = "0";
    const startMs = performance.now();
    const attempt = await gateways.sendOnce<{ results?: BatchResult[] } | undefined>(
      { method: "POST", path: "/v1/batch", effect, body, headers },
      backoff,
    );
    const failure = "problem" in attempt ? attempt : undefined;
    if (!failure) gateways.batchSizeLimit.recordSuccess(body.length, performance.now() - startMs);
    else if (failure.timedOut) gateways.batchSizeLimit.recordTimeout(body.length);
    else if (failure.problem.status === 413) gateways.batchSizeLimit.recordTooLarge(body.length);
    // Either refusal of a whole request can be caused by one operation.
    if ((failure?.problem.status === 413 || failure?.problem.code === "invalid_request") && pending.length > 1) {
      await sendWithRetries(gateways, pending.slice(0, pending.length >> 1), unsettled);
      await sendWithRetries(gateways, pending.slice(pending.length >> 1), unsettled);
      break;
    }
    const results = "value" in attempt ? (attempt.value?.results ?? []) : pending.map(() => attempt.problem);
    pending = recordResults(pending, results);
    if (correctDeletionConditions(gateways, pending)) continue;
    if (pending.length === 0 || failure?.permanent || !(await backoff.sleepBeforeRetry(attempt.retryAfterMs))) break;
  }
  for (const entry of batch) unsettled.addIfUnsettled(entry);
}

function encodeEntry({ json, conditions }: Entry): string {
  if (conditions === undefined) return json;
  const { deletedVersion, maxOverwrittenVersion: bound } = conditions;
  // A gateway of release 0.2.0 refuses this field, so the header carries its initial value.
  const boundField = bound === 0 ? "" : `"max_overwritten_version":${bound},`;
  return `{"if_deleted_version":${deletedVersion},${boundField}${json.slice(1)}`;
}

/** All operations of a workspace get the same condition, so that its refusal cannot reorder them. */
function addDeletionConditions({ deletedVersions }: GatewayPool, batch: Entry[]): void {
  const resendable = batch.filter(({ effect }) => effect !== "write");
  const workspaceIds = new Set(resendable.map(({ workspaceId }) => workspaceId));
  for (const entry of batch) {
    const { workspaceId } = entry;
    if (workspaceIds.has(workspaceId)) entry.conditions = deletedVersions.getConditions(workspaceId);
  }
}

/** Returns true if a condition changed. That of an entry with an unknown outcome never does. */
function correctDeletionConditions({ deletedVersions }: GatewayPool, entries: Entry[]): boolean {
  const correctedVersions = new Map<string, Conditions>();
  for (const entry of entries) {
    const { workspaceId, result, conditions: sent } = entry;
    if (sent === undefined || result === undefined || "version" in result) continue;
    const corrected = deletedVersions.correctConditions(workspaceId, sent, result);
    if (corrected !== sent) correctedVersions.set(workspaceId, corrected);
  }
  for (const entry of entries) {
    const corrected = correctedVersions.get(entry.workspaceId);
    if (corrected !== undefined && !entry.mayHaveApplied) entry.conditions = corrected;
  }
  return correctedVersions.size > 0;
}

/** Returns the entries to resend. Only source versions let one follow a later operation on its document. */
function recordResults(entries: Entry[], results: BatchResult[]): Entry[] {
  const unsettled = new UnsettledDocuments();
  const resendsByKey = new Map<string, Set<Entry>>();
  for (const [index, entry] of entries.entries()) {
    const result = results[index] ?? {
      status: 504,
      code: "outcome_unknown",
      detail: `the response has no result ${index}`,
      retryable: false,
    };
    recordResult(entry, result);
    const resends = resendsByKey.get(entry.documentKey);
    if (
      !("version" in result) &&
      !unsettled.refuseIfUnsafe(entry) &&
      isResendable(entry, result, resends !== undefined)
    ) {
      resendsByKey.set(entry.documentKey, (resends ?? new Set<Entry>()).add(entry));
    } else if ("version" in result || entry.mayHaveApplied) {
      for (const earlier of resends ?? []) {
        if (!(earlier.hasSourceVersion && entry.hasSourceVersion)) resends?.delete(earlier);
      }
    }
    unsettled.addIfUnsettled(entry);
  }
  return entries.filter((entry) => resendsByKey.get(entry.documentKey)?.has(entry));
}

function recordResult(entry: Entry, result: BatchResult): void {
  if ("version" in result) {
    entry.result = result;
    entry.mayApplyLater = false;
    return;
  }
  entry.result = entry.mayHaveApplied ? describeFailedResend(result) : result;
  entry.mayHaveApplied ||= isOutcomeUnknown(result);
  entry.mayApplyLater =
    isOutcomeUnknown(result) || (entry.mayApplyLater && !PERMANENT_CONDITION_CODES.has(result.code));
}

/** `followsResend` is true if an earlier operation on the document is resent, which may create it. */
function isResendable(entry: Entry, problem: Problem, followsResend: boolean): boolean {
  return (
    isRetrySafe(problem, entry.effect) ||
    (entry.conditions !== undefined && !entry.mayHaveApplied && CORRECTABLE_CODES.has(problem.code)) ||
    (followsResend && problem.status === 404)
  );
}
