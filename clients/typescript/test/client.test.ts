// The retry rules, against a scripted gateway.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer as createTcpServer } from "node:net";
import { type TestContext, test } from "node:test";
import { timers } from "../src/gateways.js";
import { type NumberLiteral, WorthwiseClient, type WriteOperation } from "../src/index.js";
import { type Reply, startGateway } from "./scripted-gateway.js";

const ACK: Reply = { status: 200, body: { version: 7 } };

function createProblem(status: number) {
  return { status, code: `code_${status}`, detail: "scripted", retryable: status === 429 };
}

function createPut(documentId: string): WriteOperation {
  return { op: "put", workspace_id: "w", document_id: documentId, text: "" };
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

test("names a path that a proxy could resolve", async (context) => {
  const { client, requests } = await startGateway(context, [ACK]);
  await client.deleteDocument("w", "x/../keep", { source_version: 1 });
  assert.equal(requests[0]?.sentPath, "/v1/workspaces/w/documents/x%2F..%2Fkeep");
});

test("refuses a number that is not finite", async (context) => {
  const { client, requests } = await startGateway(context, []);
  await assert.rejects(client.putDocument("w", "d", { text: "", attributes: { size: NaN } }), /"size" is not finite/);
  await assert.rejects(client.searchWorkspace("w", { query: "q", filter: { size: { lt: Infinity } } }), RangeError);
  const results = await client.writeBatch([{ ...createPut("d"), attributes: { size: -Infinity } } as WriteOperation]);
  assert.deepEqual([results[0]?.status, requests.length], [400, 0]);
});

test("leaves an invalid timeout_ms to the gateway", async (context) => {
  const refusal = { status: 400, body: createProblem(400) };
  const { client } = await startGateway(context, [refusal, refusal, refusal]);
  for (const timeout_ms of [0.5, -60_000, 2 ** 40]) {
    await assert.rejects(client.searchWorkspace("w", { query: "q", timeout_ms }), /code_400/);
  }
});

test("does not resend a setting that a late attempt could undo", async (context) => {
  const { client } = await startGateway(context, [{ status: 502, body: {} }, { status: 502, body: {} }, ACK]);
  await assert.rejects(client.admin.putLimits("w", { max_chunks: 1 }), /outcome_unknown/);
  await assert.rejects(client.admin.startReembedding("next"), /outcome_unknown/);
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

const DELETE: WriteOperation = { op: "delete", workspace_id: "w", document_id: "d" };

function createBatchAck(resultCount: number): Reply {
  return { status: 200, body: { results: Array(resultCount).fill({ status: 200, version: 1 }) } };
}

async function writeAndListStatuses(context: TestContext, replies: Reply[], operations: WriteOperation[]) {
  const { client } = await startGateway(context, replies);
  return (await client.writeBatch(operations)).map((result) => result.status);
}

test("an operation without a JSON form fails alone", async (context) => {
  const invalid = { ...createPut("d"), attributes: { id: 7n } } as unknown as WriteOperation;
  assert.deepEqual(
    await writeAndListStatuses(context, [createBatchAck(2)], [DELETE, invalid, DELETE]),
    [200, 400, 200],
  );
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
