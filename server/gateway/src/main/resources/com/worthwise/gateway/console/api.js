// Requests to the gateway that served the page. The API key is kept in a variable only, so a reload signs out.

/** Longer than the 8 s for which a gateway looks for the controller. */
const ADMIN_TIMEOUT_MILLIS = 10_000;
/** Longer than a gateway waits for a partition without a majority, so that its 503 names the cause. */
const WORKSPACE_TIMEOUT_MILLIS = 30_000;

let apiKey = "";

export function setApiKey(key) {
  apiKey = key;
}

/** Sends a GET, or a POST of the JSON text `body`. The error of a refused request has its HTTP `status` and its `problem`. */
export async function sendRequest(path, body, reviver) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${apiKey}`, "content-type": "application/json" },
    body,
    cache: "no-store",
    signal: AbortSignal.timeout(path.startsWith("/v1/admin/") ? ADMIN_TIMEOUT_MILLIS : WORKSPACE_TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error(`The gateway at ${location.host} does not answer.`);
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({ detail: response.statusText }));
    throw Object.assign(new Error(`${response.status}: ${problem.detail}`), { status: response.status, problem });
  }
  return JSON.parse(await response.text(), reviver);
}

export function formatWorkspacePath(workspaceId) {
  return `/v1/workspaces/${encodeId(workspaceId, "workspace")}`;
}

export function formatDocumentPath(workspaceId, documentId) {
  return `${formatWorkspacePath(workspaceId)}/documents/${encodeId(documentId, "page")}`;
}

function encodeId(id, kind) {
  // The browser would resolve such a path segment, even if it is percent-encoded.
  if (id === "." || id === "..") {
    throw new Error(`A ${kind} ID cannot be "${id}".`);
  }
  return encodeURIComponent(id);
}
