import { History } from "../history.js";
import type { RecordEvent } from "../record.js";
import { type Check, Report } from "./check.js";
import * as cluster from "./cluster.js";
import { createComparisonCheck } from "./comparisons.js";
import * as completeness from "./completeness.js";
import * as hits from "./hits.js";
import * as reads from "./reads.js";
import { checkVersionText } from "./version-text.js";
import * as writes from "./writes.js";

/** One check for each promise. README.md states the promises. */
const CHECKS = {
  durability: reads.checkDurability,
  convergence: cluster.checkConvergence,
  "version-order": writes.checkVersionOrder,
  "at-most-once": writes.checkAtMostOnce,
  "refused-writes": writes.checkRefusedWrites,
  "conditional-writes": writes.checkConditionalWrites,
  "source-versions": writes.checkSourceVersions,
  "batch-order": writes.checkBatchOrder,
  "backlog-bound": writes.checkBacklogBound,
  "workspace-deletion": cluster.checkWorkspaceDeletion,
  "linearizable-reads": reads.checkLinearizableReads,
  "read-content": reads.checkReadContent,
  chunks: reads.checkChunks,
  listings: reads.checkListings,
  "workspace-counts": cluster.checkWorkspaceCounts,
  "no-deleted-hit": hits.checkNoDeletedHit,
  "no-stale-hit": hits.checkNoStaleHit,
  "hit-content": hits.checkHitContent,
  "version-text": checkVersionText,
  "keyword-matches": hits.checkKeywordMatches,
  "hits-per-document": hits.checkHitsPerDocument,
  readers: hits.checkReaders,
  filters: hits.checkFilters,
  phrases: hits.checkPhrases,
  "document-ids": hits.checkDocumentIds,
  contexts: hits.checkContexts,
  "unique-hits": hits.checkUniqueHits,
  scores: hits.checkScores,
  completeness: completeness.checkCompleteness,
  "exact-ranking": completeness.checkExactRanking,
  freshness: completeness.checkFreshness,
  "min-version": completeness.checkMinVersion,
  "lag-lower-bound": completeness.checkLagLowerBound,
  "embedding-reuse": cluster.checkEmbeddingReuse,
  splits: cluster.checkSplits,
  errors: cluster.checkErrors,
  "ordered-writes": createComparisonCheck("ordered-writes"),
  reopening: createComparisonCheck("reopening"),
  "workspace-listing": createComparisonCheck("workspace-listing"),
  "keyword-ranking": createComparisonCheck("keyword-ranking"),
  "hybrid-matches": createComparisonCheck("hybrid-matches"),
  backup: createComparisonCheck("backup"),
  erasure: createComparisonCheck("erasure"),
  "rejected-chunks": createComparisonCheck("rejected-chunks"),
  corpus: createComparisonCheck("corpus"),
  "small-workspaces": createComparisonCheck("small-workspaces"),
  throttling: createComparisonCheck("throttling"),
  "continuous-backup": createComparisonCheck("continuous-backup"),
  "model-change": createComparisonCheck("model-change"),
  "certificate-reload": createComparisonCheck("certificate-reload"),
} satisfies Record<string, Check>;

/** Promises that hold only on a machine with spare capacity. */
const TIMING_CHECKS = {
  "lag-upper-bound": completeness.checkLagUpperBound,
  "searchable-delay": completeness.checkSearchableDelay,
} satisfies Record<string, Check>;

export type CheckName = keyof typeof CHECKS | keyof typeof TIMING_CHECKS;

export function runChecks(events: RecordEvent[], includesTiming: boolean): Map<CheckName, Report> {
  const history = new History(events);
  const reports = new Map<CheckName, Report>();
  for (const [name, check] of Object.entries<Check>({ ...CHECKS, ...(includesTiming ? TIMING_CHECKS : {}) })) {
    const report = new Report();
    check(history, report);
    reports.set(name as CheckName, report);
  }
  return reports;
}
