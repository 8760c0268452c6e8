// Receives the bytes of one playback, and continues from the next byte when a relay fails.

import { ApiError, buildUrl, checkResponse } from "./api.js";

const TS_PACKET_SIZE = 188;
const RELAY_SILENCE_TIMEOUT_MS = 1500;
// Longer, because a controller holds a request until a relay is ready.
const RESPONSE_TIMEOUT_MS = 4000;
const MAX_RETRY_DELAY_MS = 1000;

/**
 * @typedef {object} DownloadListener
 * @property {() => {playout_us: number, playing: boolean}} getPlayout
 * @property {(clockSeconds: number) => void} handleConnection Receives the relay's stream clock.
 * @property {(packets: ArrayBuffer, offset: number) => void} handlePackets
 * @property {(error: unknown) => void} handleRetry
 */

export class MediaDownload {
  /** Of the latest keyframe. @type {number | undefined} */
  rendition;
  #path;
  #listener;
  // The end of the last whole packet. A partial one may be a PAT, so its rendition is unknown.
  #offset = 0;
  #partialPacket = new Uint8Array();
  #failedRelay = "";
  #needsNewPlan = false;

  /** @param {string} mediaUrl @param {DownloadListener} listener */
  constructor(mediaUrl, listener) {
    this.#path = new URL(mediaUrl).pathname;
    this.#listener = listener;
  }

  /** @returns {ClientPosition} */
  getPosition() {
    const playout = this.#listener.getPlayout();
    return { ...playout, offset_bytes: this.#offset, rendition: this.rendition };
  }

  /** Reconnects after the next bytes, so that a silent relay is still reported as failed. */
  requestNewPlan() {
    this.#needsNewPlan = true;
  }

  /**
   * Resolves after the last byte. Rejects when `signal` aborts, after which it may be called again,
   * or when the controller refuses permanently.
   * @param {AbortSignal} signal
   */
  async receiveToEnd(signal) {
    this.#failedRelay = "";
    for (let delay = 0; ; delay = Math.min(2 * delay + 50, MAX_RETRY_DELAY_MS)) {
      const previousOffset = this.#offset;
      try {
        if (await this.#receiveResponse(signal)) return;
        this.#failedRelay = "";
      } catch (error) {
        signal.throwIfAborted();
        if (error instanceof ApiError && error.status === 416) return;
        if (error instanceof ApiError && error.status < 500) throw error;
        this.#listener.handleRetry(error);
      }
      if (this.#offset > previousOffset) delay = 0;
      await new Promise((resolve) => setTimeout(resolve, delay));
    }
  }

  /** Returns whether the last byte has arrived. @param {AbortSignal} signal */
  async #receiveResponse(signal) {
    const timeout = new AbortController();
    let timer = setTimeout(() => timeout.abort(), RESPONSE_TIMEOUT_MS);
    const reader = await this.#openConnection(AbortSignal.any([signal, timeout.signal]));
    this.#partialPacket = new Uint8Array();
    this.#needsNewPlan = false;
    while (!this.#needsNewPlan) {
      clearTimeout(timer);
      timer = setTimeout(() => timeout.abort(), RELAY_SILENCE_TIMEOUT_MS);
      const { value } = await reader.read();
      signal.throwIfAborted();
      if (!value) return true;
      this.#deliverPackets(value);
    }
    timeout.abort();
    return false;
  }

  /** @param {AbortSignal} signal */
  async #openConnection(signal) {
    const { offset_bytes: offset, playing, ...position } = this.getPosition();
    const parameters = { ...position, playing: Number(playing), failed_relay: this.#failedRelay };
    const headers = { Range: `bytes=${offset}-` };
    const url = buildUrl(this.#path, parameters);
    const response = await fetch(url, { headers, signal, cache: "no-store" });
    // Only a controller's refusal is final; after a relay's, the controller is asked again.
    if (!response.redirected) await checkResponse(response);
    if (!response.ok || !response.body) throw new Error(`relay status ${response.status}`);
    this.#failedRelay = response.headers.get("Wavelength-Relay") ?? "";
    this.#listener.handleConnection(Number(response.headers.get("Wavelength-Clock-Us")) / 1e6);
    return response.body.getReader();
  }

  /** @param {Uint8Array} chunk */
  #deliverPackets(chunk) {
    const bytes = new Uint8Array(this.#partialPacket.length + chunk.length);
    bytes.set(this.#partialPacket);
    bytes.set(chunk, this.#partialPacket.length);

    const view = new DataView(bytes.buffer);
    let size = 0;
    for (; size + TS_PACKET_SIZE <= bytes.length; size += TS_PACKET_SIZE) {
      // PID 0 is the PAT, whose transport_stream_id is the rendition plus 1.
      if ((view.getUint16(size + 1) & 0x1fff) === 0) this.rendition = view.getUint16(size + 8) - 1;
    }
    this.#partialPacket = bytes.slice(size);
    if (size === 0) return;
    this.#offset += size;
    this.#listener.handlePackets(bytes.buffer.slice(0, size), this.#offset - size);
  }
}
