import { subscribe } from "node:diagnostics_channel";
import { BatchSizeLimit } from "./batch-size-limit.js";
import { DeletedVersions } from "./deleted-versions.js";
import { decodeJson } from "./json.js";
import type { Problem } from "./types.js";

export interface ClientOptions {
  /** Base URLs, such as `https://search-1.example.com:7400`. */
  gateways: string[];
  apiKey: string;
  /** Timeout of one attempt. Default: 30,000. */
  requestTimeoutMs?: number;
  /** Time after which no retry begins. Default: 30,000; 0 disables retries. */
  retryTimeoutMs?: number;
}

/** A request that failed after all permitted retries. Network failures have status 503 or 504, like the API's own. */
export class WorthwiseError extends Error {
  override readonly name = "WorthwiseError";

  /** `requestId` is the `X-Request-Id` of the last attempt, if that got a response. */
  constructor(
    readonly problem: Problem,
    readonly requestId?: string,
  ) {
    super(`${problem.detail} (${problem.status} ${problem.code})`);
  }
}

/**
 * Determines what may be resent after an unknown outcome. The resend of a conditional write is safe, but is refused if an
 * earlier attempt has applied, which leaves the outcome unknown.
 */
export type Effect = "read" | "idempotent_write" | "conditional_write" | "write";

export interface ApiRequest {
  method: string;
  path: string;
  effect: Effect;
  body?: string;
  ifVersion?: number;
  headers?: Record<string, string>;
  keepsNumberNotation?: boolean;
  /** How long the server may hold the request, which is added to the request timeout. */
  serverWaitMs?: number;
}

export type Attempt<T> =
  | { value: T; retryAfterMs: number; headers: Headers }
  | { problem: Problem; retryAfterMs?: number; permanent?: boolean; timedOut?: boolean; headers?: Headers };

const AVOIDANCE_PERIOD_MS = 5000;
const SLOW_FAILURE_MS = 1000;
const MAX_DELAY_MS = 2000;
const MIN_SHARE_MS = 1000;
const UNAVAILABLE_CODES = new Set(["unavailable", "version_not_searchable"]);
const CONNECT_ERROR_CODE = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$/;
const CERTIFICATE_ERROR_CODE = /CERT|UNABLE_TO_VERIFY_LEAF_SIGNATURE/;

/** Percent-encodes an ID. `fetch` resolves dot segments, so a document ".." would address its workspace. */
export function encodeId(id: string): string {
  if (id === "" || id === "." || id === "..") {
    throw new RangeError(`invalid ID ${JSON.stringify(id)}: an ID is not empty, "." or ".."`);
  }
  return encodeURIComponent(id);
}

export function isOutcomeUnknown(problem: Problem): boolean {
  return problem.status >= 500 && problem.status !== 503 && problem.code !== "document_damaged";
}

export function isRetrySafe(problem: Problem, effect: Effect): boolean {
  return isOutcomeUnknown(problem) ? effect !== "write" : problem.status === 429 || problem.status === 503;
}

/** A resend's error says nothing about the earlier attempt, so the outcome remains unknown. */
export function describeFailedResend(problem: Problem): Problem {
  const detail = `an earlier attempt may have taken effect; its resend got ${problem.status} ${problem.code}: ${problem.detail}`;
  return isOutcomeUnknown(problem)
    ? problem
    : { status: 504, code: "outcome_unknown", detail, retryable: problem.retryable };
}

function describeLostResponse(effect: Effect, detail: string): Problem {
  return effect === "read"
    ? { status: 503, code: "unavailable", detail, retryable: true }
    : { status: 504, code: "outcome_unknown", detail, retryable: effect !== "write" };
}

/** Returns undefined unless `body` has a gateway's fields. The media type is a standard, which proxies use too. */
function parseGatewayProblem(status: number, body: string): Problem | undefined {
  let problem: (Problem & { unknown_endpoint?: boolean }) | null;
  try {
    problem = JSON.parse(body);
  } catch {
    return undefined;
  }
  if (problem?.status !== status || typeof problem.code !== "string" || typeof problem.detail !== "string") {
    return undefined;
  }
  if (problem.unknown_endpoint === true) return { ...problem, code: "unknown_endpoint" };
  // These two statuses say that nothing was written, and that a document is absent.
  if (status === 503) return problem.retryable === true && UNAVAILABLE_CODES.has(problem.code) ? problem : undefined;
  return status !== 404 || typeof problem.retryable === "boolean" ? problem : undefined;
}

interface NetworkError {
  code?: string;
  syscall?: string;
  /** One for each address of the host. */
  errors?: NetworkError[];
}

/** Only this channel of `fetch` distinguishes a reset during the TLS handshake from one after the request. */
const connectErrors = new WeakSet<NetworkError>();
subscribe("undici:client:connectError", (message) => {
  const { error } = message as { error: unknown };
  if (typeof error === "object" && error !== null) connectErrors.add(error);
});

/** A code such as EHOSTUNREACH can also end an established connection, so the system call decides. */
function isConnectFailure({ code = "", syscall, errors }: NetworkError): boolean {
  return errors?.length ? errors.every(isConnectFailure) : syscall === "connect" || CONNECT_ERROR_CODE.test(code);
}

/** An object, so that tests can replace its method. */
export const timers = {
  sleepFor: (delayMs: number) => new Promise<void>((resolve) => setTimeout(resolve, delayMs)),
};

/** The delays between the attempts of one request: exponential with jitter, within a total timeout. */
export class Backoff {
  readonly #failureCountsByUrl = new Map<string, number>();
  readonly #retryTimeoutMs: number;
  readonly #deadlineMs: number;
  #timeoutCount = 0;
  #delayMs = 50;

  constructor(retryTimeoutMs: number) {
    this.#retryTimeoutMs = retryTimeoutMs;
    this.#deadlineMs = performance.now() + retryTimeoutMs;
  }

  /**
   * Returns the timeout of the next attempt. A silent gateway must not use up the total timeout, so a request that can be
   * resent gets half of it, then a quarter and so on, until all gateways but one have timed out. A single
   * URL may be a load balancer's, and counts as two. A conditional write is abandoned only just before the total timeout, and
   * not at all if `requestTimeoutMs` is longer than that.
   */
  computeAttemptTimeoutMs(request: ApiRequest, requestTimeoutMs: number, gatewayCount: number): number {
    const { effect, serverWaitMs = 0 } = request;
    const conditional = effect === "conditional_write";
    if (conditional && requestTimeoutMs > this.#retryTimeoutMs) return requestTimeoutMs;
    const shareMs = conditional
      ? Math.floor(this.#retryTimeoutMs - MIN_SHARE_MS)
      : Math.floor((this.#retryTimeoutMs - serverWaitMs) / 2 ** (this.#timeoutCount + 1));
    const shortened =
      effect !== "write" &&
      this.#timeoutCount < Math.max(1, gatewayCount - 1) &&
      shareMs >= MIN_SHARE_MS &&
      performance.now() + serverWaitMs + shareMs + this.#delayMs < this.#deadlineMs;
    return serverWaitMs + (shortened ? Math.min(shareMs, requestTimeoutMs) : requestTimeoutMs);
  }

  /** Records a lost response or a 5xx. */
  recordFailure(url: string, timedOut: boolean): void {
    this.#failureCountsByUrl.set(url, this.getFailureCount(url) + 1);
    if (timedOut) this.#timeoutCount++;
  }

  getFailureCount(url: string): number {
    return this.#failureCountsByUrl.get(url) ?? 0;
  }

  /** Returns false, without sleeping, if the next attempt would begin after the timeout. */
  async sleepBeforeRetry(retryAfterMs = 0): Promise<boolean> {
    const delayMs = retryAfterMs + (this.#delayMs * (1 + Math.random())) / 2;
    this.#delayMs = Math.min(2 * this.#delayMs, MAX_DELAY_MS);
    if (performance.now() + delayMs > this.#deadlineMs) return false;
    await timers.sleepFor(delayMs);
    return true;
  }
}

/** Sends requests to the gateways in turn, avoids those that failed recently, and applies the retry rules. */
export class GatewayPool {
  readonly deletedVersions = new DeletedVersions();
  readonly batchSizeLimit: BatchSizeLimit;
  readonly #requestTimeoutMs: number;
  readonly #options: ClientOptions;
  readonly #urls: string[];
  readonly #avoidedUntilMs = new Map<string, number>();
  #nextIndex = 0;

  constructor(options: ClientOptions) {
    if (options.gateways.length === 0 || !options.gateways.every((url) => /^https?:\/\/[^/\s]/.test(url))) {
      throw new RangeError(
        `invalid gateways ${JSON.stringify(options.gateways)}: expected at least one http or https URL`,
      );
    }
    this.#options = { ...options, apiKey: options.apiKey.trim() };
    if (!/^[!-~]+$/.test(this.#options.apiKey)) {
      throw new RangeError("an API key of printable ASCII characters is required");
    }
    this.#requestTimeoutMs = options.requestTimeoutMs ?? 30_000;
    this.batchSizeLimit = new BatchSizeLimit(this.#requestTimeoutMs);
    this.#urls = options.gateways.map((url) => url.replace(/\/+$/, ""));
  }

  createBackoff(): Backoff {
    return new Backoff(this.#options.retryTimeoutMs ?? 30_000);
  }

  /** Sends `request` until it succeeds or no retry is permitted. */
  async sendRequest<T>(request: ApiRequest): Promise<T> {
    return (await this.sendUntilSuccess<T>(request)).value;
  }

  /** The same, but the result has the headers of the response too. */
  async sendUntilSuccess<T>(request: ApiRequest): Promise<{ value: T; headers: Headers }> {
    const backoff = this.createBackoff();
    for (let mayHaveApplied = false; ;) {
      const attempt = await this.sendOnce<T>(request, backoff);
      if ("value" in attempt) return attempt;
      const retry = !attempt.permanent && isRetrySafe(attempt.problem, request.effect);
      if (!retry || !(await backoff.sleepBeforeRetry(attempt.retryAfterMs))) {
        throw new WorthwiseError(
          mayHaveApplied ? describeFailedResend(attempt.problem) : attempt.problem,
          attempt.headers?.get("X-Request-Id") ?? undefined,
        );
      }
      mayHaveApplied ||= request.effect !== "read" && isOutcomeUnknown(attempt.problem);
    }
  }

  /** Delivers `request` at most once. Gateways that accept no connection are skipped. */
  async sendOnce<T>(request: ApiRequest, backoff: Backoff): Promise<Attempt<T>> {
    let code = "";
    for (const url of this.#orderGateways(backoff)) {
      const timeoutMs = backoff.computeAttemptTimeoutMs(request, this.#requestTimeoutMs, this.#urls.length);
      const startMs = performance.now();
      try {
        const attempt = await this.#sendTo<T>(url, request, timeoutMs);
        if ("problem" in attempt && attempt.problem.status >= 500) {
          const elapsedMs = performance.now() - startMs;
          backoff.recordFailure(url, false);
          // A gateway that is cut off fails slowly.
          if (elapsedMs >= SLOW_FAILURE_MS) this.#avoidGateway(url);
        }
        return attempt;
      } catch (error) {
        this.#avoidGateway(url);
        const { name, cause = {} } = error as { name?: string; cause?: NetworkError };
        code = cause.code ?? "";
        if (!connectErrors.has(cause) && !isConnectFailure(cause) && !CERTIFICATE_ERROR_CODE.test(code)) {
          const timedOut = name === "TimeoutError";
          backoff.recordFailure(url, timedOut);
          return {
            problem: describeLostResponse(request.effect, `no valid response from ${url}: ${code || error}`),
            timedOut,
          };
        }
      }
    }
    const detail = `cannot connect to ${this.#urls.join(", ")}: ${code}`;
    return {
      problem: { status: 503, code: "unavailable", detail, retryable: true },
      permanent: CERTIFICATE_ERROR_CODE.test(code),
    };
  }

  #orderGateways(backoff: Backoff): string[] {
    const start = this.#nextIndex++ % this.#urls.length;
    const nowMs = performance.now();
    const rankGateway = (url: string) =>
      2 * backoff.getFailureCount(url) + Number((this.#avoidedUntilMs.get(url) ?? 0) > nowMs);
    return [...this.#urls.slice(start), ...this.#urls.slice(0, start)].sort((a, b) => rankGateway(a) - rankGateway(b));
  }

  #avoidGateway(url: string): void {
    this.#avoidedUntilMs.set(url, performance.now() + AVOIDANCE_PERIOD_MS);
  }

  async #sendTo<T>(url: string, request: ApiRequest, timeoutMs: number): Promise<Attempt<T>> {
    const headers: Record<string, string> = { ...request.headers, Authorization: `Bearer ${this.#options.apiKey}` };
    if (request.body !== undefined) headers["Content-Type"] = "application/json";
    if (request.ifVersion !== undefined) headers["If-Match"] = `"${request.ifVersion}"`;
    // With this header, a gateway refuses a path in which a proxy has resolved an ID such as "x/../keep".
    const path = request.path.replace(/\?.*/, "");
    if (path.includes("%2F")) headers["Worthwise-Path"] = path;
    const response = await fetch(url + request.path, {
      method: request.method,
      headers,
      body: request.body,
      redirect: "manual",
      // It throws for a fraction, and expires at once above 32 bits.
      signal: AbortSignal.timeout(Math.min(Math.ceil(timeoutMs), 2 ** 31 - 1)),
    });
    // A gateway that is stopping closes its connections.
    if (response.headers.get("Connection") === "close") this.#avoidGateway(url);
    const text = await response.text();
    const retryAfterMs = 1000 * (Number(response.headers.get("Retry-After")) || 0);
    if (response.ok)
      return {
        value: response.status === 204 ? (undefined as T) : decodeJson<T>(text, request.keepsNumberNotation),
        retryAfterMs,
        headers: response.headers,
      };
    if (response.headers.get("Content-Type")?.startsWith("application/problem+json")) {
      const problem = parseGatewayProblem(response.status, text);
      if (problem) return { problem, retryAfterMs, headers: response.headers };
    }
    // A proxy can answer 503 after it forwarded the request, so only a gateway's own 503 is a refusal.
    const { status } = response;
    const detail = `${url} answered ${status} without a problem document of a gateway`;
    const problem =
      status >= 500
        ? describeLostResponse(request.effect, detail)
        : { status, code: "unexpected_response", detail, retryable: status === 429 };
    return { problem, retryAfterMs, headers: response.headers };
  }
}
