/** Returns the rates between two snapshots, over the gateways that answered both times. */
export function computeTraffic(previous, current) {
  const pairs = current.gateways
    .map((now) => [previous.gateways.find((before) => before.nodeId === now.nodeId), now])
    .filter(([before]) => before !== undefined);
  const sumIncrease = (getCounter) => pairs.reduce((sum, [before, now]) => sum + getCounter(now) - getCounter(before), 0);
  const seconds = pairs.length === 0 ? NaN : (current.millis - previous.millis) / 1000;
  const requestCount = sumIncrease((gateway) => gateway.requestCount);
  const hitCount = sumIncrease((gateway) => gateway.hitCount);
  const limits = current.gateways.find((gateway) => gateway.latencyLimitsMillis.length > 0)?.latencyLimitsMillis ?? [];
  const getLatencyLimit = (fraction) =>
    requestCount === 0
      ? NaN
      : (limits.find((_, index) => sumIncrease((gateway) => gateway.latencyCounts[index] ?? 0) >= fraction * requestCount) ??
        limits.at(-1));
  return {
    requestRate: requestCount / seconds,
    errorRate: sumIncrease((gateway) => gateway.errorCount) / seconds,
    hitPercent: (100 * hitCount) / (hitCount + sumIncrease((gateway) => gateway.missCount)),
    p99Millis: getLatencyLimit(0.99),
    maxMillis: getLatencyLimit(1),
  };
}

/** Returns a Map of the sums of `getValue` for each `getName`. */
export function sumByName(rows, getName, getValue) {
  const sums = new Map();
  rows.forEach((row) => sums.set(getName(row), (sums.get(getName(row)) ?? 0) + getValue(row)));
  return sums;
}
