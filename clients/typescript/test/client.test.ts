// The retry rules, against a scripted gateway.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { timers } from "../src/gateways.js";
import { WorthwiseClient, type WriteOperation } from "../src/index.js";

type Reply = { status: number; body: object; retryAfter?: string } | "disconnect";

const ACK: Reply = { status: 200, body: { version: 7 } };

function createProblem(status: number) {
  return { status, code: `code_${status}`, detail: "scripted", retryable: status === 429 };
}

function createPut(documentId: string): WriteOperation {
  return { op: "put", workspace_id: "w", document_id: documentId, text: "" };
}

async function startGateway(context: TestContext, replies: Reply[]) {
  const requests: { path?: string; body: string }[] = [];
  const server = createServer(async (request, response) => {
    requests.push({ path: request.url, body: await text(request) });
    const reply = replies.shift() ?? "disconnect";
    if (reply === "disconnect") return request.socket.destroy();
    const contentType = reply.status === 200 ? "application/json" : "application/problem+json";
    response.writeHead(reply.status, { "Content-Type": contentType, "Retry-After": reply.retryAfter ?? "0" });
    return response.end(JSON.stringify(reply.body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { server, url, requests, client: new WorthwiseClient({ gateways: [url], apiKey: "key" }) };
}

test("retries a refusal after Retry-After", async (context) => {
  const { client, requests } = await startGateway(context, [
    { status: 429, body: createProblem(429), retryAfter: "1" },
    ACK,
  ]);
  const sleepFor = context.mock.method(timers, "sleepFor", async (_delayMs: number) => {});
  assert.equal((await client.putDocument("w", "a/b c", { text: "x" })).version, 7);
  assert.equal(requests[0]?.path, "/v1/workspaces/w/documents/a%2Fb%20c");
  assert.deepEqual(
    sleepFor.mock.calls.map((call) => Math.floor(Number(call.arguments[0]) / 1000)),
    [1],
  );
});

test("does not resend an unconditional write after a lost response", async (context) => {
  const { client, requests } = await startGateway(context, ["disconnect", ACK]);
  await assert.rejects(client.putDocument("w", "d", { text: "x" }), /504 outcome_unknown/);
  assert.equal(requests.length, 1);
});

test("resends a write that has a source version", async (context) => {
  const { client } = await startGateway(context, ["disconnect", ACK]);
  assert.equal((await client.putDocument("w", "d", { text: "x", source_version: 0 })).version, 7);
});

test("reports an unknown outcome when the resend fails its condition", async (context) => {
  const { client } = await startGateway(context, ["disconnect", { status: 412, body: createProblem(412) }]);
  await assert.rejects(
    client.patchDocument("w", "d", { title: "x", if_version: 3 }),
    /resend got 412.*504 outcome_unknown/,
  );
});

test("follows a reopening only before an unknown outcome", async (context) => {
  const createReopening = (deleted_version: number) => ({
    ...createProblem(412),
    code: "workspace_reopened",
    deleted_version,
  });
  const { client, requests } = await startGateway(context, [
    { status: 412, body: createReopening(4) },
    "disconnect",
    { status: 412, body: createReopening(6) },
    { status: 200, body: { results: [createReopening(8)] } },
    "disconnect",
    { status: 200, body: { results: [createReopening(9)] } },
  ]);
  await assert.rejects(client.putDocument("w", "d", { text: "x", source_version: 1 }), /504 outcome_unknown/);
  assert.equal((await client.writeBatch([{ ...createPut("d"), source_version: 1 }]))[0]?.status, 504);
  const sentVersions = requests.map(({ path, body }) => /if_deleted_version\D+(\d+)/.exec(path + body)?.[1]);
  assert.deepEqual(sentVersions, ["0", "4", "4", "4", "8", "8"]);
});

test("skips a gateway that refuses connections", async (context) => {
  const [stopped, running] = [await startGateway(context, []), await startGateway(context, [ACK])];
  await once(stopped.server.close(), "close");
  const client = new WorthwiseClient({ gateways: [stopped.url, running.url], apiKey: "key", retryTimeoutMs: 0 });
  assert.equal((await client.deleteDocument("w", "d")).version, 7);
});

test("refuses an ID that fetch would resolve to the workspace", async (context) => {
  const { client, requests } = await startGateway(context, [ACK]);
  await assert.rejects(client.deleteDocument("w", ".."), RangeError);
  assert.equal(requests.length, 0);
});

test("resends a refused operation unless a later one on its document finished", async (context) => {
  const { client, requests } = await startGateway(context, [
    { status: 200, body: { results: [createProblem(429), createProblem(429), { status: 200, version: 1 }] } },
    { status: 200, body: { results: [{ status: 200, version: 2 }] } },
  ]);
  const results = await client.writeBatch([
    createPut("a"),
    createPut("b"),
    { op: "delete", workspace_id: "w", document_id: "a" },
  ]);
  assert.deepEqual(
    results.map((result) => result.status),
    [429, 200, 200],
  );
  assert.deepEqual(JSON.parse(requests[1]?.body ?? "").operations, [createPut("b")]);
});

test("divides a batch that is refused as too large", async (context) => {
  const tooLarge = { status: 413, body: createProblem(413) };
  const acknowledged = { status: 200, body: { results: [{ status: 200, version: 1 }] } };
  const { client } = await startGateway(context, [tooLarge, tooLarge, acknowledged]);
  const results = await client.writeBatch([createPut("a"), createPut("b")]);
  assert.deepEqual(
    results.map((result) => result.status),
    [413, 200],
  );
});
