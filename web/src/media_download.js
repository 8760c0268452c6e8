// Receives the bytes of one playback, and continues from the next byte when a relay fails.

import { ApiError, isTransient } from "./api.js";
import { ThroughputMeter } from "./throughput.js";
import { increaseRetryDelay, sleepBeforeRetry } from "./timing.js";
import { findRendition, TS_PACKET_SIZE } from "./transport_stream.js";

const RELAY_SILENCE_TIMEOUT_MS = 1500;
// Longer, because a controller holds a request until a relay is ready.
const RESPONSE_TIMEOUT_MS = 4000;
// The plan of a play or seek assumes a connection within this time. A hidden tab can take longer.
const MAX_RELAY_URL_AGE_MS = 250;
// A relay pauses a stream whose response has been unread for 2 s.
const MAX_RESPONSE_AGE_MS = 1500;

/**
 * @typedef {object} DownloadListener
 * @property {(parameters: Record<string, unknown>) => string} buildLocateUrl
 * @property {() => {playout_us: number, playing: boolean}} getPlayout
 * @property {(clockOrigin: number) => void} handleConnection Receives the performance.now() at
 *   which the relay's stream clock read 0.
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
  #route;
  /** The play or seek reply, until the first connection. @type {StreamReply | undefined} */
  #unusedReply;
  #relayUrlDeadline = performance.now() + MAX_RELAY_URL_AGE_MS;

  /** @param {StreamReply} reply Of the play or seek that has just been answered.
   * @param {import("./relays.js").CallRoute} route @param {DownloadListener} listener */
  constructor(reply, route, listener) {
    this.#unusedReply = reply;
    this.#route = route;
    this.#listener = listener;
    if (reply.relay_media_url) route.setRelays(reply.relay_media_url, reply.backup_relay_url);
  }

  /** Closes the media response of the reply, if the download has not started. */
  discardReply() {
    this.#unusedReply?.media?.connection.abort();
    this.#unusedReply = undefined;
  }

  /** @returns {ClientPosition} */
  getPosition() {
    const playout = this.#listener.getPlayout();
    return { ...playout, offset_bytes: this.#offset, rendition: this.rendition };
  }

  /** Whether the last response has started with a burst. */
  hasBurst() {
    return this.#burstEndOffset > 0;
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
      let failure;
      try {
        if (await this.#receiveResponse(signal)) return;
        this.#failedRelay = "";
      } catch (error) {
        signal.throwIfAborted();
        if (error instanceof ApiError && error.status === 416) return;
        if (!isTransient(error)) throw error;
        this.throughput.clearSamples();
        this.#listener.handleRetry((failure = error));
      }
      if (this.#offset > previousOffset) delayMs = 0;
      await sleepBeforeRetry(failure, delayMs, signal);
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
        const { value } = await reader.read().catch((error) => {
          if (!signal.aborted) this.#route.reportRelayFailure();
          throw error;
        });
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

  /** The media response of the reply, unless it is too old. @param {AbortSignal} signal */
  #takeReplyMedia(signal) {
    const media = this.#unusedReply?.media;
    if (!media) return undefined;
    if (signal.aborted || performance.now() - media.arrivalTime > MAX_RESPONSE_AGE_MS) {
      return void this.discardReply();
    }
    this.#unusedReply = undefined;
    signal.addEventListener("abort", () => media.connection.abort());
    return media;
  }

  /** @param {AbortSignal} signal */
  #requestMedia(signal) {
    const relayUrl = this.#unusedReply?.relay_media_url;
    this.#unusedReply = undefined;
    if (relayUrl && performance.now() < this.#relayUrlDeadline) {
      return fetch(relayUrl, { cache: "no-store", signal });
    }
    const { offset_bytes: offset, playing, ...position } = this.getPosition();
    const parameters = { ...position, playing: Number(playing), failed_relay: this.#failedRelay };
    const headers = { Range: `bytes=${offset}-` };
    const url = this.#listener.buildLocateUrl(parameters);
    return this.#route.sendRequest(url, { headers, signal });
  }

  /** @param {AbortSignal} signal */
  async #openConnection(signal) {
    const media = this.#takeReplyMedia(signal);
    const response = media?.response ?? (await this.#requestMedia(signal));
    const { headers } = response;
    // Only a controller's refusal is final; after a relay's, the controller is asked again.
    if (!response.ok || !response.body) {
      throw new ApiError(502, { detail: `the relay answered with status ${response.status}` });
    }
    const mediaUrl = headers.get("Content-Location") ?? response.url;
    this.#route.setRelays(mediaUrl, headers.get("Wavelength-Backup-Relay-Url"));
    this.#failedRelay = headers.get("Wavelength-Relay") ?? "";
    this.#needsNewPlan = false;
    this.#burstEndOffset = Number(headers.get("Wavelength-Burst-End-Offset"));
    const clockMs = Number(headers.get("Wavelength-Clock-Us")) / 1000;
    this.#listener.handleConnection((media?.arrivalTime ?? performance.now()) - clockMs);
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
