// The map of key ranges, the replicas of the selected range, and the operations.
import { formatWorkspacePath, sendRequest } from "./api.js";
import { classifySeverity } from "./health.js";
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
  STORES,
  updateChildren,
} from "./view.js";

// Buttons are updated instead of replaced, so that a refresh keeps the focus and does not interrupt a click.
const buttonsByKey = new Map();
let selectedKey = null;
let latestStatus = null;

/**
 * Returns the `shards` of the workspace in the filter, if there is one, and describes that workspace. The range of a
 * workspace that does not exist holds only others, so it gets no shards.
 */
export async function fetchWorkspaceRanges() {
  const workspaceId = getElement("range-workspace").value;
  let [shards, note, failure] = [undefined, "", ""];
  try {
    if (workspaceId !== "") {
      shards = [];
      const status = await sendRequest(`/v1/admin/cluster?workspace_id=${encodeURIComponent(workspaceId)}`);
      shards = status.shards;
      const workspace = await sendRequest(formatWorkspacePath(workspaceId));
      note = `Pages: ${formatCount(workspace.document_count)}, chunks: ${formatCount(workspace.chunk_count)}. The sizes of its ranges include other workspaces.`;
    }
  } catch (error) {
    const absence = { 404: "This workspace does not exist.", 410: "This workspace is deleted." }[error.status];
    [shards, note, failure] = absence ? [[], absence, ""] : [shards, "", error.message];
  }
  updateChildren(getElement("range-note"), note);
  updateChildren(getElement("range-error"), failure);
  getElement("range-error").hidden = failure === "";
  return { shards };
}

/** Shows the shards of `clusterStatus`, or only its `visibleShards`. */
export function renderRanges(clusterStatus, visibleShards = clusterStatus.shards) {
  const status = { ...clusterStatus, shards: visibleShards };
  latestStatus = status;
  const map = getElement("ranges");
  if (map.childElementCount === 0) {
    map.append(...STORES.map((store) => createElement("div", `store-label ${store}`, store)));
  }
  // Each interval between two boundaries gets one column: to scale, the shards of one workspace would have no width.
  const boundaries = [...new Set(status.shards.map((shard) => shard.start_key))].sort();
  const gridLines = new Map(boundaries.map((key, index) => [key, index + 2]));
  map.style.setProperty("--column-count", Math.max(1, boundaries.length));
  const operationsByShard = new Map(status.operations.map((operation) => [operation.shard_id, operation]));

  const staleKeys = new Set(buttonsByKey.keys());
  for (const shard of status.shards) {
    const key = formatShardKey(shard);
    staleKeys.delete(key);
    const button = buttonsByKey.get(key) ?? addButton(map, key);
    const endLine = (shard.end_key !== "" && gridLines.get(shard.end_key)) || -1;
    button.style.gridArea = `${STORES.indexOf(shard.store) + 1} / ${gridLines.get(shard.start_key)} / auto / ${endLine}`;
    updateButton(button, shard, operationsByShard.get(shard.shard_id));
  }
  for (const key of staleKeys) {
    buttonsByKey.get(key).remove();
    buttonsByKey.delete(key);
  }
  const selected = status.shards.find((shard) => formatShardKey(shard) === selectedKey);
  updateChildren(getElement("range-details"), ...(selected ? createDetails(selected) : []));
  updateChildren(
    getElement("operations"),
    ...[...status.operations, ...status.finished_operations].map(createOperation),
  );
}

function formatShardKey(shard) {
  return `${shard.store} ${shard.shard_id}`;
}

function addButton(map, key) {
  const button = createElement("button", "");
  button.type = "button";
  button.addEventListener("click", () => {
    selectedKey = selectedKey === key ? null : key;
    renderRanges(latestStatus);
  });
  buttonsByKey.set(key, button);
  return map.appendChild(button);
}

function updateButton(button, shard, operation) {
  const chunkCount = findReportedValue(shard, "chunk_count");
  const size =
    shard.store === "log"
      ? (shard.leader ?? "no leader")
      : chunkCount === null
        ? "size unknown"
        : `${formatCount(chunkCount)} chunks`;
  button.className = `range ${shard.store} ${classifySeverity(shard.problem_severity)} ${operation ? "changing" : ""}`;
  button.ariaPressed = String(formatShardKey(shard) === selectedKey);
  updateChildren(
    button,
    createElement("span", "", createElement("b", "", `#${shard.shard_id}`), ` epoch ${shard.epoch}`),
    createElement("small", "", operation ? `${operation.kind} ${formatProgress(operation)}` : size),
  );
}

function createDetails(shard) {
  const rows = shard.replicas.map((replica) => [
    replica.node === shard.leader ? `${replica.node} (leader)` : replica.node,
    createStateBadge(replica.state),
    ...[
      replica.applied_version,
      `${replica.lag_ms} ms`,
      formatCount(replica.pending_count),
      formatBytes(replica.size_bytes),
    ].map((cell) => (hasReport(replica) ? cell : "unknown")),
  ]);
  return [
    createElement(
      "p",
      "muted",
      `${shard.store} #${shard.shard_id}: keys from ${shard.start_key || "the start"} to ${shard.end_key || "the end"}`,
    ),
    createTable(["Replica", "State", "Applied version", "Lag", "Pending chunks", "Size"], rows),
  ];
}

function createOperation(operation) {
  const progress = createElement("progress", "");
  progress.value = operation.progress;
  return createElement(
    "p",
    `operation ${operation.state}`,
    createElement("b", "", operation.kind),
    ...(operation.state === "running" ? [progress, formatProgress(operation)] : [createOutcome(operation)]),
    createElement("span", "muted", operation.detail),
  );
}

function createOutcome({ state, result }) {
  const differenceCount = result ? result.missing_count + result.orphaned_count + result.mismatched_count : 0;
  return differenceCount > 0 ? createBadge("bad", `${differenceCount} differences`) : createStateBadge(state);
}

function formatProgress(operation) {
  return `${Math.floor(100 * operation.progress)}%`;
}
