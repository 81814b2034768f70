// The totals and the table of nodes.
import {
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
} from "./view.js";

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
  getElement("totals").replaceChildren(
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
      node.name === status.controller_leader ? `${node.name} (controller)` : node.name,
      createStateBadge(node.state),
      createElement("span", "", ...node.roles.map((role) => createElement("span", `role ${role}`, role))),
      node.address,
      status.shards ? replicas.length : "unknown",
      hasReport(node) ? formatBytes(sumField(replicas, "size_bytes")) : "unknown",
      hasReport(node) ? formatBytes(node.free_disk_bytes) : "unknown",
    ];
  });
  getElement("nodes").replaceChildren(
    createTable(["Node", "State", "Roles", "Address", "Replicas", "Data", "Free disk"], rows),
  );
}
