// The cases that all clients share. The file describes its format.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { BatchResult, WorthwiseClient, WorthwiseError } from "../src/index.js";
import { type Reply, startGateway } from "./scripted-gateway.js";

const SUITE = JSON.parse(readFileSync(new URL("../../../retry-cases.json", import.meta.url), "utf8"));

function expandReply(reply: string | string[]): Reply {
  if (Array.isArray(reply)) return { status: 200, body: { results: reply.map((name) => SUITE.replies[name].body) } };
  return reply === "disconnect" ? reply : SUITE.replies[reply];
}

function createOperation(name: string) {
  const { text_length, ...operation } = SUITE.operations[name];
  return text_length === undefined ? operation : { ...operation, text: "x".repeat(text_length) };
}

function formatResult(result: BatchResult | { version: number } | undefined): string {
  if (result === undefined) return "absent";
  return "version" in result ? "200" : `${result.status} ${result.code}`;
}

async function runCall(client: WorthwiseClient, call: { batch?: string[]; write?: string; get?: string }) {
  if (call.batch) return (await client.writeBatch(call.batch.map(createOperation))).map(formatResult);
  const { op, workspace_id, document_id, ...fields } = createOperation(call.write ?? call.get ?? "");
  const result = call.get
    ? client.getDocument(workspace_id, document_id)
    : client[`${op as "put" | "patch" | "delete"}Document`](workspace_id, document_id, fields);
  return [formatResult(await result.catch((error: WorthwiseError) => error.problem))];
}

function formatBound(bound: unknown) {
  return bound === undefined || bound === "0" ? "" : `<=${bound}`;
}

function formatOperation({ document_id, if_deleted_version, max_overwritten_version }: Record<string, unknown>) {
  if (if_deleted_version === undefined) return document_id;
  return `${document_id}@${if_deleted_version}${formatBound(max_overwritten_version)}`;
}

for (const retryCase of SUITE.cases) {
  test(retryCase.name, async (context) => {
    const { client, requests } = await startGateway(context, retryCase.replies.map(expandReply));
    const results: string[] = [];
    for (const call of retryCase.calls) results.push(...(await runCall(client, call)));

    for (const { path, bound, body } of requests) {
      assert.equal(bound !== undefined, `${path}${body}`.includes("if_deleted_version"));
    }
    assert.deepEqual(results, retryCase.expected_results);
    assert.deepEqual(
      requests.map(({ method, path, ifMatch, bound, body }) =>
        path === "/v1/batch"
          ? JSON.parse(body).operations.map(formatOperation).join(" ")
          : [method, path, ifMatch].join(" ").trim() + formatBound(bound),
      ),
      retryCase.expected_requests,
    );
  });
}
