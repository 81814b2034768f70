/** Checks of workspaces, errors, splits and the final state. */
import type { History } from "../history.js";
import { type Exchange, isIndeterminate, type Problem, type Shard } from "../record.js";
import { type Report, WHOLE_RECORD } from "./check.js";

export function checkWorkspaceDeletion(history: History, report: Report): void {
  const reads = (["get", "list", "getWorkspace"] as const).flatMap((kind) => history.getExchanges(kind));
  const responses = [
    ...history.attempts.map((attempt) => ({ ...attempt, workspaceId: attempt.operation.workspace_id })),
    ...reads.map((exchange) => ({ ...exchange, exchange, workspaceId: exchange.request.workspaceId })),
  ];
  const allReopenings = history.getExchanges("reopenWorkspace");
  for (const { workspaceId, exchange, status, problem } of responses) {
    const { deletionsByVersion } = history.getWorkspace(workspaceId);
    if (status === 410) {
      const deletion = deletionsByVersion.get(problem?.deleted_version ?? 0);
      const message = `410 in ${workspaceId} names version ${problem?.deleted_version}, which no client deleted`;
      report.assertThat(deletion !== undefined && deletion.startMs < exchange.endMs, exchange, message);
    }
    for (const [version, deletion] of deletionsByVersion) {
      const reopenings = allReopenings.filter(
        ({ request }) => request.workspaceId === workspaceId && request.deletedVersion === version,
      );
      const name = `${workspaceId}, deleted at ${version},`;
      if (problem?.deleted_version === version) {
        const isReopened = reopenings.some((each) => each.status === 200 && each.endMs < exchange.startMs);
        report.assertThat(!isReopened, exchange, `${name} gave 410 after it was reopened`);
      }
      const isDeleted =
        (deletion.seenMsByVersion.get(version) ?? Infinity) < exchange.startMs &&
        !reopenings.some((each) => (each.body || isIndeterminate(each.status)) && each.startMs < exchange.endMs);
      if (isDeleted) report.assertThat(![200, 404, 409, 412].includes(status), exchange, `${name} gave ${status}`);
    }
  }
}

/** The errors that a valid request with the administrator key may get. */
const CODES_BY_STATUS: Record<number, string[]> = {
  404: ["not_found"],
  409: ["stale_source_version", "source_version_conflict"],
  410: ["workspace_deleted"],
  412: ["version_mismatch"],
  429: ["backlog_full", "overloaded"],
  503: ["unavailable", "version_not_searchable"],
  504: ["outcome_unknown"],
};

function isValidProblem(status: number, problem: Partial<Problem> | undefined): boolean {
  return (
    problem?.status === status &&
    (CODES_BY_STATUS[status]?.includes(problem.code ?? "") ?? false) &&
    typeof problem.detail === "string" &&
    (status === 504 || problem.retryable === (status === 429 || status === 503))
  );
}

export function checkErrors(history: History, report: Report): void {
  for (const exchange of history.events.filter((event): event is Exchange => "headers" in event)) {
    const { status, problem, headers } = exchange;
    if (status <= 200) continue;
    const isValid =
      isValidProblem(status, problem) &&
      (headers["content-type"]?.startsWith("application/problem+json") ?? false) &&
      (![429, 503].includes(status) || "retry-after" in headers);
    report.assertThat(isValid, exchange, `undocumented error ${status} ${JSON.stringify({ problem, headers })}`);
  }
  for (const { exchange, status, problem, operation } of history.attempts) {
    if (!problem) continue;
    const isRetrySafe = operation.source_version !== undefined || operation.if_version !== undefined;
    const isValid = isValidProblem(status, problem) && (status !== 504 || isRetrySafe || !problem.retryable);
    report.assertThat(isValid, exchange, `undocumented result ${JSON.stringify(problem)}`);
  }
}

export function checkConvergence(history: History, report: Report): void {
  const writtenIds = history.attempts
    .filter(({ status, exchange }) => status === 200 && exchange.phase !== "reference")
    .map(({ operation }) => operation.workspace_id);
  const currentIds = history
    .getAnswered("search")
    .filter(({ phase, body }) => phase === "final" && !body.partial && body.freshness.lag_ms === 0)
    .map(({ request }) => request.workspaceId);
  for (const id of new Set(writtenIds)) {
    report.assertThat(currentIds.includes(id), WHOLE_RECORD, `${id} did not become searchable after the faults`);
  }
  const verifications = history.getNotes("verification");
  report.assertThat(verifications.length > 0, WHOLE_RECORD, "the record has no verification");
  for (const verification of verifications) {
    const { state, result = {} } = verification.status;
    const isClean =
      state === "succeeded" &&
      (result.checked_document_count ?? 0) > 0 &&
      [result.missing_count, result.orphaned_count, result.mismatched_count].every((count) => count === 0);
    report.assertThat(isClean, verification, `verification ended with ${JSON.stringify(verification.status)}`);
  }
}

export function checkWorkspaceCounts(history: History, report: Report): void {
  for (const exchange of history.getAnswered("getWorkspace").filter(({ phase }) => phase === "final")) {
    // For each document, its chunk count in each possible state, or undefined where it is absent.
    const possibleCounts = [...history.getWorkspace(exchange.request.workspaceId).documents.values()].map((document) =>
      document
        .getStatesDuring(exchange)
        .flatMap((state) =>
          state.isLive ? state.texts.map((text) => history.chunksByText.get(text)?.length) : [undefined],
        ),
    );
    const valuesByField = {
      document_count: possibleCounts.map((counts) => counts.map((count) => (count === undefined ? 0 : 1))),
      chunk_count: possibleCounts.map((counts) => counts.map((count) => count ?? 0)),
    };
    for (const field of ["document_count", "chunk_count"] as const) {
      const low = valuesByField[field].reduce((sum, values) => sum + Math.min(...values), 0);
      const high = valuesByField[field].reduce((sum, values) => sum + Math.max(...values), 0);
      const actual = exchange.body[field];
      report.assertThat(actual >= low && actual <= high, exchange, `${field} is ${actual}, expected ${low} to ${high}`);
    }
  }
}

export function checkEmbeddingReuse(history: History, report: Report): void {
  for (const usage of history.getNotes("embedderUsage")) {
    const count = usage.countAfter - usage.countBefore;
    report.assertThat(count === 0, usage, `writes that add no chunk caused ${count} embeddings`);
  }
}

function containsShard(parent: Shard, child: Shard): boolean {
  const isEndInside = parent.end_key === "" || (child.end_key !== "" && child.end_key <= parent.end_key);
  const isSameRange = parent.start_key === child.start_key && parent.end_key === child.end_key;
  return parent.store === child.store && parent.start_key <= child.start_key && isEndInside && !isSameRange;
}

export function checkSplits(history: History, report: Report): void {
  for (const split of history.getNotes("split")) {
    const name = `the ${split.store} split of ${split.workspaceId}`;
    report.assertThat(split.status.state === "succeeded", split, `${name} ended with ${JSON.stringify(split.status)}`);
    if (split.status.state !== "succeeded") continue;
    const pairs = split.before.flatMap((parent) =>
      split.after.filter((child) => containsShard(parent, child)).map((child) => ({ parent, child })),
    );
    const isDivided = pairs.some(({ parent }) => parent.store === split.store);
    report.assertThat(isDivided, split, `${name} succeeded but divided no shard`);
    for (const { parent, child } of pairs) {
      const message = `shard ${child.shard_id} has epoch ${child.epoch}, and its parent ${parent.epoch}`;
      report.assertThat(child.epoch > parent.epoch, split, message);
    }
  }
}
