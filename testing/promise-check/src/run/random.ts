import { createHash } from "node:crypto";

/** A deterministic random stream: SHA-256 of a seed and a counter. */
export class Random {
  private counter = 0;

  constructor(private readonly seed: string) {}

  /** Returns an integer from 0 to `bound` - 1. */
  nextInteger(bound: number): number {
    return (
      createHash("sha256")
        .update(`${this.seed}:${this.counter++}`)
        .digest()
        .readUInt32BE() % bound
    );
  }

  nextChance(percent: number): boolean {
    return this.nextInteger(100) < percent;
  }

  pickElement<T>(elements: readonly T[]): T {
    return elements[this.nextInteger(elements.length)] as T;
  }

  shuffleElements<T>(elements: readonly T[]): T[] {
    const remaining = [...elements];
    return elements.flatMap(() => remaining.splice(this.nextInteger(remaining.length), 1));
  }
}
