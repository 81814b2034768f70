// Sign-in and polling.
import { sendRequest, setApiKey } from "./api.js";
import { renderBackup } from "./backup.js";
import { renderHealth, renderProblemDetails } from "./health.js";
import { renderNodes, renderTotals, renderZones } from "./nodes.js";
import { clearPage, lookUpPage } from "./page.js";
import { appendSample } from "./plots.js";
import { fetchWorkspaceRanges, renderRanges } from "./ranges.js";
import { clearResults, runSearch } from "./search.js";
import { createBadge, createElement, getElement, updateChildren } from "./view.js";
import { refreshTopWorkspaces } from "./workspaces.js";

const POLL_INTERVAL_MILLIS = 1000;

/** While a request for the status takes longer than this, the page no longer presents the previous one as current. */
const MAX_STATUS_DELAY_MILLIS = 2000;

const NO_CONTROLLER_MESSAGE =
  "The controller has no leader that this gateway can reach, so the status is unknown. Start the log nodes that are down.";

let pollTimer;
let knownNodes = [];
let latestStatus = null;
let workspaceRanges = {};
let refreshingDetails = false;

function showError(...parts) {
  updateChildren(getElement("error"), ...parts);
  getElement("error").hidden = parts.length === 0;
}

function setSignedIn(signedIn) {
  getElement("sign-in").hidden = signedIn;
  getElement("sign-out").hidden = !signedIn;
  getElement("dashboard").hidden = !signedIn;
}

function renderCluster(status) {
  latestStatus = status;
  knownNodes = status.nodes;
  showError();
  setSignedIn(true);
  getElement("cluster").hidden = false;
  getElement("cluster").classList.remove("outdated");
  renderHealth(status.problems);
  renderTotals(status);
  renderRanges(status, workspaceRanges.shards);
  renderNodes(status);
  renderZones(status);
  appendSample(status);
}

/** These requests have their own failures, and must not delay the status. */
async function refreshDetails() {
  if (refreshingDetails) {
    return;
  }
  refreshingDetails = true;
  await Promise.allSettled([
    refreshTopWorkspaces(),
    sendRequest("/v1/admin/backup")
      .catch(() => null)
      .then((report) => renderBackup(report, latestStatus.problems)),
    fetchWorkspaceRanges().then((ranges) => {
      workspaceRanges = ranges;
      renderRanges(latestStatus, ranges.shards);
    }),
  ]);
  refreshingDetails = false;
}

function createConsoleLink(node) {
  return Object.assign(createElement("a", "", node.name), { href: `${location.protocol}//${node.address}/console` });
}

function markOutdated() {
  updateChildren(getElement("health"), createBadge("bad", "No status"));
  getElement("cluster").classList.add("outdated");
}

function renderFailure(error) {
  renderProblemDetails(error.problem?.problems ?? []);
  if (error.status === 503) {
    showError(Object.assign(createElement("span", "", NO_CONTROLLER_MESSAGE), { title: error.message }));
  } else if (error.status) {
    showError(`The cluster's status is unavailable. ${error.message}`);
  } else {
    const links = knownNodes
      .filter((node) => node.state === "up" && node.roles.includes("gateway") && node.address !== location.host)
      .flatMap((node) => [" ", createConsoleLink(node)]);
    showError(`The gateway at ${location.host} does not answer.`, links.length > 0 ? " Other gateways:" : "", ...links);
  }
  for (const total of document.querySelectorAll("#totals dd")) {
    updateChildren(total, "unknown");
  }
  const getState = (node) => (!error.status && node.address === location.host ? "unreachable" : "unknown");
  renderNodes({ nodes: knownNodes.map((node) => ({ ...node, state: getState(node) })) });
  markOutdated();
  if (!getElement("cluster").hidden) {
    appendSample(null);
  }
}

async function pollStatus() {
  const delayTimer = setTimeout(markOutdated, MAX_STATUS_DELAY_MILLIS);
  try {
    renderCluster(await sendRequest("/v1/admin/cluster"));
    refreshDetails();
  } catch (error) {
    if (error.status === 401 || error.status === 403) {
      showError(...(error.status === 401 ? [error.message] : []));
      setSignedIn(error.status === 403);
      getElement("cluster").hidden = true;
      clearResults();
      clearPage();
      renderProblemDetails([]);
      getElement("health").replaceChildren(error.status === 403 ? createBadge("warning", "No admin scope") : "");
      return;
    }
    // Searches work while the controller is down, and a gateway answers 503 only after it has accepted the key.
    if (error.status === 503) {
      setSignedIn(true);
    }
    renderFailure(error);
  } finally {
    clearTimeout(delayTimer);
  }
  clearTimeout(pollTimer);
  pollTimer = setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const apiKey = getElement("api-key").value.trim();
  event.target.reset();
  clearTimeout(pollTimer);
  // fetch refuses such a header with the same error as that of a failed connection.
  const invalidCharacter = apiKey.match(/[^ -~]/u)?.[0];
  if (invalidCharacter) {
    const codePoint = invalidCharacter.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
    showError(`An API key has only ASCII characters, but this one has ${invalidCharacter} (U+${codePoint}).`);
    return;
  }
  setApiKey(apiKey);
  pollStatus();
});
getElement("sign-out").addEventListener("click", () => location.reload());
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch();
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpPage();
});
getElement("search").addEventListener("input", clearResults);
getElement("lookup").addEventListener("input", clearPage);
getElement("busiest-measure").addEventListener("change", () => refreshTopWorkspaces(true));
getElement("top-workspaces").addEventListener("click", ({ target }) => {
  if (target.matches("button")) {
    for (const id of ["range-workspace", "lookup-workspace", "workspace"]) {
      getElement(id).value = target.textContent;
    }
    clearResults();
    clearPage();
  }
});
