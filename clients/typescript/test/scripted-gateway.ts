import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { WorthwiseClient } from "../src/index.js";

export type Reply =
  { status: number; body: object; content_type?: string; retryAfter?: string } | "disconnect" | "stall";

export async function startGateway(context: TestContext, replies: Reply[]) {
  const requests: {
    method?: string;
    path?: string;
    ifMatch?: string;
    bound?: string;
    sentPath?: string;
    body: string;
  }[] = [];
  const server = createServer(async (request, response) => {
    requests.push({
      method: request.method,
      path: request.url,
      ifMatch: request.headers["if-match"],
      bound: request.headers["worthwise-max-overwritten-version"]?.toString(),
      sentPath: request.headers["worthwise-path"]?.toString(),
      body: await text(request),
    });
    const reply = replies.shift() ?? "disconnect";
    if (reply === "disconnect") return request.socket.destroy();
    if (reply === "stall") return response.writeHead(200).write("{");
    const contentType = reply.content_type ?? (reply.status === 200 ? "application/json" : "application/problem+json");
    response.writeHead(reply.status, { "Content-Type": contentType, "Retry-After": reply.retryAfter ?? "0" });
    return response.end(JSON.stringify(reply.body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return { server, url, requests, client: new WorthwiseClient({ gateways: [url], apiKey: "key" }) };
}
