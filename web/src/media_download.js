// Receives the bytes of one playback, and continues from the next byte when a relay fails.

import { ApiError, isTransient } from "./api.js";
import { sendRequest } from "./controllers.js";
import { ThroughputMeter } from "./throughput.js";
import { increaseRetryDelay, sleepFor } from "./timing.js";
import { findRendition, TS_PACKET_SIZE } from "./transport_stream.js";

const RELAY_SILENCE_TIMEOUT_MS = 1500;
// Longer, because a controller holds a request until a relay is ready.
const RESPONSE_TIMEOUT_MS = 4000;
// The plan of a play or seek assumes a connection within this time. A hidden tab can take longer.
const MAX_RELAY_URL_AGE_MS = 250;

/**
 * @typedef {object} DownloadListener
 * @property {(parameters: Record<string, unknown>) => string} buildLocateUrl
 * @property {() => {playout_us: number, playing: boolean}} getPlayout
 * @property {(clockSeconds: number) => void} handleConnection Receives the relay's stream clock.
 * @property {(packets: ArrayBuffer, offset: number) => void} handlePackets
 * @property {(error: unknown) => void} handleRetry
 */

export class MediaDownload {
  /** Of the latest keyframe. @type {number | undefined} */
  rendition;
  throughput = new ThroughputMeter();
  #listener;
  // The end of the last whole packet. A partial one may be a PAT, so its rendition is unknown.
  #offset = 0;
  #partialPacket = new Uint8Array();
  #burstEndOffset = 0;
  #failedRelay = "";
  #needsNewPlan = false;
  #unusedRelayUrl;
  #relayUrlDeadline = performance.now() + MAX_RELAY_URL_AGE_MS;
  #relayOrigin = "";

  /** @param {string | undefined} relayMediaUrl Of the play or seek reply that has just arrived.
   * @param {DownloadListener} listener */
  constructor(relayMediaUrl, listener) {
    this.#unusedRelayUrl = relayMediaUrl;
    this.#listener = listener;
  }

  /** @returns {ClientPosition} */
  getPosition() {
    const playout = this.#listener.getPlayout();
    return { ...playout, offset_bytes: this.#offset, rendition: this.rendition };
  }

  /** Opens a connection to the last relay, so that its handshakes overlap a controller call. */
  preconnectToRelay() {
    if (!this.#relayOrigin) return;
    const link = document.createElement("link");
    Object.assign(link, { rel: "preconnect", href: this.#relayOrigin, crossOrigin: "anonymous" });
    document.head.appendChild(link).remove();
  }

  /** Whether the relay has yet to deliver bytes that must precede the start of playback. */
  isReceivingBurst() {
    return this.#offset + this.#partialPacket.length < this.#burstEndOffset;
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
    this.throughput.clearSamples();
    for (let delayMs = 0; ; delayMs = increaseRetryDelay(delayMs)) {
      const previousOffset = this.#offset;
      try {
        if (await this.#receiveResponse(signal)) return;
        this.#failedRelay = "";
      } catch (error) {
        signal.throwIfAborted();
        if (error instanceof ApiError && error.status === 416) return;
        if (!isTransient(error)) throw error;
        this.throughput.clearSamples();
        this.#listener.handleRetry(error);
      }
      if (this.#offset > previousOffset) delayMs = 0;
      await sleepFor(delayMs, signal);
    }
  }

  /** Returns whether the last byte has arrived. @param {AbortSignal} signal */
  async #receiveResponse(signal) {
    const connection = new AbortController();
    let timer = setTimeout(() => connection.abort(), RESPONSE_TIMEOUT_MS);
    try {
      const reader = await this.#openConnection(AbortSignal.any([signal, connection.signal]));
      this.#partialPacket = new Uint8Array();
      while (!this.#needsNewPlan) {
        clearTimeout(timer);
        timer = setTimeout(() => connection.abort(), RELAY_SILENCE_TIMEOUT_MS);
        const { value } = await reader.read();
        signal.throwIfAborted();
        if (!value) return true;
        this.#deliverPackets(value);
      }
      return false;
    } finally {
      clearTimeout(timer);
      connection.abort();
    }
  }

  /** @param {AbortSignal} signal */
  #requestMedia(signal) {
    const relayUrl = this.#unusedRelayUrl;
    this.#unusedRelayUrl = undefined;
    if (relayUrl && performance.now() < this.#relayUrlDeadline) {
      return fetch(relayUrl, { cache: "no-store", signal });
    }
    const { offset_bytes: offset, playing, ...position } = this.getPosition();
    const parameters = { ...position, playing: Number(playing), failed_relay: this.#failedRelay };
    const headers = { Range: `bytes=${offset}-` };
    const url = this.#listener.buildLocateUrl(parameters);
    return sendRequest(url, { headers, signal });
  }

  /** @param {AbortSignal} signal */
  async #openConnection(signal) {
    const response = await this.#requestMedia(signal);
    // Only a controller's refusal is final; after a relay's, the controller is asked again.
    if (!response.ok || !response.body) {
      throw new ApiError(502, { detail: `the relay answered with status ${response.status}` });
    }
    this.#relayOrigin = new URL(response.url).origin;
    this.#failedRelay = response.headers.get("Wavelength-Relay") ?? "";
    this.#needsNewPlan = false;
    this.#burstEndOffset = Number(response.headers.get("Wavelength-Burst-End-Offset"));
    this.#listener.handleConnection(Number(response.headers.get("Wavelength-Clock-Us")) / 1e6);
    return response.body.getReader();
  }

  /** @param {Uint8Array} chunk */
  #deliverPackets(chunk) {
    this.throughput.addChunk(chunk.length);
    const bytes = new Uint8Array(this.#partialPacket.length + chunk.length);
    bytes.set(this.#partialPacket);
    bytes.set(chunk, this.#partialPacket.length);
    const size = bytes.length - (bytes.length % TS_PACKET_SIZE);
    this.#partialPacket = bytes.slice(size);
    if (size === 0) return;
    const packets = bytes.buffer.slice(0, size);
    this.rendition = findRendition(packets) ?? this.rendition;
    this.#offset += size;
    this.#listener.handlePackets(packets, this.#offset - size);
  }
}
