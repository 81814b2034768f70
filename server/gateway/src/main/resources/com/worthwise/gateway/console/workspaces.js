// The largest and the busiest workspaces.
import { sendRequest } from "./api.js";
import { createElement, createTable, formatCount, getElement, updateChildren } from "./view.js";

const WORKSPACE_COUNT = 5;

/** Each request asks every node. */
const REFRESH_INTERVAL_MILLIS = 5000;

const HEADINGS = { chunks: "Chunks", searches: "Searches/s", writes: "Writes/s", cpu: "Cores", refusals: "Refusals/s" };

let refreshedMillis = -Infinity;

export async function refreshTopWorkspaces(isForced = false) {
  if (!isForced && performance.now() - refreshedMillis < REFRESH_INTERVAL_MILLIS) {
    return;
  }
  refreshedMillis = performance.now();
  const measure = getElement("busiest-measure").value;
  const [largest, busiest] = await Promise.all([createRanking("chunks"), createRanking(measure)]);
  updateChildren(getElement("largest"), ...largest);
  if (measure === getElement("busiest-measure").value) {
    updateChildren(getElement("busiest"), ...busiest);
  }
}

async function createRanking(measure) {
  try {
    const { workspaces, partial } = await sendRequest(
      `/v1/admin/top-workspaces?by=${measure}&limit=${WORKSPACE_COUNT}`,
    );
    const rows = workspaces.map(({ workspace_id, value }) => [
      Object.assign(createElement("button", "link", workspace_id), { type: "button", title: workspace_id }),
      formatCount(value),
    ]);
    return [
      rows.length > 0 ? createTable(["Workspace", HEADINGS[measure]], rows) : createElement("p", "muted", "None"),
      partial ? createElement("p", "muted", "Incomplete: a node did not answer.") : "",
    ];
  } catch (error) {
    return [createElement("p", "failure", error.message)];
  }
}
