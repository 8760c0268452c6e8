// Line charts with uPlot.

import { getElement } from "./dom.js";

const COLORS = ["#0b62c4", "#d97706", "#15803d", "#9333ea", "#64748b"];
const HEIGHT = 260;

/**
 * @typedef {(value: number) => string} Formatter
 * @typedef {object} ChartOptions
 * @property {string} title
 * @property {string[]} labels Of the x values, and then of each series.
 * @property {Formatter} formatX
 * @property {Formatter} formatY
 * @property {number} [firstLineWidth] A wide line stays visible behind an equal series.
 * @property {boolean} [isCurve] The x axis is logarithmic. Otherwise it is time, drawn as steps.
 */

/**
 * The index of the last point of a series at or before `x`, whose value holds until the next.
 * @param {import("uplot")} chart @param {number} seriesIndex @param {number} x
 */
function findPointInEffect({ data }, seriesIndex, x) {
  const index = Array.from(data[0]).findLastIndex(
    (pointX, pointIndex) => pointX <= x && data[seriesIndex][pointIndex] !== undefined,
  );
  return index < 0 ? null : index;
}

/**
 * Adds a chart to the div `containerId`, until `signal` aborts.
 * @param {string} containerId @param {ChartOptions} chartOptions @param {AbortSignal} signal
 */
export function addChart(containerId, chartOptions, signal) {
  const { title, labels, formatX, formatY, isCurve, firstLineWidth = 2 } = chartOptions;
  const container = getElement("div", containerId);
  /** @param {Formatter} format @param {number | null} value */
  const formatValue = (format, value) => (typeof value === "number" ? format(value) : "");
  /** @type {import("uplot").Options} */
  const options = {
    title,
    width: container.clientWidth,
    height: HEIGHT,
    cursor: {
      // A curve is read at its nearest point, and steps at the pointer.
      dataIdx: (chart, seriesIndex, nearestIndex, x) =>
        findPointInEffect(chart, seriesIndex, isCurve ? chart.data[0][nearestIndex] : x),
    },
    scales: {
      x: isCurve ? { time: false, distr: 3, log: 2 } : { time: false },
      y: { range: (_chart, _min, max) => [0, (max || 1) * 1.08] },
    },
    axes: [
      {
        space: 100,
        values: (_, ticks) => ticks.map((tick) => formatValue(formatX, tick)),
        ...(isCurve ? {} : { incrs: [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 21600] }),
      },
      { size: 84, values: (_, ticks) => ticks.map(formatY) },
    ],
    series: labels.map((label, index) => ({
      label,
      value: (_, value) => formatValue(index === 0 ? formatX : formatY, value),
      stroke: COLORS[(index - 1) % COLORS.length],
      width: index === 1 ? firstLineWidth : 2,
      spanGaps: true,
      points: { show: Boolean(isCurve) },
      paths: isCurve ? undefined : uPlot.paths.stepped?.({ align: 1 }),
    })),
  };
  const chart = new uPlot(options, [], container);
  const observer = new ResizeObserver(() => {
    chart.setSize({ width: container.clientWidth, height: HEIGHT });
  });
  observer.observe(container);
  signal.addEventListener("abort", () => {
    observer.disconnect();
    chart.destroy();
  });
  return chart;
}
