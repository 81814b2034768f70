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

/**
 * Makes the children of `parent` equal to `children`, and keeps every node that already fits. Replacing them would drop
 * the focus and the selected text. Event listeners are not copied, so they belong on `parent`.
 */
export function updateChildren(parent, ...children) {
  const nodes = [...createElement("div", "", ...children).childNodes];
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(node);
    } else if (current.nodeName !== node.nodeName) {
      current.replaceWith(node);
    } else if (node.nodeType === Node.TEXT_NODE && current.data !== node.data) {
      current.data = node.data;
    } else if (!current.isEqualNode(node)) {
      updateAttributes(current, node);
      updateChildren(current, ...node.childNodes);
    }
  });
  while (parent.childNodes.length > nodes.length) {
    parent.lastChild.remove();
  }
}

function updateAttributes(element, source) {
  for (const name of element.getAttributeNames().filter((name) => !source.hasAttribute(name))) {
    element.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    element.setAttribute(name, value);
  }
}

/** Returns a description list of the `valuesByLabel` that are not undefined. */
export function createFacts(valuesByLabel) {
  const entries = Object.entries(valuesByLabel).filter(([, value]) => value !== undefined);
  return createElement(
    "dl",
    "facts",
    ...entries.flatMap(([label, value]) => [createElement("dt", "muted", label), createElement("dd", "", value)]),
  );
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

export function formatDuration(millis) {
  if (millis < 1000) {
    return `${millis} ms`;
  }
  const [value, unit] = millis < 600_000 ? [millis / 1000, "s"] : [millis / 60_000, "min"];
  return `${Math.floor(value)} ${unit}`;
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
