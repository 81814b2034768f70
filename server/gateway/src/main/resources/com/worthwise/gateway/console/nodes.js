// The totals, and the tables of nodes and zones.
import {
  createBadge,
  createElement,
  createStateBadge,
  createTable,
  findReportedValue,
  formatBytes,
  formatCount,
  getElement,
  hasReport,
  listShards,
  sumField,
  updateChildren,
} from "./view.js";

// The share of a disk at which the alert WorthwiseDiskLow fires.
const HIGH_DISK_SHARE = 0.8;

/** The sum is a lower bound if a shard is unreachable. */
function formatShardSum(status, store, field) {
  const values = listShards(status, store).map((shard) => findReportedValue(shard, field));
  return `${values.includes(null) ? "≥ " : ""}${formatCount(values.reduce((sum, value) => sum + value, 0))}`;
}

export function renderTotals(status) {
  const partitionCount = listShards(status, "log").length;
  const totals = {
    "Nodes up": `${status.nodes.filter((node) => node.state === "up").length} / ${status.nodes.length}`,
    "Log partitions": partitionCount,
    "Store shards": status.shards.length - partitionCount,
    Chunks: formatShardSum(status, "metadata", "chunk_count"),
    "Embedding backlog": formatShardSum(status, "vector", "pending_count"),
  };
  updateChildren(
    getElement("totals"),
    ...Object.entries(totals).map(([label, value]) =>
      createElement("div", "card", createElement("dt", "muted", label), createElement("dd", "", value)),
    ),
  );
}

/** `status` has only `nodes` while the status of the cluster is unavailable. */
export function renderNodes(status) {
  const replicasByNode = Map.groupBy(
    status.shards?.flatMap((shard) => shard.replicas) ?? [],
    (replica) => replica.node,
  );
  const rows = status.nodes.map((node) => {
    const replicas = replicasByNode.get(node.name) ?? [];
    return [
      createElement(
        "span",
        "stacked",
        node.name === status.controller_leader ? `${node.name} (controller)` : node.name,
        createElement("small", "muted", node.address),
      ),
      createStateBadge(node.state),
      createElement("span", "roles", ...node.roles.map((role) => createElement("span", `role ${role}`, role))),
      node.failure_domain,
      status.shards ? replicas.length : "unknown",
      hasReport(node) ? formatBytes(sumField(replicas, "size_bytes")) : "unknown",
      hasReport(node) && node.total_disk_bytes > 0
        ? createUsage(node.total_disk_bytes - node.free_disk_bytes, node.total_disk_bytes, HIGH_DISK_SHARE)
        : "unknown",
      hasReport(node) && node.resident_memory_bytes
        ? createUsage(node.resident_memory_bytes, node.memory_limit_bytes, 1)
        : "unknown",
    ];
  });
  updateChildren(
    getElement("nodes"),
    createTable(["Node", "State", "Roles", "Zone", "Replicas", "Data", "Disk", "Memory"], rows),
  );
}

function createUsage(usedBytes, totalBytes, highShare) {
  const bar = createElement("progress", usedBytes > highShare * totalBytes ? "warning" : "log");
  bar.value = Math.min(1, usedBytes / totalBytes);
  return createElement("span", "usage stacked", `${formatBytes(usedBytes)} of ${formatBytes(totalBytes)}`, bar);
}

export function renderZones(status) {
  const rows = status.failure_domains.map((zone) => {
    const nodes = status.nodes.filter((node) => node.failure_domain === zone.name);
    return [
      zone.name,
      `${nodes.filter((node) => node.state === "up").length} / ${nodes.length}`,
      zone.survives_loss
        ? createBadge("good", "no outage")
        : createElement("span", "loss", createBadge("warning", "outage"), ` ${zone.detail}`),
    ];
  });
  updateChildren(getElement("zones"), createTable(["Zone", "Nodes up", "If it is lost"], rows));
}
