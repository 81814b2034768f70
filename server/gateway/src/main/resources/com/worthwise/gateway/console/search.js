// The search box.
import { formatWorkspacePath, sendRequest } from "./api.js";
import { createBadge, createElement, getElement } from "./view.js";

let latestSearchId = 0;

/** Removes the hits, and discards those of a running search, because the form no longer describes it. */
export function clearResults() {
  latestSearchId++;
  getElement("results").replaceChildren();
}

/** Runs the search that the form describes, unless a later one overtakes it. */
export async function runSearch() {
  const searchId = ++latestSearchId;
  const results = getElement("results");
  results.replaceChildren(createElement("p", "muted", "Searching…"));
  const startMillis = performance.now();
  let elements;
  try {
    const workspacePath = formatWorkspacePath(getElement("workspace").value);
    const body = JSON.stringify({
      query: getElement("query").value,
      mode: getElement("mode").value,
      principals: parsePrincipals(getElement("principals").value),
      explain_document_id: getElement("explained-id").value || undefined,
    });
    const response = await sendRequest(
      `${workspacePath}/search`,
      appendFilter(body, getElement("filter").value.trim()),
    );
    elements = [
      createSummary(response, performance.now() - startMillis),
      createExplanation(response),
      ...response.hits.map(createHit),
    ];
    if (response.hits.length === 0) {
      // A search treats a workspace that was never written as empty, and this request fails for it.
      await sendRequest(workspacePath);
    }
  } catch (error) {
    elements = [createElement("p", "failure", error.message)];
  }
  if (searchId === latestSearchId) {
    results.replaceChildren(...elements);
  }
}

/** Accepts principals that are separated by commas, or a JSON array, whose strings may contain commas. */
function parsePrincipals(text) {
  if (!/^\s*\[\s*"/.test(text)) {
    return text.split(",").map((principal) => principal.trim());
  }
  try {
    return JSON.parse(text);
  } catch (error) {
    throw new Error(`The list of principals is not JSON: ${error.message}`);
  }
}

/** Adds `filter` to the JSON object `body` as text: a parsed value would have rounded numbers and no repeated key. */
function appendFilter(body, filter) {
  if (filter === "") {
    return body;
  }
  try {
    JSON.parse(filter);
    return `${body.slice(0, -1)},"filter":${filter}}`;
  } catch (error) {
    throw new Error(`The filter is not JSON: ${error.message}`);
  }
}

function createSummary({ hits, freshness, partial }, durationMillis) {
  return createElement(
    "p",
    "freshness",
    freshness.lag_ms === 0
      ? createBadge("good", "Up to date")
      : createBadge("warning", `${freshness.lag_is_lower_bound ? "At least " : ""}${freshness.lag_ms} ms behind`),
    partial ? createBadge("bad", "Partial") : "",
    freshness.rejected_chunk_count > 0
      ? createBadge("warning", `Chunks rejected by the embedder: ${freshness.rejected_chunk_count}`)
      : "",
    `${hits.length} ${hits.length === 1 ? "hit" : "hits"} in ${Math.round(durationMillis)} ms`,
    createElement(
      "span",
      "muted",
      `searchable version ${freshness.searchable_version}, committed version ${freshness.committed_version}`,
    ),
  );
}

function createExplanation({ explanation }) {
  return explanation
    ? createElement(
        "p",
        "explanation",
        createBadge(explanation.reason === "returned" ? "good" : "warning", explanation.reason),
        ` ${explanation.detail}`,
      )
    : "";
}

function createHit(hit) {
  return createElement(
    "article",
    "hit",
    createElement(
      "h3",
      "",
      createElement("span", "", hit.title || hit.document_id),
      createElement("small", "score muted", hit.score.toFixed(3)),
    ),
    createElement(
      "p",
      "source muted",
      createElement("bdi", "", hit.document_id),
      ` · version ${hit.version} · chunk ${hit.chunk_index}`,
    ),
    createElement("p", "chunk", hit.text),
  );
}
