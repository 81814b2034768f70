// The health badge, the totals and the table of nodes.
import {
  classifyShard,
  createBadge,
  createElement,
  createStateBadge,
  createTable,
  findMaximum,
  formatBytes,
  formatCount,
  getElement,
  listShards,
  sumField,
} from "./view.js";

export function renderHealth(status) {
  const severities = status.shards.map(classifyShard);
  let badge = createBadge("good", "Healthy");
  if (severities.length === 0 || severities.includes("bad")) {
    badge = createBadge("bad", "Ranges unavailable");
  } else if (severities.includes("warning") || status.nodes.some((node) => node.state !== "up")) {
    badge = createBadge("warning", "Degraded");
  }
  getElement("health").replaceChildren(badge);
}

export function renderTotals(status) {
  const sumOverShards = (store, field) =>
    listShards(status, store).reduce((sum, shard) => sum + findMaximum(shard.replicas, field), 0);
  const partitionCount = listShards(status, "log").length;
  const totals = {
    "Nodes up": `${status.nodes.filter((node) => node.state === "up").length} / ${status.nodes.length}`,
    "Log partitions": partitionCount,
    "Store shards": status.shards.length - partitionCount,
    Chunks: formatCount(sumOverShards("metadata", "chunk_count")),
    "Embedding backlog": formatCount(sumOverShards("vector", "pending_count")),
  };
  getElement("totals").replaceChildren(
    ...Object.entries(totals).map(([label, value]) =>
      createElement("div", "card", createElement("dt", "muted", label), createElement("dd", "", value)),
    ),
  );
}

export function renderNodes(status) {
  const replicasByNode = Map.groupBy(
    status.shards.flatMap((shard) => shard.replicas),
    (replica) => replica.node,
  );
  const rows = status.nodes.map((node) => {
    const replicas = replicasByNode.get(node.name) ?? [];
    return [
      node.name === status.controller_leader ? `${node.name} (controller)` : node.name,
      createStateBadge(node.state),
      createElement("span", "", ...node.roles.map((role) => createElement("span", `role ${role}`, role))),
      node.address,
      replicas.length,
      formatBytes(sumField(replicas, "size_bytes")),
      formatBytes(node.free_disk_bytes),
    ];
  });
  getElement("nodes").replaceChildren(
    createTable(["Node", "State", "Roles", "Address", "Replicas", "Data", "Free disk"], rows),
  );
}
