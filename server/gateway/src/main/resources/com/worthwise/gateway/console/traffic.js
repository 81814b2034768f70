// What the clients of the cluster experience, summed over the gateways that are up.
import { sumField } from "./view.js";

export function sumTraffic(status, field) {
  return sumField(
    status.nodes.map((node) => node.traffic),
    field,
  );
}

/** Returns the `quantile` (0 to 1) of search latency in ms, interpolated within its bucket, or null without searches. */
export function estimateSearchLatency(status, quantile) {
  const targetRate = quantile * sumTraffic(status, "searches_per_second");
  if (targetRate === 0) {
    return null;
  }
  const bucketsByBound = Map.groupBy(
    status.nodes.flatMap((node) => node.traffic.search_latency_buckets),
    (bucket) => bucket.max_ms,
  );
  let lower = { millis: 0, rate: 0 };
  for (const [millis, buckets] of bucketsByBound) {
    const rate = sumField(buckets, "searches_per_second");
    if (rate >= targetRate) {
      return lower.millis + ((millis - lower.millis) * (targetRate - lower.rate)) / (rate - lower.rate);
    }
    lower = { millis, rate };
  }
  return lower.millis;
}
