// The position slider and the time beside it.

import { getElement } from "./dom.js";
import { formatDuration } from "./format.js";

/** @type {Record<string, number | undefined>} */
const SECONDS_BY_KEY = { ArrowLeft: -5, ArrowDown: -5, ArrowRight: 5, ArrowUp: 5 };
// The demuxer fails on a playback of a single frame.
const MIN_REMAINING_SECONDS = 0.5;

const slider = getElement("input", "seek");

export class SeekBar {
  #durationSeconds = 0;
  // While a pointer or an arrow key is held, the slider shows the viewer's choice.
  /** @type {"pointer" | "key" | undefined} */
  #heldInput;

  /** @param {number} durationSeconds @param {(seconds: number) => void} handleSeek */
  constructor(durationSeconds, handleSeek) {
    this.setDuration(durationSeconds);
    slider.onchange = () => {
      this.#heldInput = undefined;
      handleSeek(slider.valueAsNumber);
    };
    slider.oninput = () => this.#showTime();
    // A context menu takes the release of its button.
    slider.onpointerdown = ({ button }) => (this.#heldInput = button === 0 ? "pointer" : undefined);
    // No change event follows a drag that ends at its start. Otherwise it precedes this timer.
    slider.onpointerup = slider.onpointercancel = slider.oncontextmenu = () => {
      setTimeout(() => (this.#heldInput = undefined));
    };
    slider.onkeydown = (event) => {
      const step = SECONDS_BY_KEY[event.key];
      if (!step || event.altKey || event.metaKey) return;
      event.preventDefault();
      this.#heldInput = "key";
      slider.valueAsNumber += step;
      this.#showTime();
    };
    slider.onkeyup = slider.onblur = () => {
      if (this.#heldInput === "key") slider.dispatchEvent(new Event("change"));
    };
  }

  /** @param {number} seconds */
  setDuration(seconds) {
    this.#durationSeconds = seconds;
    slider.max = String(Math.max(0, Math.floor(seconds - MIN_REMAINING_SECONDS)));
  }

  /** The nearest position from which a stream can start. @param {number} seconds */
  clampPosition(seconds) {
    return Math.max(0, Math.min(seconds, Number(slider.max)));
  }

  /** @param {number} seconds */
  showPosition(seconds) {
    if (!this.#heldInput) slider.valueAsNumber = Math.floor(seconds);
    this.#showTime();
  }

  #showTime() {
    const times = [slider.valueAsNumber, this.#durationSeconds].map(formatDuration);
    getElement("span", "time").textContent = times.join(" / ");
    slider.ariaValueText = times.join(" of ");
  }
}
