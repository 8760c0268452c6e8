// Plays one media URL in a video element. A seek replaces the Playback.

import { FrameTimeline } from "./frame_timeline.js";
import { MediaDownload } from "./media_download.js";
import { completeInput, createPushPlayer } from "./push_player.js";
import { waitUntil } from "./timing.js";
import { findPresentationDelay, listTimestamps, selectAudioTrack } from "./transport_stream.js";

// The demuxer and the decoder need this much video past the picture on screen, so the picture runs
// this far behind the stream clock.
const DECODE_LEAD_SECONDS = 0.2;
// About what a new plan costs: a locate, a connection and a startup.
const REPLAN_SECONDS = 1;
// Video that the relay's clock would reach later than this is requested with a new plan.
const MAX_CLOCK_WAIT_SECONDS = 2.5;
// Bounds the video that is requested ahead of the position, at the title's mean rate.
const MAX_PREFETCH_BYTES = 8 * 2 ** 20;
// mpegts.js rounds timestamps to milliseconds.
const TIME_TOLERANCE_SECONDS = 0.002;
const BURST_POLL_INTERVAL_MS = 10;
// After a burst, the picture may start this long before the relay's clock permits it. The guard
// time of a schedule is at most START_GUARD_SECONDS at first, and then grows by 0.4 s a second. So
// a lead costs no guard time if the buffer holds (1 + 0.4) / 0.4 times that lead in addition.
const MAX_CLOCK_LEAD_SECONDS = 0.3;
const START_GUARD_SECONDS = 0.8;
const BUFFER_TO_LEAD_RATIO = 3.5;

/**
 * @typedef {object} PlaybackOptions
 * @property {Title} title
 * @property {number} targetSeconds The first picture to show; not before the stream's keyframe.
 * @property {number} audioTrackIndex
 * @property {import("./relays.js").CallRoute} route
 * @property {(parameters: Record<string, unknown>) => string} buildLocateUrl
 * @property {(startSeconds: number | undefined) => void} handleTimeline Receives the position at
 *   the video's time 0 once the video is at the target, and undefined before the video is emptied.
 * @property {(error: unknown) => void} handleRetry
 * @property {(error: unknown) => void} handleFailure
 */

export class Playback {
  download;
  #video;
  #timeline;
  #options;
  #player;
  #loaderPromise;
  #isAtTarget = false;
  #isComplete = false;
  #shouldPlay = false;
  /** The performance.now() at which the relay's clock read 0. @type {number | undefined} */
  #clockOrigin;
  /** The clock of a plan that is requested or in its startup. @type {number | undefined} */
  #prefetchSeconds;
  /** How far such a plan has put the relay's clock ahead of the picture. */
  #prefetchLeadSeconds = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #startTimer;

  /** @param {HTMLVideoElement} video @param {StreamReply} stream
   * @param {PlaybackOptions} options */
  constructor(video, stream, options) {
    const { player, loaderPromise } = createPushPlayer(video, stream.media_url);
    this.#video = video;
    this.#timeline = new FrameTimeline(stream.position_s);
    this.#options = options;
    this.#player = player;
    this.#loaderPromise = loaderPromise;
    player.on(mpegts.Events.ERROR, (_, detail) => options.handleFailure(new Error(detail)));
    this.download = new MediaDownload(stream, options.route, {
      buildLocateUrl: options.buildLocateUrl,
      getPlayout: () => this.#getPlayout(),
      handleConnection: (clockOrigin) => {
        this.#clockOrigin = clockOrigin;
        this.#scheduleStart();
      },
      handlePackets: async (packets, offset) => {
        selectAudioTrack(packets, options.audioTrackIndex);
        this.#timeline.statedDelay ??= findPresentationDelay(packets);
        for (const timestamps of listTimestamps(packets)) this.#timeline.addTimestamps(timestamps);
        this.#prefetchRequiredFrames();
        (await loaderPromise).onDataArrival(packets, offset);
      },
      handleRetry: options.handleRetry,
    });
  }

  /** On the title's timeline. */
  getPositionSeconds() {
    const { targetSeconds } = this.#options;
    if (!this.#isAtTarget) return targetSeconds;
    return Math.max(targetSeconds, this.#getStartSeconds() + this.#video.currentTime);
  }

  /** The video that has arrived beyond the position. */
  getBufferedSeconds() {
    return this.#getStartSeconds() + this.#getBufferedEnd() - this.getPositionSeconds();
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
    this.#clockOrigin = this.#prefetchSeconds = undefined;
    clearTimeout(this.#startTimer);
    this.#video.pause();
  }

  destroyPlayer() {
    this.stopVideo();
    this.download.discardReply();
    this.#options.handleTimeline(undefined);
    this.#player.destroy();
  }

  /** The position at the video's time 0. */
  #getStartSeconds() {
    return this.#timeline.startSeconds - this.#timeline.presentationDelay;
  }

  /** The position on the decode timeline, which the API and the relay's clock use. */
  #getDecodeSeconds() {
    return this.getPositionSeconds() + this.#timeline.presentationDelay;
  }

  /** The relay's clock; NaN without a connection. */
  #getClockSeconds() {
    return (performance.now() - (this.#clockOrigin ?? NaN)) / 1000;
  }

  /**
   * A relay sends each frame shortly before its clock reaches it. That is too late for a target far
   * past the keyframe, and for frames that are seconds apart, since the browser needs several ahead
   * of the picture. A plan from a later clock delivers the frames before it in its startup.
   */
  #prefetchRequiredFrames() {
    const clockSeconds = this.#getClockSeconds();
    if (!(clockSeconds >= (this.#prefetchSeconds ?? -Infinity))) return;
    this.#prefetchSeconds = undefined;
    const { duration_s: duration, frame_count: frameCount, renditions } = this.#options.title;
    const seconds = this.#getDecodeSeconds();
    const requiredSeconds = Math.min(
      this.#timeline.estimateRequiredTime(seconds, duration / frameCount),
      seconds + (8 * MAX_PREFETCH_BYTES) / renditions[0].mean_rate_bps,
      duration,
    );
    const reachedSeconds = Math.max(clockSeconds, this.#timeline.lastFrameSeconds);
    if (requiredSeconds - reachedSeconds <= MAX_CLOCK_WAIT_SECONDS) return;
    this.#prefetchSeconds = requiredSeconds;
    this.#prefetchLeadSeconds = requiredSeconds - seconds;
    this.download.requestNewPlan();
  }

  #getBufferedEnd() {
    const { buffered } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
  }

  #getPlayout() {
    if (this.#prefetchSeconds !== undefined) {
      return { playout_us: Math.round(this.#prefetchSeconds * 1e6), playing: false };
    }
    const video = this.#video;
    const playing = !video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
    // A plan that starts past the bytes that have arrived needs a high rate.
    const seconds = this.#getDecodeSeconds() + Math.min(0, this.getBufferedSeconds());
    const leadSeconds = Math.max(
      playing ? DECODE_LEAD_SECONDS : 0,
      Math.min(this.#prefetchLeadSeconds, this.#timeline.lastFrameSeconds - seconds),
    );
    return { playout_us: Math.round((seconds + leadSeconds) * 1e6), playing };
  }

  /** @param {AbortSignal} signal */
  async #receiveToEnd(signal) {
    if (this.#isComplete) return;
    const loader = await this.#loaderPromise;
    await this.download.receiveToEnd(signal);
    this.#isComplete = true;
    const size = this.download.getPosition().offset_bytes;
    const lastFrameDuration = this.#options.title.duration_s - this.#timeline.lastFrameSeconds;
    completeInput(this.#player, loader, size, lastFrameDuration);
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
      this.#options.targetSeconds - this.#getStartSeconds(),
      this.#getBufferedEnd() - DECODE_LEAD_SECONDS,
    );
    const firstTime = video.buffered.length > 0 ? video.buffered.start(0) : 0;
    const hasSkipped = time > firstTime + TIME_TOLERANCE_SECONDS;
    // Also without a skip, because a paused video shows no subtitles before its first seek.
    video.currentTime = Math.max(time, firstTime) + TIME_TOLERANCE_SECONDS;
    this.#isAtTarget = true;
    this.#options.handleTimeline(this.#getStartSeconds());
    if (hasSkipped && this.#getStartDelaySeconds() > REPLAN_SECONDS) this.download.requestNewPlan();
    this.#scheduleStart();
  }

  /** Until the relay's clock reaches the position; NaN without a connection. */
  #getStartDelaySeconds() {
    return this.#getDecodeSeconds() + DECODE_LEAD_SECONDS - this.#getClockSeconds();
  }

  #scheduleStart() {
    clearTimeout(this.#startTimer);
    if (this.#clockOrigin === undefined) return;
    const delay = this.#getStartDelaySeconds();
    const mayLead = this.download.hasBurst() && delay > 0 && delay <= MAX_CLOCK_LEAD_SECONDS;
    const lacksVideo =
      mayLead && this.getBufferedSeconds() < START_GUARD_SECONDS + BUFFER_TO_LEAD_RATIO * delay;
    this.#startTimer =
      this.download.isReceivingBurst() || lacksVideo
        ? setTimeout(() => this.#scheduleStart(), BURST_POLL_INTERVAL_MS)
        : setTimeout(() => this.#playVideo(), mayLead ? 0 : delay * 1000);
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
