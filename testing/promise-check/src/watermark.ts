/** The highest version that any client had seen, as a function of time. */
export class Watermark {
  private readonly points: { timeMs: number; version: number }[] = [];
  private isSorted = true;

  addVersion(version: number, timeMs: number): void {
    this.points.push({ timeMs, version });
    this.isSorted = false;
  }

  /** Returns the highest version seen strictly before `timeMs`, or 0. */
  getVersionBefore(timeMs: number): number {
    if (!this.isSorted) {
      this.points.sort((left, right) => left.timeMs - right.timeMs);
      let highest = 0;
      for (const point of this.points) {
        highest = Math.max(highest, point.version);
        point.version = highest;
      }
      this.isSorted = true;
    }
    return this.points[findLastSortedIndex(this.points, (point) => point.timeMs < timeMs)]?.version ?? 0;
  }
}

/** Binary search for the last index at which `predicate` holds, or -1. It must hold for a prefix of `items`. */
export function findLastSortedIndex<T>(items: T[], predicate: (item: T) => boolean): number {
  let low = 0;
  let high = items.length;
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (predicate(items[middle] as T)) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}
