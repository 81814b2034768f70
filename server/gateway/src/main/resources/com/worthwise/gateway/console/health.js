// The health of a shard and of the cluster.
import { findBackupProblem } from "./backup.js";
import { sumTraffic } from "./traffic.js";
import { createBadge, findMaximum, formatDuration, getElement, hasReport, isServing, updateChildren } from "./view.js";

// The replicas of a cut-over report these states until their next heartbeat, and requests wait or are redirected.
const AVAILABLE_STATES = ["serving", "ready_for_cut_over", "retired"];
// The child of a log split is listed before its replicas have reported.
const FIRST_REPORT_TIMEOUT_MILLIS = 3000;
const MAX_FAILURE_SHARE = 0.01;
// Edits are promised to be searchable within this time.
const MAX_LAG_MILLIS = 5000;
// The header names a disk only if it is below both, because a large disk can be nearly full for good.
const MIN_FREE_DISK_SHARE = 0.05;
const MIN_FREE_DISK_BYTES = 4 * 2 ** 30;

let createdMillisByPartition = null;

export function trackNewPartitions(status) {
  const previous = createdMillisByPartition;
  createdMillisByPartition = new Map(
    status.shards
      .filter((shard) => shard.store === "log")
      .map(({ shard_id }) => [shard_id, previous ? (previous.get(shard_id) ?? performance.now()) : -Infinity]),
  );
}

/** Returns "bad" if `shard` is unavailable, "warning" if one of its replicas does not serve, and otherwise "good". */
export function classifyShard(shard) {
  const isLog = shard.store === "log";
  const isNew = isLog && performance.now() - createdMillisByPartition.get(shard.shard_id) < FIRST_REPORT_TIMEOUT_MILLIS;
  const isAvailable = (replica) => AVAILABLE_STATES.includes(replica.state) || (isNew && replica.state !== "down");
  if (!shard.replicas.some(isAvailable) || (isLog && !isNew && shard.leader === null)) {
    return "bad";
  }
  return shard.replicas.every(isAvailable) ? "good" : "warning";
}

function isDiskNearlyFull(node) {
  return (
    hasReport(node) && node.free_disk_bytes < Math.min(MIN_FREE_DISK_BYTES, MIN_FREE_DISK_SHARE * node.total_disk_bytes)
  );
}

/** `backup` is the backup's status, if that is known. */
export function renderHealth(status, backup) {
  const severities = status.shards.map(classifyShard);
  const requestRate = sumTraffic(status, "writes_per_second") + sumTraffic(status, "searches_per_second");
  const badges = [];
  if (severities.length === 0 || severities.includes("bad")) {
    badges.push(createBadge("bad", "Ranges unavailable"));
  } else if (severities.includes("warning") || status.nodes.some((node) => node.state !== "up")) {
    badges.push(createBadge("warning", "Degraded"));
  }
  if (status.nodes.some((node) => node.model_mismatch)) {
    badges.push(createBadge("bad", "Embedder model mismatch"));
  }
  if (status.nodes.some((node) => node.traffic.embedder_failing)) {
    badges.push(createBadge("bad", "Embedder failing"));
  }
  if (sumTraffic(status, "failures_per_second") > MAX_FAILURE_SHARE * requestRate) {
    badges.push(createBadge("bad", "Requests failing"));
  }
  const storeReplicas = status.shards.filter((shard) => shard.store !== "log").flatMap((shard) => shard.replicas);
  const lagMillis = findMaximum(storeReplicas.filter(isServing), "lag_ms");
  if (lagMillis > MAX_LAG_MILLIS) {
    badges.push(createBadge("warning", `Lag ${formatDuration(lagMillis)}`));
  }
  if (status.nodes.some(isDiskNearlyFull)) {
    badges.push(createBadge("bad", "Disk nearly full"));
  }
  const backupProblem = backup && findBackupProblem(backup);
  if (backupProblem) {
    badges.push(createBadge("bad", `Backup ${backupProblem}`));
  }
  updateChildren(getElement("health"), ...(badges.length > 0 ? badges : [createBadge("good", "Healthy")]));
}
