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
let gatewayNodes = [];

/** Sends a GET, or a POST of `body`. The error of a refused request has its HTTP `status`. */
async function sendRequest(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${apiKey}`, "content-type": "application/json" },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    throw Object.assign(new Error(`${response.status}: ${problem.detail}`), { status: response.status });
  }
  return response.json();
}

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = message === "";
}

function setSignedIn(signedIn) {
  getElement("sign-in").hidden = signedIn;
  getElement("sign-out").hidden = !signedIn;
  getElement("dashboard").hidden = !signedIn;
}

function renderCluster(status, visibleShards) {
  gatewayNodes = status.nodes.filter((node) => node.state === "up" && node.roles.includes("gateway"));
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
    const links = gatewayNodes
      .filter((node) => node.address !== location.host)
      .flatMap((node) => [" ", createConsoleLink(node)]);
    getElement("error").append(links.length > 0 ? " Other gateways:" : "", ...links);
  }
  for (const total of document.querySelectorAll("#totals dd")) {
    total.textContent = "unknown";
  }
  getElement("health").replaceChildren(createBadge("bad", "No status"));
  if (!getElement("cluster").hidden) {
    getElement("cluster").classList.add("outdated");
    appendSample(null);
  }
}

async function pollStatus() {
  try {
    const workspaceId = encodeURIComponent(getElement("range-workspace").value);
    const [status, workspaceStatus] = await Promise.all([
      sendRequest("/v1/admin/cluster"),
      workspaceId === "" ? null : sendRequest(`/v1/admin/cluster?workspace_id=${workspaceId}`),
    ]);
    renderCluster(status, workspaceStatus?.shards);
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
  pollStatus();
});
getElement("sign-out").addEventListener("click", () => location.reload());
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch(sendRequest);
});
