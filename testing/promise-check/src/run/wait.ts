import { setTimeout as sleep } from "node:timers/promises";

/** Bounds every wait for the cluster. It detects a hang and is not a speed requirement. */
export const HANG_TIMEOUT_MS = 180_000;

/** Calls `poll` until it returns a truthy value, and returns that value. */
export async function waitUntil<T>(description: string, poll: () => Promise<T | undefined | false>): Promise<T> {
  const deadlineMs = performance.now() + HANG_TIMEOUT_MS;
  while (performance.now() < deadlineMs) {
    const value = await poll();
    if (value) return value;
    await sleep(100);
  }
  throw new Error(`timeout after ${HANG_TIMEOUT_MS} ms while waiting until ${description}`);
}

export async function forEachConcurrently<T>(items: T[], visitItem: (item: T) => Promise<unknown>): Promise<void> {
  const iterator = items.values();
  const runWorker = async () => {
    for (const item of iterator) await visitItem(item);
  };
  await Promise.all(Array.from({ length: 16 }, runWorker));
}

export function splitIntoGroups<T>(items: T[], groupSize: number): T[][] {
  const length = Math.ceil(items.length / groupSize);
  return Array.from({ length }, (_, index) => items.slice(index * groupSize, (index + 1) * groupSize));
}
