// The API calls of one stream.

import { ApiError, buildUrl, isFault } from "./api.js";
import { fetchJson } from "./controllers.js";
import { retryOperation } from "./timing.js";

const QUEUE_POLL_SECONDS = 2;

// crypto.randomUUID() does not exist on a page that is served over HTTP.
function generateIdempotencyKey() {
  return crypto.getRandomValues(new Uint32Array(5)).join("-");
}

export class StreamClient {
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
    const playPath = buildUrl("v1/streams", { sequence: ++this.#sequence, awaits_burst: 1 });
    // `signal` does not abort this call, because only its reply names the stream to release.
    let stream = await fetchJson(playPath, { method: "POST", headers, body, token });
    this.#path = `v1/streams/${stream.id}`;
    if (signal.aborted) this.releaseStream();
    signal.throwIfAborted();
    const url = buildUrl(this.#path, { changes: 0, max_wait_s: QUEUE_POLL_SECONDS });
    const pollQueue = () => fetchJson(url, { signal, holdMs: QUEUE_POLL_SECONDS * 1000 });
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
    return fetchJson(this.#path, { method: "PATCH", body, signal });
  }

  /** Each URL has the next sequence number, so that a delayed call cannot undo a later one.
   * @param {StreamReply} stream @param {Record<string, unknown>} parameters */
  buildLocateUrl(stream, parameters) {
    const path = `${this.#path}/media/${stream.playback_index}`;
    return buildUrl(path, { ...parameters, sequence: ++this.#sequence });
  }

  /** @param {object | undefined} report */
  async sendHeartbeat(report) {
    if (this.#path) await fetchJson(`${this.#path}/heartbeat`, { method: "POST", body: report });
  }

  /** Never rejects: a controller that misses the call reclaims the stream.
   * @param {object} [report] */
  async releaseStream(report) {
    const path = this.#path;
    this.#path = "";
    if (!path) return;
    await fetchJson(path, { method: "DELETE", body: report, keepalive: true }).catch(() => {});
  }
}
