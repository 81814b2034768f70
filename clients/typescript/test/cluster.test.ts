// Runs against the cluster in WORTHWISE_URL, with the administrator key in WORTHWISE_API_KEY.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { WorthwiseClient, type WriteOperation } from "../src/index.js";

const gateways = (process.env.WORTHWISE_URL ?? "").split(",");
const client = new WorthwiseClient({ gateways, apiKey: process.env.WORTHWISE_API_KEY ?? "" });
const TIMEOUT_MS = 60_000;

test("writes, searches, patches and deletes a document", async () => {
  const [workspaceId, documentId] = [randomUUID(), "notes/50% café+tea?.md"];
  const put = await client.putDocument(workspaceId, documentId, {
    text: "Espresso machine manual 😀",
    attributes: { floor: 2 },
  });
  const request = { query: "espresso", filter: { floor: { gte: 2 } }, timeout_ms: TIMEOUT_MS };
  const { hits } = await client.searchWorkspace(workspaceId, { ...request, min_version: put.version });
  assert.deepEqual(
    hits.map((hit) => [hit.document_id, hit.text]),
    [[documentId, "Espresso machine manual 😀"]],
  );

  const patch = await client.patchDocument(workspaceId, documentId, { title: "Coffee", if_version: put.version });
  assert.equal((await client.getDocument(workspaceId, documentId))?.title, "Coffee");
  const byTitle = await client.searchWorkspace(workspaceId, {
    ...request,
    query: "coffee",
    mode: "keyword",
    phrases: ["Coffee"],
    max_hits_per_document: 1,
    min_version: patch.version,
  });
  assert.equal(byTitle.hits[0]?.document_id, documentId);
  await assert.rejects(
    client.deleteDocument(workspaceId, documentId, { if_version: put.version }),
    /412 version_mismatch/,
  );
  await client.deleteDocument(workspaceId, documentId, { source_version: 1 });
  assert.equal(await client.getDocument(workspaceId, documentId), undefined);
  assert.deepEqual((await client.searchWorkspace(workspaceId, request)).hits, []);
});

test("writes several batches, lists and verifies them, and reopens the deleted workspace", async () => {
  const workspaceId = randomUUID();
  const operations = Array.from(
    { length: 2100 },
    (_, index): WriteOperation => ({
      op: "put",
      workspace_id: workspaceId,
      document_id: `d${index}`,
      text: `page ${index}`,
    }),
  );
  const results = await client.writeBatch(operations);
  const versions = new Map<string, number>();
  for await (const entry of client.listDocuments(workspaceId)) versions.set(entry.document_id, entry.version);
  assert.deepEqual(
    results.map((result) => ("version" in result ? result.version : result)),
    operations.map((operation) => versions.get(operation.document_id)),
  );

  const { state, result } = await client.admin.waitForOperation(
    await client.admin.startVerification(workspaceId),
    TIMEOUT_MS,
  );
  assert.deepEqual(
    [state, result?.missing_count, result?.orphaned_count, result?.mismatched_count],
    ["succeeded", 0, 0, 0],
  );

  const reembedding = await client.admin.waitForOperation(
    await client.admin.startReembedding("default", 100),
    TIMEOUT_MS,
  );
  assert.match(reembedding.detail, /^every partition has embedder default/);
  await assert.rejects(client.admin.cancelReembedding(), /no reembedding is running/);
  await assert.rejects(
    client.searchWorkspace(workspaceId, { query: "text", embedder: "other" }),
    /uses embedder default/,
  );
  await client.createWorkspace(workspaceId, (await client.deleteWorkspace(workspaceId)).version);
  assert.equal((await client.getWorkspace(workspaceId))?.document_count, 0);
});

test("orders a patch, copies the records of a workspace and lists the copy", async () => {
  const [workspaceId, copyId] = [randomUUID(), randomUUID()];
  await client.putDocument(workspaceId, "a", { text: "one", source_version: 1 });
  await client.patchDocument(workspaceId, "a", { readers: ["hr"], source_version: 3 });
  await client.deleteDocument(workspaceId, "b", { source_version: 2 });
  for await (const record of client.listRecords(workspaceId, 1)) {
    await client.writeBatch([{ op: "restore", workspace_id: copyId, ...record }]);
  }

  await client.putDocument(copyId, "a", { text: "two", readers: ["*"], source_version: 2 });
  const document = await client.getDocument(copyId, "a");
  assert.deepEqual([document?.text, document?.readers], ["two", ["hr"]]);
  await assert.rejects(client.putDocument(copyId, "b", { text: "", source_version: 1 }), /409 stale_source_version/);
  const entries = [];
  for await (const entry of client.listWorkspaces(1)) if (entry.workspace_id === copyId) entries.push(entry);
  assert.deepEqual(entries, [{ workspace_id: copyId, state: "live", document_count: 1, chunk_count: 1 }]);
});

test("filters, lists, explains and times", async () => {
  const [workspaceId, text] = [randomUUID(), `${"alpha ".repeat(130)}\n\n${"omega ".repeat(129)}omega`];
  const filter = { $or: [{ path: { prefix: "/eng/" } }, { $not: { path: { exists: true } } }] };
  await client.putDocument(workspaceId, "a", { text, attributes: { path: "/eng/a" } });
  await client.putDocument(workspaceId, "b", { text, attributes: { path: "/hr/b" } });
  const { version } = await client.putDocument(workspaceId, "c", { text });
  const listedIds = [];
  for await (const entry of client.listMatchingDocuments(workspaceId, filter, 1)) listedIds.push(entry.document_id);
  assert.deepEqual(listedIds.sort(), ["a", "c"]);

  const request = {
    query: "omega",
    top_k: 1,
    filter,
    document_ids: ["a", "b"],
    explain_document_id: "b",
    min_version: version,
    timeout_ms: TIMEOUT_MS,
  };
  const response = await client.searchWorkspace(workspaceId, { ...request, context_chunks: 1 }, { requestId: "r-1" });
  assert.deepEqual(
    response.hits.map((hit) => [hit.document_id, hit.context?.text]),
    [["a", text]],
  );
  assert.deepEqual([response.explanation?.reason, response.request_id], ["filter", "r-1"]);
  assert.deepEqual(Object.keys(response.server_timing ?? {}), ["queue", "embed", "scan", "check", "join"]);
  await assert.rejects(client.searchWorkspace(workspaceId, { ...request, context_chunks: 6 }, { requestId: "r-2" }), {
    requestId: "r-2",
  });
  await assert.rejects(client.searchWorkspace(workspaceId, request, { requestId: "two\nlines" }), RangeError);
});

test("creates, lists and revokes a key", async () => {
  const { key_id: keyId } = await client.admin.createKey({ name: "test", scopes: ["read"] });
  await client.admin.revokeKey(keyId);
  assert.equal((await client.admin.listKeys()).find((key) => key.key_id === keyId)?.revoked, true);
});

test("limits a workspace, and lists its refusals", async () => {
  const workspaceId = randomUUID();
  await client.admin.putLimits(workspaceId, { max_chunks: 0 });
  assert.equal((await client.admin.getLimits(workspaceId)).max_chunks, 0);
  await assert.rejects(client.putDocument(workspaceId, "page", { text: "text" }), /quota_exceeded/);
  const { workspaces } = await client.admin.listTopWorkspaces("refusals", 1000);
  assert.ok(workspaces.some((entry) => entry.workspace_id === workspaceId));
});

test("the example cites only pages that the user may read", async () => {
  const workspaceId = randomUUID();
  await client.putDocument(workspaceId, "board", {
    text: "Directors have 40 vacation days.",
    readers: ["group:board"],
  });
  const { version } = await client.putDocument(workspaceId, "handbook", {
    title: "Handbook",
    text: "Welcome. Everyone has 28 vacation days.",
  });
  await client.searchWorkspace(workspaceId, { query: "vacation", min_version: version, timeout_ms: TIMEOUT_MS });
  const example = fileURLToPath(new URL("../examples/answer-question.js", import.meta.url));
  const output = execFileSync(process.execPath, [example, workspaceId, "How many vacation days?", "user:ann"], {
    encoding: "utf8",
  });
  assert.equal(output, `Everyone has 28 vacation days. [1]\n[1] Handbook (handbook, version ${version}, byte 0)\n`);
});
