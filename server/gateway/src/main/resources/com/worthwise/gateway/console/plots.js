// Lag and throughput since the sign-in. The history is in this page's memory only.
import UPlot from "./uplot.js";
import { findMaximum, formatCount, getElement, isServing, listShards, STORES, sumField } from "./view.js";

const MAX_SAMPLE_COUNT = 300;
const HEIGHT_PIXELS = 150;

const PLOTS = [
  {
    containerId: "lag-plot",
    series: STORES.slice(1).map((store) => ({
      label: store,
      store,
      measure: (shards) => findMaximum(shards.flatMap((shard) => shard.replicas).filter(isServing), "lag_ms"),
    })),
  },
  {
    containerId: "throughput-plot",
    series: [
      { label: "writes", store: "log", measure: (shards) => sumField(shards, "writes_per_second") },
      { label: "vector shard reads", store: "vector", measure: (shards) => sumField(shards, "reads_per_second") },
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
    const sample = [
      Date.now() / 1000,
      ...series.map(({ store, measure }) => status && measure(listShards(status, store))),
    ];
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
      ...series.map(({ label, store }) => {
        const getColor = () => style.getPropertyValue(`--${store}`);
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
