// One reservation, from the play request to its release.

import { ApiError, fetchJson } from "./api.js";
import { Playback } from "./playback.js";

const BUFFER_BYTES = 8 * 2 ** 20;
const MAX_WAIT_SECONDS = 120;
const HEARTBEAT_INTERVAL_MS = 3000;

/**
 * @typedef {object} SessionEvents
 * @property {(waitSeconds: number) => void} handleQueued
 * @property {(positionSeconds: number) => void} handleStart The video's time 0 is this position.
 * @typedef {SessionEvents & import("./playback.js").PlaybackListener} SessionListener
 */

const createEmptyReport = () => ({ startup_s: 0, stall_count: 0, stall_s: 0 });

export class StreamSession {
  /** Absent until the stream is admitted. @type {Playback | undefined} */
  playback;
  isPaused = false;
  #video;
  #listener;
  #path = "";
  #lifetime = new AbortController();
  #lastOperation = Promise.resolve();
  #report = createEmptyReport();
  /** @type {{field: "startup_s" | "stall_s", startTime: number} | undefined} */
  #wait;

  /** @param {HTMLVideoElement} video @param {SessionListener} listener */
  constructor(video, listener) {
    this.#video = video;
    this.#listener = listener;
    const { signal } = this.#lifetime;
    video.addEventListener("waiting", () => this.#startWait("stall_s"), { signal });
    video.addEventListener("playing", () => this.#endWait(), { signal });
    const timer = setInterval(() => this.#sendReport("POST", "/heartbeat"), HEARTBEAT_INTERVAL_MS);
    signal.onabort = () => clearInterval(timer);
  }

  /** @param {object} request Fields of the play request. @param {string | null} token */
  requestStream(request, token) {
    this.#enqueueOperation(async (signal) => {
      this.#startWait("startup_s");
      const body = { ...request, buffer_bytes: BUFFER_BYTES, max_wait_s: MAX_WAIT_SECONDS };
      /** @type {StreamReply} */
      let stream = await fetchJson("/v1/streams", { method: "POST", body, token, signal });
      this.#path = `/v1/streams/${stream.id}`;
      while (stream.state === "queued") {
        this.#listener.handleQueued(stream.wait_s);
        stream = await fetchJson(`${this.#path}?changes=0`, { signal });
        this.#wait = { field: "startup_s", startTime: performance.now() };
      }
      this.#startPlayback(stream);
    });
  }

  /** @param {boolean} isPaused */
  setPaused(isPaused) {
    if (isPaused === this.isPaused || !this.playback) return;
    this.isPaused = isPaused;
    this.#enqueueOperation(async (signal) => {
      if (!isPaused) return void this.playback?.startDownload();
      this.playback?.stopDownload();
      this.#endWait();
      const body = { paused: true, ...this.playback?.download.getPosition(), playing: false };
      // After a failure the controller learns the position from the request that resumes.
      await fetchJson(this.#path, { method: "PATCH", body, signal }).catch(() => {});
    });
  }

  /** @param {number} seconds */
  seekToPosition(seconds) {
    this.#enqueueOperation(async (signal) => {
      this.isPaused = true;
      this.playback?.stopDownload();
      this.#endWait();
      this.#startWait("startup_s");
      const body = { position_s: seconds };
      this.#startPlayback(await fetchJson(this.#path, { method: "PATCH", body, signal }));
    });
  }

  releaseStream() {
    this.#lifetime.abort();
    this.playback?.destroyPlayer();
    this.#endWait();
    this.#sendReport("DELETE", "");
  }

  /**
   * Serializes operations, so that the controller sees them in the viewer's order.
   * @param {(signal: AbortSignal) => Promise<void>} operation
   */
  #enqueueOperation(operation) {
    const { signal } = this.#lifetime;
    this.#lastOperation = this.#lastOperation.then(async () => {
      try {
        if (!signal.aborted) await operation(signal);
      } catch (error) {
        if (!signal.aborted) this.#listener.handleFailure(error);
      }
    });
  }

  /** @param {StreamReply} stream */
  #startPlayback(stream) {
    if (stream.state === "ended") throw new ApiError(503, { reason: "queue_timeout" });
    this.playback?.destroyPlayer();
    this.playback = new Playback(this.#video, stream, this.#listener);
    this.isPaused = false;
    this.#listener.handleStart(stream.position_s);
    this.playback.startDownload();
  }

  /** @param {"startup_s" | "stall_s"} field */
  #startWait(field) {
    if (this.#wait) return;
    this.#wait = { field, startTime: performance.now() };
    if (field === "stall_s") this.playback?.recoverFromStall();
  }

  #endWait() {
    if (!this.#wait) return;
    if (this.#wait.field === "stall_s") this.#report.stall_count += 1;
    this.#report[this.#wait.field] += (performance.now() - this.#wait.startTime) / 1000;
    this.#wait = undefined;
  }

  /** @param {string} method @param {string} pathSuffix */
  #sendReport(method, pathSuffix) {
    if (!this.#path) return;
    const body = Object.values(this.#report).some(Boolean) ? this.#report : undefined;
    this.#report = createEmptyReport();
    // Playback does not depend on a controller, and one that misses a release reclaims the stream.
    fetchJson(this.#path + pathSuffix, { method, body, keepalive: true }).catch(() => {});
  }
}
