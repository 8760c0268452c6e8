// Formats quantities for display.

/** @param {number} value @param {number} base @param {string[]} units */
function formatQuantity(value, base, units) {
  const index = Math.max(0, units.findLastIndex((_, exponent) => value >= base ** exponent));
  return `${Number((value / base ** index).toPrecision(3))} ${units[index]}`;
}

/** @param {number} bitsPerSecond */
export function formatRate(bitsPerSecond) {
  return formatQuantity(bitsPerSecond, 1000, ["b/s", "kb/s", "Mb/s", "Gb/s", "Tb/s"]);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  return formatQuantity(byteCount, 1024, ["B", "KiB", "MiB", "GiB", "TiB"]);
}

/** As 4:05 or 1:04:05. @param {number} seconds */
export function formatDuration(seconds) {
  return [seconds / 3600, (seconds / 60) % 60, seconds % 60]
    .slice(seconds < 3600 ? 1 : 0)
    .map((part, index) => String(Math.floor(part)).padStart(index === 0 ? 1 : 2, "0"))
    .join(":");
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string} identifier */
export function formatIdentifier(identifier) {
  return identifier.replaceAll("_", " ");
}

/**
 * Undefined for an undetermined language.
 * @param {string} language A language tag, followed by a number if the title repeats it.
 */
export function formatLanguage(language) {
  const [tag, ...suffixes] = language.split("-");
  if (tag === "und") return undefined;
  return [new Intl.DisplayNames("en", { type: "language" }).of(tag), ...suffixes].join(" ");
}

/** @param {number} fraction */
export function formatPercentage(fraction) {
  return `${Math.round(100 * fraction)}%`;
}

/** @template Item @param {Item[]} items @param {(item: Item) => number} getValue */
export function sumValues(items, getValue) {
  return items.reduce((total, item) => total + getValue(item), 0);
}
