/** A write that a rate limit or the flood control refuses has no effect, and no rate limit refuses a delete or new readers. */
import { setTimeout as sleep } from "node:timers/promises";
import { isIndeterminate, NO_RESPONSE } from "../record.js";
import { forEachConcurrently } from "../run/wait.js";
import type { ProbeClient } from "./probe-client.js";

interface ThrottlingProfile {
  workspaceId: string;
  /** Each client writes its own document. */
  clientCount: number;
  wordCount: number;
  burstMs: number;
  intervalMs: number;
  limits?: object;
}

export const RATE_LIMIT_PROFILE: ThrottlingProfile = {
  workspaceId: "limited",
  clientCount: 12,
  wordCount: 10,
  burstMs: 0,
  intervalMs: 1000,
  limits: { writes_per_second: 3, searches_per_second: 3 },
};
export const FLOOD_PROFILE: ThrottlingProfile = {
  workspaceId: "flood",
  clientCount: 256,
  wordCount: 4000,
  burstMs: 5000,
  intervalMs: 15_000,
};

export class ThrottlingProbe {
  /** For each client: the title of its last acknowledged put, if any, and those of its later puts with an unknown outcome. */
  private readonly titleLists: (string | undefined)[][];
  private readonly refusalCountsByCode: Record<string, number> = {};
  private readonly path: string;
  private readonly text: string;
  private sourceVersion = 0;

  constructor(
    private readonly client: ProbeClient,
    private readonly profile: ThrottlingProfile,
  ) {
    this.titleLists = Array.from({ length: profile.clientCount }, () => [undefined]);
    this.path = `workspaces/${profile.workspaceId}`;
    this.text = Array.from({ length: profile.wordCount }, (_, index) => `word${index}`).join(" ");
  }

  async sendBurst(): Promise<void> {
    const { workspaceId, limits, burstMs, intervalMs } = this.profile;
    if (this.sourceVersion === 0) {
      await this.client.sendUntilAnswered("PUT", this.path);
      if (limits) await this.client.sendUntilAnswered("PUT", `admin/${this.path}/limits`, limits);
    }
    const indexes = [...this.titleLists.keys()];
    const endMs = performance.now() + burstMs;
    await Promise.all(
      indexes.map(async (index) => {
        do await this.sendPutAndSearch(index);
        while (performance.now() < endMs);
      }),
    );
    for (const [method, body] of [
      ["PATCH", { readers: ["*"] }],
      ["DELETE", undefined],
    ] as const) {
      const { code } = await this.sendRequest(method, "documents/absent", body);
      this.client.recordComparison(
        "throttling",
        `rate_limited for a ${method} in ${workspaceId}`,
        false,
        code === "rate_limited",
      );
    }
    await forEachConcurrently(indexes, async (index) => {
      const { body } = await this.client.sendUntilDecided<{ title?: string; version?: number }>(
        "GET",
        `${this.path}/documents/page${index}`,
      );
      const title = body.version === undefined ? undefined : body.title;
      const titles = this.titleLists[index] ?? [];
      this.client.recordComparison(
        "throttling",
        `${workspaceId}/page${index} has "${title}", one of "${titles}"`,
        true,
        titles.includes(title),
      );
    });
    await sleep(intervalMs);
  }

  recordRefusals(): void {
    const { workspaceId, limits } = this.profile;
    this.client.recorder.logFault(`429s in ${workspaceId}: ${JSON.stringify(this.refusalCountsByCode)}`);
    this.client.recordComparison(
      "throttling",
      `rate_limited in ${workspaceId}`,
      limits !== undefined,
      "rate_limited" in this.refusalCountsByCode,
    );
  }

  /** The source version keeps a delayed put from replacing a later one. */
  private async sendPutAndSearch(index: number): Promise<void> {
    const source_version = ++this.sourceVersion;
    const title = `put ${source_version}`;
    const { status } = await this.sendRequest("PUT", `documents/page${index}`, {
      title,
      text: this.text,
      source_version,
    });
    if (status === 200) this.titleLists[index] = [title];
    else if (isIndeterminate(status)) this.titleLists[index]?.push(title);
    await this.sendRequest("POST", "search", { query: "word1 word2", mode: "hybrid", exact: true });
  }

  private async sendRequest(method: string, path: string, body?: object): Promise<{ status: number; code?: string }> {
    const response = await this.client.cluster.sendRequest(method, `${this.path}/${path}`, body, { timeoutMs: 5000 });
    if (!response) await sleep(100);
    if (response?.status === 500)
      this.client.recordComparison("throttling", `${method} ${path}`, "no 500", response.text);
    if (response?.status !== 429) return { status: response?.status ?? NO_RESPONSE };
    const { code } = JSON.parse(response.text);
    this.refusalCountsByCode[code] = (this.refusalCountsByCode[code] ?? 0) + 1;
    return { status: 429, code };
  }
}
