// The health of a shard and of the cluster.
import { sumTraffic } from "./traffic.js";
import { createBadge, getElement } from "./view.js";

// The replicas of a cut-over report these states until their next heartbeat, and requests wait or are redirected.
const AVAILABLE_STATES = ["serving", "ready_for_cut_over", "retired"];
// The child of a log split is listed before its replicas have reported.
const FIRST_REPORT_TIMEOUT_MILLIS = 3000;
const MAX_FAILURE_SHARE = 0.01;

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

export function renderHealth(status) {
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
  getElement("health").replaceChildren(...(badges.length > 0 ? badges : [createBadge("good", "Healthy")]));
}
