// One viewing of a title, from Play until it ends.
//
// The viewer's commands change only the requested state: the seek target, the pause flag and the
// audio track. Each then restarts one operation, which retries until the stream has that state.

import { hasReason, isTransient } from "./api.js";
import { Playback } from "./playback.js";
import { PlaybackReport } from "./playback_report.js";
import { StreamClient } from "./stream_client.js";
import { chooseRateLimit } from "./throughput.js";
import { retryOperation } from "./timing.js";

const BUFFER_BYTES = 8 * 2 ** 20;
const MAX_WAIT_SECONDS = 120;
const HEARTBEAT_INTERVAL_MS = 3000;
// A stall with more buffered video is caused by the decoder, not by the connection.
const MAX_UNDERRUN_BUFFER_SECONDS = 0.5;
// After these a new stream continues from the same position. For example, a browser delays the
// heartbeats of a paused tab in the background until the controller releases its stream.
const RESTART_REASONS = ["unknown_stream", "stale_playback", "switch_unresolved"];

/**
 * @typedef {object} SessionOptions
 * @property {Title} title
 * @property {ViewerIdentity} identity
 * @property {number} positionSeconds
 * @property {number} audioTrackIndex
 * @property {(stream: StreamReply) => void} handleStart
 * @property {import("./playback.js").PlaybackOptions["handleTimeline"]} handleTimeline
 * @property {(isBelowLowestRendition: boolean) => void} handleSlowConnection
 * @property {(error: unknown) => void} handleFailure The owner must call releaseStream.
 */

export class StreamSession {
  /** Absent until the stream is admitted. @type {Playback | undefined} */
  playback;
  isPaused = false;
  report = new PlaybackReport();
  /** A time of performance.now(), while the stream is queued. @type {number | undefined} */
  queueDeadline;
  /** Why the present wait continues. @type {unknown} */
  retryError;
  /** The stream's max_rate_bps. @type {number | undefined} */
  rateLimit;

  #video;
  #options;
  #audioTrackIndex;
  /** The target of a seek that no playback has yet. @type {number | undefined} */
  #targetSeconds;
  #client = new StreamClient();
  #admission = Promise.resolve();
  // False until a restart has played, so that restarts cannot loop.
  #canRestart = false;
  #lifetime = new AbortController();
  #operation = new AbortController();

  /** @param {HTMLVideoElement} video @param {SessionOptions} options */
  constructor(video, options) {
    this.#video = video;
    this.#options = options;
    this.#audioTrackIndex = options.audioTrackIndex;
    const { signal } = this.#lifetime;
    video.addEventListener("waiting", () => this.#handleStall(), { signal });
    video.addEventListener("playing", () => this.#handlePlaying(), { signal });
    const timer = setInterval(() => this.#sendHeartbeat(), HEARTBEAT_INTERVAL_MS);
    signal.onabort = () => clearInterval(timer);
    this.#restartStream();
  }

  getPositionSeconds() {
    const playback = this.playback;
    return this.#targetSeconds ?? playback?.getPositionSeconds() ?? this.#options.positionSeconds;
  }

  /** @param {boolean} isPaused */
  setPaused(isPaused) {
    if (isPaused === this.isPaused) return;
    this.isPaused = isPaused;
    this.#canRestart = true;
    this.#startOperation();
  }

  /** @param {number} seconds */
  seekToPosition(seconds) {
    this.#targetSeconds = seconds;
    this.#canRestart = true;
    this.report.startWait("startup_s");
    this.#startOperation();
  }

  /** @param {number} index */
  setAudioTrack(index) {
    this.#audioTrackIndex = index;
    this.seekToPosition(this.getPositionSeconds());
  }

  /**
   * The rate is part of the play request, so this replaces the stream. The old one is kept until
   * the new one is admitted, and continues if that is refused.
   * @param {number | undefined} rateLimit
   */
  setRateLimit(rateLimit) {
    this.#admission = this.#admission.then(async () => {
      try {
        await this.#admitStream(new StreamClient(), rateLimit, 0);
      } catch (error) {
        if (!hasReason(error, "quota_exceeded")) return;
        await this.#client.releaseStream(this.report.takeTotals());
        await this.#admitStream(this.#client, rateLimit, MAX_WAIT_SECONDS);
      }
    });
    this.seekToPosition(this.getPositionSeconds());
  }

  releaseStream() {
    this.#lifetime.abort();
    this.#operation.abort();
    this.playback?.destroyPlayer();
    this.report.endWait();
    this.#client.releaseStream(this.report.takeTotals());
  }

  #restartStream() {
    this.#targetSeconds = this.getPositionSeconds();
    this.#canRestart = false;
    this.#client.releaseStream();
    this.#client = new StreamClient();
    this.report.startWait("startup_s");
    this.#admission = this.#admitStream(this.#client, this.rateLimit, MAX_WAIT_SECONDS);
    this.#startOperation();
  }

  /** @param {StreamClient} client @param {number | undefined} rateLimit
   * @param {number} maxWaitSeconds */
  async #admitStream(client, rateLimit, maxWaitSeconds) {
    const { token, ...identity } = this.#options.identity;
    const seconds = this.getPositionSeconds();
    const body = {
      ...identity,
      title: this.#options.title.id,
      position_s: seconds,
      buffer_bytes: BUFFER_BYTES,
      max_rate_bps: rateLimit,
      max_wait_s: maxWaitSeconds,
    };
    const handleQueued = (/** @type {number} */ waitSeconds) => {
      this.queueDeadline = performance.now() + waitSeconds * 1000;
      this.report.cancelWait();
    };
    const stream = await client.requestStream(body, token, handleQueued, this.#lifetime.signal);
    if (this.queueDeadline) this.report.startWait("startup_s");
    this.queueDeadline = undefined;
    this.rateLimit = rateLimit;
    if (client !== this.#client) this.#client.releaseStream(this.report.takeTotals());
    this.#client = client;
    if (this.#targetSeconds === seconds) this.#replacePlayback(stream, seconds);
    else stream.media?.connection.abort();
  }

  async #startOperation() {
    this.#operation.abort();
    const { signal } = (this.#operation = new AbortController());
    this.playback?.stopVideo();
    this.retryError = undefined;
    try {
      await this.#admission;
      signal.throwIfAborted();
      await this.#applyRequestedState(signal);
    } catch (error) {
      if (signal.aborted) return;
      if (this.#canRestart && hasReason(error, ...RESTART_REASONS)) this.#restartStream();
      else this.#options.handleFailure(error);
    }
  }

  /** @param {AbortSignal} signal */
  async #applyRequestedState(signal) {
    const seconds = this.#targetSeconds;
    if (seconds !== undefined) {
      const sendSeek = () => this.#client.updateStream({ position_s: seconds }, signal);
      const shouldRetry = (/** @type {unknown} */ error) => isTransient((this.retryError = error));
      this.#replacePlayback(await retryOperation(sendSeek, shouldRetry, signal), seconds);
    }
    const playback = /** @type {Playback} */ (this.playback);
    if (!this.isPaused) {
      if (this.report.getWaitSeconds() === undefined) this.report.startWait("startup_s");
      return playback.playToEnd(signal);
    }
    await playback.loadPicture(signal);
    signal.throwIfAborted();
    this.report.endWait();
    // After a failure the controller learns the position from the request that resumes.
    const fields = { paused: true, ...playback.download.getPosition() };
    await this.#client.updateStream(fields, signal).catch(() => {});
  }

  /** @param {StreamReply} stream @param {number} targetSeconds */
  #replacePlayback(stream, targetSeconds) {
    this.playback?.destroyPlayer();
    this.playback = new Playback(this.#video, stream, {
      title: this.#options.title,
      targetSeconds,
      audioTrackIndex: this.#audioTrackIndex,
      route: this.#client.route,
      buildLocateUrl: (parameters) => this.#client.buildLocateUrl(stream, parameters),
      handleTimeline: this.#options.handleTimeline,
      handleRetry: (error) => (this.retryError = error),
      handleFailure: this.#options.handleFailure,
    });
    this.#targetSeconds = undefined;
    this.retryError = undefined;
    this.#options.handleStart(stream);
  }

  #handlePlaying() {
    this.report.endWait();
    this.retryError = undefined;
    this.#canRestart = true;
  }

  #handleStall() {
    const playback = this.playback;
    if (!playback || this.isPaused || this.report.getWaitSeconds() !== undefined) return;
    this.report.startWait("stall_s");
    playback.recoverFromStall();

    const rate = playback.download.throughput.getRate();
    if (rate === undefined || playback.getBufferedSeconds() > MAX_UNDERRUN_BUFFER_SECONDS) return;
    const previousLimit = this.rateLimit ?? Infinity;
    const limit = chooseRateLimit(this.#options.title, BUFFER_BYTES, Math.min(rate, previousLimit));
    this.#options.handleSlowConnection(limit >= previousLimit);
    if (limit < previousLimit) this.setRateLimit(limit);
  }

  async #sendHeartbeat() {
    const client = this.#client;
    try {
      await client.sendHeartbeat(this.report.takeTotals());
    } catch (error) {
      // Playback does not depend on a controller, and the next call restarts a released stream.
      if (isTransient(error) || hasReason(error, ...RESTART_REASONS)) return;
      if (client === this.#client && !this.#lifetime.signal.aborted) {
        this.#options.handleFailure(error);
      }
    }
  }
}
