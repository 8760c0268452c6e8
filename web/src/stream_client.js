// The API calls of one stream.

import { ApiError, buildUrl, isFault } from "./api.js";
import { fetchJson, fetchWithRetries } from "./controllers.js";
import { CallRoute, hasMedia } from "./relays.js";
import { retryOperation } from "./timing.js";

const QUEUE_POLL_SECONDS = 2;

// crypto.randomUUID() does not exist on a page that is served over HTTP.
function generateIdempotencyKey() {
  return crypto.getRandomValues(new Uint32Array(5)).join("-");
}

export class StreamClient {
  route = new CallRoute();
  #path = "";
  #sequence = 0;

  /**
   * Resolves when the stream is admitted.
   * @param {object} body @param {string | null} token
   * @param {(waitSeconds: number) => void} handleQueued @param {AbortSignal} signal
   * @returns {Promise<StreamReply>}
   */
  async requestStream(body, token, handleQueued, signal) {
    const headers = { "Idempotency-Key": generateIdempotencyKey() };
    // A browser requests the segments of a manifest by itself.
    const mediaQuery = "format" in body ? {} : { with_media: 1 };
    const query = { sequence: ++this.#sequence, awaits_burst: 1, ...mediaQuery };
    // `signal` does not abort this call, because only its reply names the stream to release.
    const playOptions = { method: "POST", headers, body, token };
    let stream = await this.#fetchStream(buildUrl("v1/streams", query), playOptions);
    this.#path = `v1/streams/${stream.id}`;
    if (signal.aborted) {
      stream.media?.connection.abort();
      this.releaseStream();
    }
    signal.throwIfAborted();
    const url = buildUrl(this.#path, { changes: 0, max_wait_s: QUEUE_POLL_SECONDS, ...mediaQuery });
    const pollQueue = () => this.#fetchStream(url, { signal, holdMs: QUEUE_POLL_SECONDS * 1000 });
    while (stream.state === "queued") {
      handleQueued(stream.wait_s);
      const deadline = performance.now() + stream.wait_s * 1000;
      const shouldRetry = (/** @type {unknown} */ error) =>
        isFault(error) && performance.now() < deadline;
      stream = await retryOperation(pollQueue, shouldRetry, signal);
    }
    if (stream.state === "ended") throw new ApiError(503, { reason: "queue_timeout" });
    return stream;
  }

  /** Seeks or pauses. @param {object} fields @param {AbortSignal} signal
   * @returns {Promise<StreamReply>} */
  updateStream(fields, signal) {
    const body = { ...fields, sequence: ++this.#sequence };
    const path = "position_s" in fields ? buildUrl(this.#path, { with_media: 1 }) : this.#path;
    return this.#fetchStream(path, { method: "PATCH", body, signal });
  }

  /** Each URL has the next sequence number, so that a delayed call cannot undo a later one.
   * @param {StreamReply} stream @param {Record<string, unknown>} parameters */
  buildLocateUrl(stream, parameters) {
    const path = `${this.#path}/media/${stream.playback_index}`;
    return buildUrl(path, { ...parameters, sequence: ++this.#sequence, with_media: 1 });
  }

  /** @param {object | undefined} report @returns {Promise<StreamReply | undefined>} */
  async sendHeartbeat(report) {
    if (!this.#path) return undefined;
    const options = { method: "POST", body: report, route: this.route };
    return fetchJson(`${this.#path}/heartbeat`, options);
  }

  /** Never rejects: a controller that misses the call reclaims the stream.
   * @param {object} [report] */
  async releaseStream(report) {
    const path = this.#path;
    this.#path = "";
    if (!path) return;
    const options = { method: "DELETE", body: report, keepalive: true, route: this.route };
    await fetchJson(path, options).catch(() => {});
  }

  /**
   * The caller must read or close the reply's `media`.
   * @param {string} path @param {import("./controllers.js").CallOptions} options
   * @returns {Promise<StreamReply>}
   */
  #fetchStream(path, options) {
    const connection = new AbortController();
    const signal = AbortSignal.any([connection.signal, options.signal ?? connection.signal]);
    return fetchWithRetries(path, { ...options, signal, route: this.route }, async (response) => {
      if (!hasMedia(response)) return response.json();
      const media = { response, connection, arrivalTime: performance.now() };
      return { ...JSON.parse(response.headers.get("Wavelength-Stream") ?? ""), media };
    });
  }
}
