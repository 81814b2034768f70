// Sign-in and polling. The API key is kept in a variable only, so a reload signs out.
import { renderHealth, trackNewPartitions } from "./health.js";
import { renderNodes, renderTotals } from "./nodes.js";
import { appendSample } from "./plots.js";
import { renderRanges } from "./ranges.js";
import { runSearch } from "./search.js";
import { createBadge, createElement, getElement } from "./view.js";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 15_000;

let apiKey = "";
let pollTimer;
let knownNodes = [];

/** Sends a GET, or a POST of the JSON text `body`. The error of a refused request has its HTTP `status`. */
async function sendRequest(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${apiKey}`, "content-type": "application/json" },
    body,
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    throw Object.assign(new Error(`${response.status}: ${problem.detail}`), { status: response.status });
  }
  return response.json();
}

function showError(message, elementId = "error") {
  getElement(elementId).textContent = message;
  getElement(elementId).hidden = message === "";
}

function setSignedIn(signedIn) {
  getElement("sign-in").hidden = signedIn;
  getElement("sign-out").hidden = !signedIn;
  getElement("dashboard").hidden = !signedIn;
}

function renderCluster(status, visibleShards) {
  knownNodes = status.nodes;
  trackNewPartitions(status);
  showError("");
  setSignedIn(true);
  getElement("cluster").hidden = false;
  getElement("cluster").classList.remove("outdated");
  renderHealth(status);
  renderTotals(status);
  renderRanges(status, visibleShards);
  renderNodes(status);
  appendSample(status);
}

function createConsoleLink(node) {
  return Object.assign(createElement("a", "", node.name), { href: `${location.protocol}//${node.address}/console` });
}

function renderFailure(error) {
  if (error.status) {
    showError(`The cluster's status is unavailable. ${error.message}`);
  } else {
    showError(`The gateway at ${location.host} does not answer.`);
    const links = knownNodes
      .filter((node) => node.state === "up" && node.roles.includes("gateway") && node.address !== location.host)
      .flatMap((node) => [" ", createConsoleLink(node)]);
    getElement("error").append(links.length > 0 ? " Other gateways:" : "", ...links);
  }
  for (const total of document.querySelectorAll("#totals dd")) {
    total.textContent = "unknown";
  }
  const getState = (node) => (!error.status && node.address === location.host ? "unreachable" : "unknown");
  renderNodes({ nodes: knownNodes.map((node) => ({ ...node, state: getState(node) })) });
  getElement("health").replaceChildren(createBadge("bad", "No status"));
  if (!getElement("cluster").hidden) {
    getElement("cluster").classList.add("outdated");
    appendSample(null);
  }
}

/** Returns the `shards` of the selected workspace, if there is one, and the `failure` of a request that got none. */
async function fetchVisibleShards() {
  const workspaceId = getElement("range-workspace").value;
  try {
    return workspaceId === ""
      ? {}
      : await sendRequest(`/v1/admin/cluster?workspace_id=${encodeURIComponent(workspaceId)}`);
  } catch (error) {
    return { shards: [], failure: error.message };
  }
}

async function pollStatus() {
  try {
    const [status, { shards, failure }] = await Promise.all([sendRequest("/v1/admin/cluster"), fetchVisibleShards()]);
    renderCluster(status, shards);
    showError(failure ?? "", "range-error");
  } catch (error) {
    if (error.status === 401 || error.status === 403) {
      showError(error.status === 401 ? error.message : "");
      setSignedIn(error.status === 403);
      getElement("cluster").hidden = true;
      getElement("results").replaceChildren();
      getElement("health").replaceChildren(error.status === 403 ? createBadge("warning", "No admin scope") : "");
      return;
    }
    // Searches work while the controller is down, and a gateway answers 503 only after it has accepted the key.
    if (error.status === 503) {
      setSignedIn(true);
    }
    renderFailure(error);
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  apiKey = getElement("api-key").value.trim();
  event.target.reset();
  clearTimeout(pollTimer);
  // fetch refuses such a header with the same error as that of a failed connection.
  const invalidCharacter = apiKey.match(/[^ -~]/u)?.[0];
  if (invalidCharacter) {
    const codePoint = invalidCharacter.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
    showError(`An API key has only ASCII characters, but this one has ${invalidCharacter} (U+${codePoint}).`);
    return;
  }
  pollStatus();
});
getElement("sign-out").addEventListener("click", () => location.reload());
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch(sendRequest);
});
