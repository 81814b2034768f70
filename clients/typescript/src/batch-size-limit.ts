const MAX_LENGTH = 4 << 20;
const MIN_REFUSED_LENGTH = 64 << 10;
const MIN_TIMED_OUT_LENGTH = 256 << 10;

/**
 * The size of batch requests, in UTF-16 code units, each of which takes at most 3 bytes. A proxy's limit is permanent, and
 * that of a slow link lasts until requests are fast again.
 */
export class BatchSizeLimit {
  maxLength = MAX_LENGTH;
  #proxyMaxLength = MAX_LENGTH;
  readonly #maxFastMs: number;

  constructor(requestTimeoutMs: number) {
    this.#maxFastMs = requestTimeoutMs / 16;
  }

  recordTooLarge(length: number): void {
    if (length <= MIN_REFUSED_LENGTH) return;
    this.#proxyMaxLength = Math.min(this.#proxyMaxLength, Math.max(MIN_REFUSED_LENGTH, length / 2));
    this.maxLength = Math.min(this.maxLength, this.#proxyMaxLength);
  }

  recordTimeout(length: number): void {
    if (length <= MIN_TIMED_OUT_LENGTH) return;
    this.maxLength = Math.min(this.maxLength, Math.max(MIN_TIMED_OUT_LENGTH, length / 2));
  }

  recordSuccess(length: number, elapsedMs: number): void {
    if (elapsedMs >= this.#maxFastMs) return;
    this.maxLength = Math.max(this.maxLength, Math.min(this.#proxyMaxLength, 2 * length));
  }
}
