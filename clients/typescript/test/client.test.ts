// The retry rules, against a scripted gateway.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { type AddressInfo, createServer as createTcpServer } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { timers } from "../src/gateways.js";
import { type NumberLiteral, WorthwiseClient, type WriteOperation } from "../src/index.js";

type Reply = { status: number; body: object; retryAfter?: string } | "disconnect" | "stall";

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
    if (reply === "stall") return response.writeHead(200).write("{");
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

test("follows a reopening with every refused operation of its workspace", async (context) => {
  const reopening = { ...createProblem(412), code: "workspace_reopened", deleted_version: 4 };
  const { client, requests } = await startGateway(context, [
    { status: 200, body: { results: [createProblem(429), reopening, createProblem(504), createProblem(429)] } },
    { status: 200, body: { results: Array(4).fill({ status: 200, version: 1 }) } },
  ]);
  await client.writeBatch([
    createPut("a"),
    { op: "delete", workspace_id: "w", document_id: "a" },
    { ...createPut("b"), source_version: 1 },
    { op: "delete", workspace_id: "other", document_id: "a", source_version: 1 },
  ]);
  assert.deepEqual(requests[1]?.body.match(/(?<="if_deleted_version":)\d+/g), ["4", "4", "0", "0"]);
});

test("skips a gateway that refuses connections", async (context) => {
  const [stopped, running] = [await startGateway(context, []), await startGateway(context, [ACK])];
  await once(stopped.server.close(), "close");
  const client = new WorthwiseClient({ gateways: [stopped.url, running.url], apiKey: "key", retryTimeoutMs: 0 });
  assert.equal((await client.deleteDocument("w", "d")).version, 7);
});

for (const closeMethod of ["end", "resetAndDestroy"] as const) {
  test(`skips a gateway that calls ${closeMethod} during the TLS handshake`, async (context) => {
    const proxy = createTcpServer((socket) => socket.once("data", () => socket[closeMethod]())).listen(0, "127.0.0.1");
    await once(proxy, "listening");
    context.after(() => proxy.close());
    const { url } = await startGateway(context, [ACK]);
    const gateways = [`https://127.0.0.1:${(proxy.address() as AddressInfo).port}`, url];
    const client = new WorthwiseClient({ gateways, apiKey: "key", retryTimeoutMs: 0 });
    assert.equal((await client.deleteDocument("w", "d")).version, 7);
  });
}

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

const DELETE: WriteOperation = { op: "delete", workspace_id: "w", document_id: "d" };
/** The operation after this one starts a new request. */
const FULL_REQUEST_PUT: WriteOperation = { op: "put", workspace_id: "w", document_id: "d", text: "x".repeat(4 << 20) };

function createBatchAck(resultCount: number): Reply {
  return { status: 200, body: { results: Array(resultCount).fill({ status: 200, version: 1 }) } };
}

async function writeAndListStatuses(context: TestContext, replies: Reply[], operations: WriteOperation[]) {
  const { client } = await startGateway(context, replies);
  return (await client.writeBatch(operations)).map((result) => result.status);
}

test("refuses an operation that an abandoned request could undo", async (context) => {
  for (const later of [DELETE, { ...DELETE, source_version: 2 }]) {
    const operations: WriteOperation[] = [FULL_REQUEST_PUT, later, createPut("other")];
    assert.deepEqual(
      await writeAndListStatuses(context, ["disconnect", createBatchAck(2)], operations),
      [504, 424, 200],
    );
  }
  const replies: Reply[] = [{ status: 413, body: createProblem(413) }, "disconnect", createBatchAck(1)];
  assert.deepEqual(await writeAndListStatuses(context, replies, [createPut("d"), DELETE]), [504, 424]);
});

test("does not resend an operation that follows an unconditional one of a lost request", async (context) => {
  const operations = [createPut("d"), { ...DELETE, source_version: 2 }];
  assert.deepEqual(await writeAndListStatuses(context, ["disconnect", createBatchAck(1)], operations), [504, 504]);
});

test("sends an operation that an abandoned request cannot undo", async (context) => {
  const mismatch = { status: 200, body: { results: [{ ...createProblem(412), code: "version_mismatch" }] } };
  const conditional = [{ ...FULL_REQUEST_PUT, if_version: 1 }, DELETE];
  assert.deepEqual(
    await writeAndListStatuses(context, ["disconnect", mismatch, createBatchAck(1)], conditional),
    [504, 200],
  );
  const replies: Reply[] = ["disconnect", { status: 401, body: createProblem(401) }, createBatchAck(2)];
  const versioned = [{ ...FULL_REQUEST_PUT, source_version: 1 }, { ...DELETE, source_version: 2 }, DELETE];
  assert.deepEqual(await writeAndListStatuses(context, replies, versioned), [504, 200, 424]);
});

test("resends a refused put with the patch that missed its document", async (context) => {
  const replies = [{ status: 200, body: { results: [createProblem(429), createProblem(404)] } }, createBatchAck(2)];
  const patch: WriteOperation = { op: "patch", workspace_id: "w", document_id: "d", title: "t" };
  assert.deepEqual(await writeAndListStatuses(context, replies, [createPut("d"), patch]), [200, 200]);
});

test("an operation without a JSON form fails alone", async (context) => {
  const invalid = { ...createPut("d"), attributes: { id: 7n } } as unknown as WriteOperation;
  assert.deepEqual(
    await writeAndListStatuses(context, [createBatchAck(2)], [DELETE, invalid, DELETE]),
    [200, 400, 200],
  );
});

test("divides a request that one operation invalidates", async (context) => {
  const invalid = { status: 400, body: { ...createProblem(400), code: "invalid_request" } };
  assert.deepEqual(
    await writeAndListStatuses(context, [invalid, invalid, createBatchAck(1)], [createPut("a"), DELETE]),
    [400, 200],
  );
});

test("the problem document of a proxy is no refusal", async (context) => {
  for (const body of [{ title: "Service Unavailable", status: 503 }, createProblem(503)]) {
    const { client } = await startGateway(context, [{ status: 503, body }, ACK]);
    await assert.rejects(client.putDocument("w", "d", { text: "x" }), /504 outcome_unknown/);
  }
  const refusal = { ...createProblem(503), code: "unavailable", retryable: true };
  const { client } = await startGateway(context, [{ status: 503, body: refusal }, ACK]);
  assert.equal((await client.putDocument("w", "d", { text: "x" })).version, 7);
});

test("only the gateway's answer for a document means that it is absent", async (context) => {
  const absent = { ...createProblem(404), code: "not_found" };
  const bodies = [{ ...absent, retryable: undefined }, { ...absent, unknown_endpoint: true }, absent];
  const { client } = await startGateway(
    context,
    bodies.map((body) => ({ status: 404, body })),
  );
  await assert.rejects(client.getDocument("w", "d"), /404 unexpected_response/);
  await assert.rejects(client.getDocument("w", "d"), /404 unknown_endpoint/);
  assert.equal(await client.getDocument("w", "d"), undefined);
});

test("fails over after a timeout that is as long as the retry timeout", async (context) => {
  const gateways = [(await startGateway(context, ["stall"])).url, (await startGateway(context, [ACK])).url];
  const client = new WorthwiseClient({ gateways, apiKey: "key", requestTimeoutMs: 3000, retryTimeoutMs: 3000 });
  assert.equal((await client.deleteDocument("w", "d", { source_version: 1 })).version, 7);
});

test("an unreachable host is skipped only if no connection was made", async (context) => {
  const { url } = await startGateway(context, [ACK, ACK, ACK]);
  const client = new WorthwiseClient({ gateways: [url, url], apiKey: "key" });
  const { mock } = context.mock.method(globalThis, "fetch");
  const deleteAfterFailure = (cause: object) => {
    mock.mockImplementationOnce(() => Promise.reject(new TypeError("fetch failed", { cause })));
    return client.deleteDocument("w", "d");
  };
  const unreachable = { code: "EHOSTUNREACH", syscall: "connect" };
  assert.equal((await deleteAfterFailure(unreachable)).version, 7);
  assert.equal((await deleteAfterFailure(new AggregateError([unreachable, unreachable]))).version, 7);
  await assert.rejects(deleteAfterFailure({ ...unreachable, syscall: "read" }), /504 outcome_unknown/);
});

test("numbers of attributes survive a backup in a file, and are never rounded", async (context) => {
  const attributes = String.raw`{"number_literal":"5","id":1234567890123456789,"size":1e5,"zero":-0.0,"half":0.5,"a\"}":["1e5}"]}`;
  const record = `{"document_id":"d","text":${JSON.stringify('"attributes":{"a":1e5}')},"attributes":${attributes}}`;
  const { client, requests } = await startGateway(context, [createBatchAck(1), ACK]);
  const { mock } = context.mock.method(globalThis, "fetch");

  mock.mockImplementationOnce(async () => new Response(`{"records":[${record}],"next_cursor":null}`));
  const line = JSON.stringify((await client.listRecords("w").next()).value);
  await client.writeBatch([{ op: "restore", workspace_id: "w", ...JSON.parse(line) }]);
  assert.equal(requests[0]?.body, `{"operations":[{"op":"restore","workspace_id":"w",${record.slice(1)}]}`);

  mock.mockImplementationOnce(async () => new Response(record));
  const { id, size } = (await client.getDocument("w", "d"))?.attributes ?? {};
  assert.equal(size, 100_000);
  await client.searchWorkspace("w", { query: "q", filter: { id: { gte: id as NumberLiteral } } });
  assert.equal(requests[1]?.body, '{"query":"q","filter":{"id":{"gte":1234567890123456789}}}');
});

test("resends a refused put after a later patch if both have a source version", async (context) => {
  const replies = [
    { status: 200, body: { results: [createProblem(429), { status: 200, version: 1 }] } },
    createBatchAck(1),
  ];
  const patch: WriteOperation = { op: "patch", workspace_id: "w", document_id: "d", title: "t", source_version: 2 };
  assert.deepEqual(
    await writeAndListStatuses(context, replies, [{ ...createPut("d"), source_version: 1 }, patch]),
    [200, 200],
  );
});

test("fails over from a gateway whose 503 would take the whole retry timeout", async (context) => {
  const { url } = await startGateway(context, [ACK]);
  const client = new WorthwiseClient({ gateways: [`${url}/isolated`, url], apiKey: "key", retryTimeoutMs: 3000 });
  context.mock.method(globalThis, "fetch").mock.mockImplementationOnce(
    (_, options) =>
      new Promise((resolve, reject) => {
        setTimeout(() => resolve(new Response("", { status: 503 })), 3000);
        options?.signal?.addEventListener("abort", () => reject(options.signal?.reason));
      }),
  );
  assert.equal((await client.getDocument("w", "d"))?.version, 7);
});

test("begins no retry after the retry timeout", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { mock } = context.mock.method(globalThis, "fetch", async () => {
    nowMs += 30_001;
    return new Response("", { status: 503 });
  });
  const client = new WorthwiseClient({ gateways: ["http://a.invalid", "http://b.invalid"], apiKey: "key" });
  await assert.rejects(client.getDocument("w", "d"), /503/);
  assert.equal(mock.callCount(), 1);
});

test("a batch with source versions fails over from a silent gateway", async (context) => {
  const gateways = [
    (await startGateway(context, ["stall"])).url,
    (await startGateway(context, [createBatchAck(1)])).url,
  ];
  const client = new WorthwiseClient({ gateways, apiKey: "key", requestTimeoutMs: 4000, retryTimeoutMs: 4000 });
  assert.equal((await client.writeBatch([{ ...createPut("d"), source_version: 1 }]))[0]?.status, 200);
});

test("avoids a gateway that closes its connections", async (context) => {
  context.mock.method(performance, "now", () => 1);
  const { mock } = context.mock.method(
    globalThis,
    "fetch",
    async (url: string) => new Response("{}", { headers: url.includes("stopping") ? { Connection: "close" } : {} }),
  );
  const client = new WorthwiseClient({
    gateways: ["http://127.0.0.1/stopping", "http://127.0.0.1/running"],
    apiKey: "key",
  });
  for (let count = 0; count < 3; count++) await client.getWorkspace("w");
  assert.deepEqual(
    mock.calls.map((call) => String(call.arguments[0]).includes("stopping")),
    [true, false, false],
  );
});

test("sends smaller requests after a timeout", async (context) => {
  const { client } = await startGateway(context, [createBatchAck(1), createBatchAck(1)]);
  context.mock
    .method(globalThis, "fetch")
    .mock.mockImplementationOnce(() => Promise.reject(new DOMException("", "TimeoutError")));
  const operations = ["a", "b", "c"].map((id) => ({ ...createPut(id), text: "x".repeat(1 << 20) }));
  await client.writeBatch(operations);
  assert.deepEqual(
    (await client.writeBatch(operations.slice(1))).map((result) => result.status),
    [200, 200],
  );
});

test("requests grow again after a timeout, but not beyond the limit of a proxy", async (context) => {
  context.mock.method(performance, "now", () => 1);
  const operationCounts: number[] = [];
  const { mock } = context.mock.method(globalThis, "fetch", async (_: string, { body }: { body: string }) => {
    const { length } = JSON.parse(body).operations;
    operationCounts.push(length);
    const results = Array(length).fill({ status: 200, version: 1 });
    return new Response(JSON.stringify({ results }), { status: length > 8 ? 413 : 200 });
  });
  const client = new WorthwiseClient({ gateways: ["http://a.invalid"], apiKey: "key" });
  const writePuts = (count: number) =>
    client.writeBatch(Array(count).fill({ ...createPut("d"), text: "x".repeat(200_000) }));
  await writePuts(16);
  mock.mockImplementationOnce(() => Promise.reject(new DOMException("", "TimeoutError")));
  await writePuts(4);
  await writePuts(22);
  assert.deepEqual(operationCounts, [16, 8, 8, 2, 4, 8, 8]);
});

test("retries a refused operation after the Retry-After of its batch", async (context) => {
  const sleepFor = context.mock.method(timers, "sleepFor", async (_delayMs: number) => {});
  const replies = [{ status: 200, body: { results: [createProblem(429)] }, retryAfter: "1" }, createBatchAck(1)];
  assert.deepEqual(await writeAndListStatuses(context, replies, [DELETE]), [200]);
  assert.equal(Math.floor(Number(sleepFor.mock.calls[0]?.arguments[0]) / 1000), 1);
});

test("a write whose resend would be refused times out as late as a retry allows", async (context) => {
  context.mock.method(performance, "now", () => 1);
  const { mock } = context.mock.method(AbortSignal, "timeout");
  const { client } = await startGateway(context, [ACK, ACK, createBatchAck(1), createBatchAck(1), createBatchAck(2)]);
  await client.deleteDocument("w", "d", { source_version: 1, if_version: 1 });
  await client.deleteDocument("w", "d", { if_version: 1 });
  await client.writeBatch([{ ...DELETE, source_version: 1 }]);
  await client.writeBatch([{ ...DELETE, if_version: 1 }]);
  await client.writeBatch([1, 2].map((source_version) => ({ ...DELETE, source_version })));
  assert.deepEqual(
    mock.calls.map((call) => call.arguments[0]),
    [15_000, 29_000, 15_000, 29_000, 29_000],
  );
});

test("listRecords rejects a reopening between two responses", async (context) => {
  const { client } = await startGateway(context, [
    { status: 200, body: { records: [{ document_id: "a" }], next_cursor: "a" } },
    { status: 200, body: { records: [{ document_id: "b" }], next_cursor: null, deleted_version: 5 } },
  ]);
  const records = client.listRecords("w", 1);
  assert.equal((await records.next()).value.document_id, "a");
  await assert.rejects(records.next(), /412 workspace_reopened/);
});
