// DOM construction and number formats. Strings become text nodes and are never parsed as HTML.

export const STORES = ["log", "text", "metadata", "vector"];

const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createTable(headings, rows) {
  const createRow = (tagName, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tagName, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

/** `severity` is "good", "warning" or "bad". */
export function createBadge(severity, text) {
  return createElement("span", `badge ${severity}`, text);
}

/** Returns the badge of a node's or a replica's `state`. */
export function createStateBadge(state) {
  const severity = { up: "good", serving: "good", succeeded: "good", down: "bad", failed: "bad" }[state] ?? "warning";
  return createBadge(severity, state.replaceAll("_", " "));
}

export function formatCount(count) {
  return COMPACT_FORMAT.format(count);
}

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${BYTE_UNITS[exponent]}`;
}

export function sumField(items, field) {
  return items.reduce((sum, item) => sum + item[field], 0);
}

export function findMaximum(items, field) {
  return items.reduce((maximum, item) => Math.max(maximum, item[field]), 0);
}

export function listShards(status, store) {
  return status.shards.filter((shard) => shard.store === store);
}

export function isServing(replica) {
  return replica.state === "serving";
}

/** Returns the largest `field` among the replicas of `shard` that have reported it, or null if none has. */
export function findReportedValue(shard, field) {
  const reported = shard.replicas.filter(hasReport);
  return reported.length === 0 ? null : findMaximum(reported, field);
}

export function hasReport(nodeOrReplica) {
  return !["down", "other_timeline", "unreachable", "unknown", "starting"].includes(nodeOrReplica.state);
}
