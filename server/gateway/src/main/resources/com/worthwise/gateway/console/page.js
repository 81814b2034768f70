// The lookup of one page.
import { formatDocumentPath, formatWorkspacePath, sendRequest } from "./api.js";
import { createBadge, createElement, createFacts, getElement } from "./view.js";

const MAX_QUERY_CHARACTERS = 100;

let latestLookupId = 0;

/** Removes the result, and discards that of a running lookup, because the form no longer names its page. */
export function clearPage() {
  latestLookupId++;
  getElement("page").replaceChildren();
}

/** Shows the page that the form names, unless a later lookup overtakes this one. */
export async function lookUpPage() {
  const lookupId = ++latestLookupId;
  getElement("page").replaceChildren(createElement("p", "muted", "Looking up…"));
  const element = await describePage(getElement("lookup-workspace").value, getElement("lookup-id").value).catch(
    (error) => createElement("p", "failure", error.message),
  );
  if (lookupId === latestLookupId) {
    getElement("page").replaceChildren(element);
  }
}

async function describePage(workspaceId, documentId) {
  const page = await readPage(workspaceId, documentId);
  const { explanation, partial, failure } = await searchPage(workspaceId, documentId, page);
  if (page === null) {
    const deletedVersion = explanation?.deleted_version;
    const state =
      deletedVersion !== undefined ? "Deleted" : explanation?.reason === "absent" ? "Absent" : "Absent or deleted";
    return createFacts({
      State: createBadge("warning", state),
      Cause: explanation?.reason === "absent" ? explanation.detail : undefined,
      "Deleted at version": deletedVersion,
    });
  }
  const version = Number(JSON.stringify(page.version));
  return createFacts({
    State: createBadge("good", "Live"),
    Title: page.title || undefined,
    Version:
      page.source_version === null ? version : `${version}, source version ${JSON.stringify(page.source_version)}`,
    Readers:
      page.readers.length > 0
        ? createElement("span", "", ...page.readers.map((reader) => createElement("bdi", "reader", reader)))
        : "nobody",
    Attributes: Object.keys(page.attributes).length > 0 ? JSON.stringify(page.attributes) : undefined,
    Chunks: failure
      ? `${page.chunks.length}, in an unknown state`
      : describeChunks(page.chunks.length, explanation?.version === version ? explanation : {}),
    Search: describeSearch(explanation, partial, failure),
  });
}

/** Returns null if the page or its workspace is absent or deleted. Numbers are raw JSON, so that no attribute is rounded. */
async function readPage(workspaceId, documentId) {
  const keepNumber = (_key, value, context) =>
    typeof value === "number" && context ? JSON.rawJSON(context.source) : value;
  try {
    return await sendRequest(formatDocumentPath(workspaceId, documentId), undefined, keepNumber);
  } catch (error) {
    if (error.status === 404 || error.status === 410) {
      return null;
    }
    throw error;
  }
}

/**
 * Searches for the first words of `page`, which may be null, so that its text and metadata shards must answer. The mode
 * keyword works without the embedder. Returns the response, or only the `failure`.
 */
async function searchPage(workspaceId, documentId, page) {
  const words = page ? [...(page.chunks[0]?.text ?? page.title)].slice(0, MAX_QUERY_CHARACTERS).join("") : "";
  const body = JSON.stringify({
    query: `any ${words}`,
    mode: "keyword",
    principals: page?.readers.length > 0 ? page.readers.slice(0, 1) : undefined,
    document_ids: page ? [documentId] : [],
    explain_document_id: documentId,
  });
  return await sendRequest(`${formatWorkspacePath(workspaceId)}/search`, body).catch((failure) => ({ failure }));
}

/** Returns undefined if nothing keeps a search from finding the page. */
function describeSearch(explanation, partial, failure) {
  if (failure) {
    return createElement("span", "", createBadge("bad", "failed"), ` ${failure.message}`);
  }
  if (partial) {
    return createElement("span", "", createBadge("bad", "partial"), " a text or metadata shard is down or lags");
  }
  return explanation.reason === "pending" ? createBadge("warning", "not searchable yet") : undefined;
}

function describeChunks(chunkCount, { pending_chunk_count: pendingCount, rejected_chunk_count: rejectedCount }) {
  const badges = [];
  if (pendingCount === undefined) {
    badges.push(createBadge("warning", "no vector replica has reported this version"));
  }
  if (pendingCount > 0) {
    badges.push(createBadge("warning", `${pendingCount} pending`));
  }
  if (rejectedCount > 0) {
    badges.push(createBadge("bad", `${rejectedCount} rejected`));
  }
  return createElement(
    "span",
    "",
    `${chunkCount} `,
    ...(badges.length > 0 || chunkCount === 0 ? badges : [createBadge("good", "all embedded")]),
  );
}
