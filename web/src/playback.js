// Plays one media URL in a video element. A seek replaces the Playback.

import { MediaDownload } from "./media_download.js";
import { createPushPlayer } from "./push_player.js";
import { waitUntil } from "./timing.js";
import { selectAudioTrack } from "./transport_stream.js";

// The demuxer and the decoder need this much video past the picture on screen, so the picture runs
// this far behind the stream clock.
const DECODE_LEAD_SECONDS = 0.2;
// About what a new plan costs: a locate, a connection and a startup.
const REPLAN_SECONDS = 1;
const BURST_POLL_INTERVAL_MS = 10;

/**
 * @typedef {object} PlaybackOptions
 * @property {number} targetSeconds The first picture to show; not before the stream's keyframe.
 * @property {number} audioTrackIndex
 * @property {(parameters: Record<string, unknown>) => string} buildLocateUrl
 * @property {(error: unknown) => void} handleRetry
 * @property {(error: unknown) => void} handleFailure
 */

export class Playback {
  download;
  #video;
  #keyframeSeconds;
  #options;
  #player;
  #loaderPromise;
  #isAtTarget = false;
  #isComplete = false;
  #shouldPlay = false;
  /** The performance.now() at which the relay's clock read 0. @type {number | undefined} */
  #clockOrigin;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #startTimer;

  /** @param {HTMLVideoElement} video @param {StreamReply} stream
   * @param {PlaybackOptions} options */
  constructor(video, stream, options) {
    const { player, loaderPromise } = createPushPlayer(video, stream.media_url);
    this.#video = video;
    this.#keyframeSeconds = stream.position_s;
    this.#options = options;
    this.#player = player;
    this.#loaderPromise = loaderPromise;
    player.on(mpegts.Events.ERROR, (_, detail) => options.handleFailure(new Error(detail)));
    this.download = new MediaDownload(stream.relay_media_url, {
      buildLocateUrl: options.buildLocateUrl,
      getPlayout: () => this.#getPlayout(),
      handleConnection: (clockSeconds) => {
        this.#clockOrigin = performance.now() - clockSeconds * 1000;
        this.#scheduleStart();
      },
      handlePackets: async (packets, offset) => {
        selectAudioTrack(packets, options.audioTrackIndex);
        (await loaderPromise).onDataArrival(packets, offset);
      },
      handleRetry: options.handleRetry,
    });
  }

  /** On the title's timeline. */
  getPositionSeconds() {
    const { targetSeconds } = this.#options;
    if (!this.#isAtTarget) return targetSeconds;
    return Math.max(targetSeconds, this.#keyframeSeconds + this.#video.currentTime);
  }

  /** The video that has arrived beyond the position. */
  getBufferedSeconds() {
    return this.#keyframeSeconds + this.#getBufferedEnd() - this.getPositionSeconds();
  }

  /** Plays until stopVideo. Resolves after the last byte. @param {AbortSignal} signal */
  async playToEnd(signal) {
    this.#shouldPlay = true;
    if (this.#video.played.length > 0 || this.#isComplete) this.#playVideo();
    await Promise.all([this.#receiveToEnd(signal), this.#skipToTarget(signal)]);
    this.#playVideo();
  }

  /** Downloads until the picture at the position is on screen. @param {AbortSignal} signal */
  async loadPicture(signal) {
    const video = this.#video;
    // How many frames past the target the decoder needs depends on its thread count.
    const hasPicture = () =>
      this.#isAtTarget && !video.seeking && video.readyState >= video.HAVE_CURRENT_DATA;
    if (hasPicture()) return;
    const loading = new AbortController();
    const loadingSignal = AbortSignal.any([signal, loading.signal]);
    const picture = this.#skipToTarget(loadingSignal).then(() =>
      waitUntil(hasPicture, loadingSignal),
    );
    try {
      await Promise.race([picture, this.#receiveToEnd(loadingSignal).then(() => picture)]);
    } finally {
      loading.abort();
    }
  }

  /** Stops the video until the clock of a new plan reaches its position. */
  recoverFromStall() {
    if (this.#isComplete) return;
    this.#video.pause();
    this.#clockOrigin = undefined;
    this.download.requestNewPlan();
  }

  /** The caller aborts the download. */
  stopVideo() {
    this.#shouldPlay = false;
    this.#clockOrigin = undefined;
    clearTimeout(this.#startTimer);
    this.#video.pause();
  }

  destroyPlayer() {
    this.stopVideo();
    this.#player.destroy();
  }

  #getBufferedEnd() {
    const { buffered } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
  }

  #getPlayout() {
    const video = this.#video;
    const playing = !video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
    // A plan cannot start past the bytes that have arrived.
    const seconds = this.getPositionSeconds() + Math.min(0, this.getBufferedSeconds());
    const leadSeconds = playing ? DECODE_LEAD_SECONDS : 0;
    return { playout_us: Math.round((seconds + leadSeconds) * 1e6), playing };
  }

  /** @param {AbortSignal} signal */
  async #receiveToEnd(signal) {
    if (this.#isComplete) return;
    const loader = await this.#loaderPromise;
    await this.download.receiveToEnd(signal);
    this.#isComplete = true;
    loader.onComplete(0, this.download.getPosition().offset_bytes - 1);
  }

  /** Skips the video between the keyframe and the target. @param {AbortSignal} signal */
  async #skipToTarget(signal) {
    if (this.#isAtTarget) return;
    const video = this.#video;
    // The duration is finite once the demuxer has flushed the last frame.
    const hasLastFrame = () => this.#isComplete && Number.isFinite(video.duration);
    const hasTarget = () => this.getBufferedSeconds() >= DECODE_LEAD_SECONDS;
    await waitUntil(() => hasTarget() || hasLastFrame(), signal);
    const time = Math.min(
      this.#options.targetSeconds - this.#keyframeSeconds,
      this.#getBufferedEnd() - DECODE_LEAD_SECONDS,
    );
    const hasSkipped = video.buffered.length > 0 && time > video.buffered.start(0);
    if (hasSkipped) video.currentTime = time;
    this.#isAtTarget = true;
    if (hasSkipped && this.#getStartDelaySeconds() > REPLAN_SECONDS) this.download.requestNewPlan();
    this.#scheduleStart();
  }

  /** Until the relay's clock reaches the position; NaN without a connection. */
  #getStartDelaySeconds() {
    const clockSeconds = (performance.now() - (this.#clockOrigin ?? NaN)) / 1000;
    return this.getPositionSeconds() + DECODE_LEAD_SECONDS - clockSeconds;
  }

  #scheduleStart() {
    clearTimeout(this.#startTimer);
    if (this.#clockOrigin === undefined) return;
    this.#startTimer = this.download.isReceivingBurst()
      ? setTimeout(() => this.#scheduleStart(), BURST_POLL_INTERVAL_MS)
      : setTimeout(() => this.#playVideo(), this.#getStartDelaySeconds() * 1000);
  }

  async #playVideo() {
    try {
      if (this.#shouldPlay && this.#isAtTarget) await this.#video.play();
    } catch (error) {
      const wasPaused = error instanceof DOMException && error.name === "AbortError";
      if (!wasPaused) this.#options.handleFailure(error);
    }
  }
}
