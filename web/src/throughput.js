// Tells a slow connection from an interrupted one, and chooses a rate that it can carry.

const WINDOW_MS = 4000;
const MIN_MEASUREMENT_MS = 1500;
// A relay writes several times a second, so a longer gap is an interruption.
const MAX_GAP_MS = 1000;
// The rest of the measured rate is for its variation, and for rebuilding the buffer.
const USABLE_RATE_FRACTION = 0.8;

export class ThroughputMeter {
  /** Since the last interruption. @type {{time: number, byteCount: number}[]} */
  #samples = [];

  /** @param {number} byteCount */
  addChunk(byteCount) {
    this.#removeOldSamples();
    this.#samples.push({ time: performance.now(), byteCount });
  }

  clearSamples() {
    this.#samples = [];
  }

  /** In bits per second. Undefined unless bytes have been arriving without an interruption. */
  getRate() {
    this.#removeOldSamples();
    const [first, ...others] = this.#samples;
    const durationMs = first ? performance.now() - first.time : 0;
    if (durationMs < MIN_MEASUREMENT_MS) return undefined;
    return (8000 * others.reduce((sum, { byteCount }) => sum + byteCount, 0)) / durationMs;
  }

  #removeOldSamples() {
    const now = performance.now();
    if (now - (this.#samples.at(-1)?.time ?? now) > MAX_GAP_MS) this.clearSamples();
    while (this.#samples.length > 0 && now - this.#samples[0].time > WINDOW_MS) {
      this.#samples.shift();
    }
  }
}

/**
 * The max_rate_bps for a connection that carried `measuredRate`, but at least the rate of the
 * title's lowest rendition.
 * @param {Title} title @param {number} bufferBytes @param {number} measuredRate
 */
export function chooseRateLimit(title, bufferBytes, measuredRate) {
  const rates = title.renditions
    .flatMap(({ curve }) => curve.filter((point) => point.buffer_bytes <= bufferBytes))
    .map((point) => point.rate_bps);
  return Math.ceil(Math.max(Math.min(...rates), USABLE_RATE_FRACTION * measuredRate));
}
