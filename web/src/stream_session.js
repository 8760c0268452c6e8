// One viewing of a title with the page's own player, from Play until it ends.
//
// The viewer's commands change only the requested state: the seek target, the pause flag and the
// audio track. Each then restarts one operation, which retries until the stream has that state.

import { hasReason, isTransient } from "./api.js";
import { Playback } from "./playback.js";
import { StreamClient } from "./stream_client.js";
import { chooseRateLimit } from "./throughput.js";
import { retryOperation } from "./timing.js";
import { MAX_WAIT_SECONDS, RESTART_REASONS, ViewingSession } from "./viewing_session.js";

const BUFFER_BYTES = 8 * 2 ** 20;
// A stall with more buffered video is caused by the decoder, not by the connection.
const MAX_UNDERRUN_BUFFER_SECONDS = 0.5;

export class StreamSession extends ViewingSession {
  /** Absent until the stream is admitted. @type {Playback | undefined} */
  playback;
  /** The stream's max_rate_bps. @type {number | undefined} */
  rateLimit;

  #video;
  #audioTrackIndex;
  /** The target of a seek that no playback has yet. @type {number | undefined} */
  #targetSeconds;
  #admission = Promise.resolve();
  // False until a restart has played, so that restarts cannot loop.
  #canRestart = false;
  #operation = new AbortController();

  /** @param {HTMLVideoElement} video
   * @param {import("./viewing_session.js").SessionOptions} options */
  constructor(video, options) {
    super(options);
    this.#video = video;
    this.#audioTrackIndex = options.audioTrackIndex;
    const { signal } = this.lifetime;
    const handleError = () => options.handleFailure(new Error(video.error?.message));
    video.addEventListener("error", handleError, { signal });
    video.addEventListener("waiting", () => this.#handleStall(), { signal });
    video.addEventListener("playing", () => this.#handlePlaying(), { signal });
    this.#restartStream();
  }

  isAdmitted() {
    return this.playback !== undefined;
  }

  getPositionSeconds() {
    const playback = this.playback;
    return this.#targetSeconds ?? playback?.getPositionSeconds() ?? this.options.positionSeconds;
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
        await this.#admitWithRateLimit(new StreamClient(), rateLimit, 0);
      } catch (error) {
        if (!hasReason(error, "quota_exceeded")) return;
        await this.client.releaseStream(this.report.takeTotals());
        await this.#admitWithRateLimit(this.client, rateLimit, MAX_WAIT_SECONDS);
      }
    });
    this.seekToPosition(this.getPositionSeconds());
  }

  releaseStream() {
    super.releaseStream();
    this.#operation.abort();
    this.playback?.destroyPlayer();
  }

  #restartStream() {
    this.#targetSeconds = this.getPositionSeconds();
    this.#canRestart = false;
    this.client.releaseStream();
    this.client = new StreamClient();
    this.report.startWait("startup_s");
    this.#admission = this.#admitWithRateLimit(this.client, this.rateLimit, MAX_WAIT_SECONDS);
    this.#startOperation();
  }

  /** @param {StreamClient} client @param {number | undefined} rateLimit
   * @param {number} maxWaitSeconds */
  async #admitWithRateLimit(client, rateLimit, maxWaitSeconds) {
    const seconds = this.getPositionSeconds();
    const stream = await this.admitStream(client, {
      position_s: seconds,
      buffer_bytes: BUFFER_BYTES,
      max_rate_bps: rateLimit,
      max_wait_s: maxWaitSeconds,
    });
    this.rateLimit = rateLimit;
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
      else this.options.handleFailure(error);
    }
  }

  /** @param {AbortSignal} signal */
  async #applyRequestedState(signal) {
    const seconds = this.#targetSeconds;
    if (seconds !== undefined) {
      const sendSeek = () => this.client.updateStream({ position_s: seconds }, signal);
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
    await this.client.updateStream(fields, signal).catch(() => {});
  }

  /** @param {StreamReply} stream @param {number} targetSeconds */
  #replacePlayback(stream, targetSeconds) {
    this.playback?.destroyPlayer();
    this.playback = new Playback(this.#video, stream, {
      title: this.options.title,
      targetSeconds,
      audioTrackIndex: this.#audioTrackIndex,
      route: this.client.route,
      buildLocateUrl: (parameters) => this.client.buildLocateUrl(stream, parameters),
      handleTimeline: this.options.handleTimeline,
      handleRetry: (error) => (this.retryError = error),
      handleFailure: this.options.handleFailure,
    });
    this.#targetSeconds = undefined;
    this.retryError = undefined;
    this.options.handleStart(stream);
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
    const limit = chooseRateLimit(this.options.title, BUFFER_BYTES, Math.min(rate, previousLimit));
    this.options.handleSlowConnection(limit >= previousLimit);
    if (limit < previousLimit) this.setRateLimit(limit);
  }
}
