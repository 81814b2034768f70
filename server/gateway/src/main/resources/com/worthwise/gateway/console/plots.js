// Lag, throughput and latency since the sign-in. The history is in this page's memory only.
import { estimateSearchLatency, sumTraffic } from "./traffic.js";
import UPlot from "./uplot.js";
import { findMaximum, formatCount, getElement, isServing, listShards, STORES } from "./view.js";

const MAX_SAMPLE_COUNT = 300;
const HEIGHT_PIXELS = 150;

const PLOTS = [
  {
    containerId: "lag-plot",
    series: STORES.slice(1).map((store) => ({
      label: store,
      color: store,
      measure: (status) =>
        findMaximum(
          listShards(status, store)
            .flatMap((shard) => shard.replicas)
            .filter(isServing),
          "lag_ms",
        ),
    })),
  },
  {
    containerId: "throughput-plot",
    series: [
      { label: "writes", color: "log", measure: (status) => sumTraffic(status, "writes_per_second") },
      { label: "searches", color: "vector", measure: (status) => sumTraffic(status, "searches_per_second") },
      { label: "failures", color: "bad", measure: (status) => sumTraffic(status, "failures_per_second") },
    ],
  },
  {
    containerId: "latency-plot",
    series: [
      { label: "p50", color: "text", measure: (status) => estimateSearchLatency(status, 0.5) },
      { label: "p99", color: "vector", measure: (status) => estimateSearchLatency(status, 0.99) },
    ],
  },
];

const chartsById = new Map();

/** Appends one sample to each plot. A null `status` leaves a gap. */
export function appendSample(status) {
  for (const { containerId, series } of PLOTS) {
    if (!chartsById.has(containerId)) {
      chartsById.set(containerId, createChart(getElement(containerId), series));
    }
    const chart = chartsById.get(containerId);
    const sample = [Date.now() / 1000, ...series.map(({ measure }) => status && measure(status))];
    chart.setData(sample.map((value, index) => [...chart.data[index], value].slice(-MAX_SAMPLE_COUNT)));
  }
}

function createChart(container, series) {
  // Colors are read at each redraw, so that they follow a change between the light and the dark theme.
  const style = getComputedStyle(container);
  const grid = { stroke: () => style.getPropertyValue("--border"), width: 1 };
  const axis = { stroke: () => style.getPropertyValue("--muted"), font: `11px ${style.fontFamily}`, grid, ticks: grid };
  const formatTime = (seconds) => new Date(1000 * seconds).toLocaleTimeString("en-GB");
  // The legend shows the latest sample unless the cursor is over the plot.
  const createLegendFormat = (format) => (chart, value, seriesIndex, sampleIndex) => {
    const shown = sampleIndex === null ? chart.data[seriesIndex].at(-1) : value;
    return typeof shown === "number" ? format(shown) : "";
  };
  const options = {
    width: container.clientWidth,
    height: HEIGHT_PIXELS,
    cursor: { y: false, drag: { x: false } },
    scales: {
      x: { range: (_chart, minimum, maximum) => [Math.min(minimum, maximum - 60), maximum] },
      y: { range: (_chart, _minimum, maximum) => [0, Math.max(10, 1.15 * maximum)] },
    },
    axes: [
      { ...axis, size: 28, space: 80, values: (_chart, ticks) => ticks.map(formatTime) },
      { ...axis, size: 46, values: (_chart, ticks) => ticks.map(formatCount) },
    ],
    series: [
      { label: "at", value: createLegendFormat(formatTime) },
      ...series.map(({ label, color }) => {
        const getColor = () => style.getPropertyValue(`--${color}`);
        return {
          label,
          stroke: getColor,
          fill: () => `${getColor()}14`,
          width: 2,
          points: { show: false },
          value: createLegendFormat(formatCount),
        };
      }),
    ],
  };
  const chart = new UPlot(
    options,
    options.series.map(() => []),
    container,
  );
  new ResizeObserver(() => chart.setSize({ width: container.clientWidth, height: HEIGHT_PIXELS })).observe(container);
  return chart;
}
