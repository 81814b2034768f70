// What the clients of the cluster experience, summed over the gateways that are up.
import { findMaximum, sumField } from "./view.js";

export function sumTraffic(status, field) {
  return sumField(
    status.nodes.map((node) => node.traffic),
    field,
  );
}

/**
 * Returns the `quantile` (0 to 1) of search latency in ms, or null without searches. It is interpolated within its bucket,
 * which ends at the slowest search at the latest.
 */
export function estimateSearchLatency(status, quantile) {
  const gateways = status.nodes.map((node) => node.traffic).filter((traffic) => traffic.searches_per_second > 0);
  const targetRate = quantile * sumField(gateways, "searches_per_second");
  if (targetRate === 0) {
    return null;
  }
  const slowestMillis = findMaximum(gateways, "slowest_search_ms");
  const bounds = new Set(gateways.flatMap((traffic) => traffic.search_latency_buckets.map((bucket) => bucket.max_ms)));
  let lower = { millis: 0, rate: 0 };
  for (const bound of [...bounds].sort((left, right) => left - right)) {
    // A gateway omits a bucket that has the rate of the previous one.
    const rate = gateways.reduce(
      (sum, traffic) =>
        sum + (traffic.search_latency_buckets.findLast((bucket) => bucket.max_ms <= bound)?.searches_per_second ?? 0),
      0,
    );
    if (rate >= targetRate) {
      const upperMillis = Math.min(bound, slowestMillis);
      return lower.millis + ((upperMillis - lower.millis) * (targetRate - lower.rate)) / (rate - lower.rate);
    }
    lower = { millis: bound, rate };
  }
  return slowestMillis;
}
