/** Requests of the probes. Each probe is the only writer of its workspaces, so it knows the result to expect. */
import type { Endpoints, Operation, ProbeName, Problem, Recorder } from "../record.js";
import { type ClusterApi, TRANSIENT_STATUSES } from "../run/cluster-api.js";
import { waitUntil } from "../run/wait.js";

export interface FinalResponse<T> {
  status: number;
  body: T & Partial<Problem>;
  /** Above 1, an earlier attempt can still take effect. */
  attemptCount: number;
}

export class ProbeClient {
  constructor(
    readonly cluster: ClusterApi,
    readonly recorder: Recorder,
  ) {}

  /** Sends a request for `/v1/{path}` to each gateway in turn, until it gets neither a timeout nor a transient error. */
  sendUntilDecided<T>(method: string, path: string, body?: object, ifMatch?: number): Promise<FinalResponse<T>> {
    let attemptCount = 0;
    return waitUntil(`${method} ${path} gets a final status`, async () => {
      attemptCount++;
      const response = await this.cluster.callGateway(method, path, body, { ifMatch, timeoutMs: 5000 });
      this.recorder.appendNote("probeRequest", { method, path, body, response, endMs: performance.now() });
      return response && { status: response.status, body: JSON.parse(response.text), attemptCount };
    });
  }

  async sendUntilAnswered<T>(method: string, path: string, body?: object): Promise<T> {
    const response = await this.sendUntilDecided<T>(method, path, body);
    if (response.status !== 200) throw new Error(`${method} ${path} returned ${JSON.stringify(response.body)}`);
    return response.body;
  }

  /** Resends each operation, which must have a source version, until it is acknowledged. Returns their versions. */
  async sendBatchUntilAcknowledged(batch: Operation[]): Promise<Map<Operation, number>> {
    const versions = new Map<Operation, number>();
    await waitUntil("a batch is acknowledged", async () => {
      const operations = batch.filter((operation) => !versions.has(operation));
      if (operations.length === 0) return true;
      const { results } = await this.sendUntilAnswered<Endpoints["batch"]["body"]>("POST", "batch", { operations });
      for (const [index, operation] of operations.entries()) {
        const result = results[index];
        if (result?.version !== undefined) versions.set(operation, result.version);
        else if (!TRANSIENT_STATUSES.includes(result?.status ?? 0))
          throw new Error(`${JSON.stringify(operation)} returned ${JSON.stringify(result)}`);
      }
      return versions.size === batch.length;
    });
    return versions;
  }

  /** Returns the `field` of every page of the listing at `path`. */
  async readPages<T>(path: string, field: string, limit: number): Promise<T[]> {
    const entries: T[] = [];
    let query = "";
    do {
      const page = await this.sendUntilAnswered<Record<string, unknown>>("GET", `${path}?limit=${limit}${query}`);
      entries.push(...(page[field] as T[]));
      query = page.next_cursor === null ? "" : `&cursor=${encodeURIComponent(page.next_cursor as string)}`;
    } while (query !== "");
    return entries;
  }

  recordComparison(probe: ProbeName, subject: string, expected: unknown, actual: unknown): void {
    this.recorder.appendNote("comparison", { probe, subject, expected, actual });
  }
}
