// One viewing of a title in a browser that lacks Media Source Extensions and plays HLS itself.
//
// The cluster infers seeks and pauses from the segment requests. Such a browser can stop at a
// relay's failure, or wait for a silent one for minutes, so the page then replaces the stream.

import { ApiError } from "./api.js";
import { StreamClient } from "./stream_client.js";
import { MAX_WAIT_SECONDS, ViewingSession } from "./viewing_session.js";

// A shorter wait can be that of a seek, whose stream has no connection until its plan arrives.
const MIN_RESTART_WAIT_SECONDS = 2;
// The pause event of a failure can precede its error event by this much.
const ERROR_EVENT_DELAY_MS = 200;

/** @param {HTMLVideoElement} video */
export function needsNativeHls(video) {
  return !("MediaSource" in window) && video.canPlayType("application/vnd.apple.mpegurl") !== "";
}

export class NativeHlsSession extends ViewingSession {
  #video;
  #audioTrackIndex;
  /** Where the next source starts, until the video has it. @type {number | undefined} */
  #targetSeconds;
  /** Absent until the first admission. @type {string | undefined} */
  #streamId;
  // False until a restart has played, so that restarts cannot loop.
  #canRestart = false;

  /** @param {HTMLVideoElement} video
   * @param {import("./viewing_session.js").SessionOptions} options */
  constructor(video, options) {
    super(options);
    this.#video = video;
    this.#audioTrackIndex = options.audioTrackIndex;
    this.#targetSeconds = options.positionSeconds;
    const { signal } = this.lifetime;
    video.addEventListener("loadedmetadata", () => this.#handleMetadata(), { signal });
    video.addEventListener("waiting", () => this.#handleStall(), { signal });
    video.addEventListener("playing", () => this.#handlePlaying(), { signal });
    video.addEventListener("error", () => this.#handleError(), { signal });
    const adoptPauseState = () => setTimeout(() => this.#adoptPauseState(), ERROR_EVENT_DELAY_MS);
    video.addEventListener("pause", adoptPauseState, { signal });
    video.addEventListener("play", adoptPauseState, { signal });
    this.handleHeartbeat = this.#checkStream.bind(this);
    // Chromium follows a redirect to another relay only with this attribute.
    video.crossOrigin = "anonymous";
    // Safari plays later only if the element was loaded during the viewer's click.
    video.load();
    this.#startStream();
  }

  isAdmitted() {
    return this.#streamId !== undefined;
  }

  getPositionSeconds() {
    return this.#targetSeconds ?? this.#video.currentTime;
  }

  /** @param {boolean} isPaused */
  setPaused(isPaused) {
    if (isPaused === this.isPaused) return;
    this.isPaused = isPaused;
    this.#canRestart = true;
    if (isPaused) this.report.endWait();
    if (this.#targetSeconds === undefined) this.#applyPauseState();
  }

  /** @param {number} seconds */
  seekToPosition(seconds) {
    this.#canRestart = true;
    if (!this.isPaused) this.report.startWait("startup_s");
    if (this.#targetSeconds === undefined) this.#video.currentTime = seconds;
    else this.#targetSeconds = seconds;
  }

  /** @param {number} index */
  setAudioTrack(index) {
    this.#audioTrackIndex = index;
    const { audioTracks = [] } = this.#video;
    for (const [trackIndex, track] of Array.from(audioTracks).entries()) {
      track.enabled = trackIndex === index;
    }
  }

  releaseStream() {
    super.releaseStream();
    this.#removeSource();
  }

  #removeSource() {
    this.options.handleTimeline(undefined);
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  async #startStream() {
    this.#targetSeconds = this.getPositionSeconds();
    this.#canRestart = false;
    if (this.isAdmitted()) this.#removeSource();
    else this.report.startWait("startup_s");
    try {
      const stream = await this.admitStream(new StreamClient(), {
        format: "hls",
        position_s: this.#targetSeconds,
        max_wait_s: MAX_WAIT_SECONDS,
        replaces_stream: this.#streamId,
      });
      this.#streamId = stream.id;
      this.#video.preload = "auto";
      this.#video.src = stream.manifest_url;
      this.options.handleStart(stream);
    } catch (error) {
      if (!this.lifetime.signal.aborted) this.options.handleFailure(error);
    }
  }

  #handleMetadata() {
    if (this.#targetSeconds === undefined) return;
    this.#video.currentTime = this.#targetSeconds;
    this.#targetSeconds = undefined;
    this.setAudioTrack(this.#audioTrackIndex);
    this.options.handleTimeline(0);
    this.#applyPauseState();
  }

  /** The system's own controls can pause the video. So does an error, which is no command. */
  #adoptPauseState() {
    const hasSource = !this.lifetime.signal.aborted && this.#targetSeconds === undefined;
    if (hasSource && !this.#video.error) this.setPaused(this.#video.paused);
  }

  #applyPauseState() {
    if (this.isPaused) return this.#video.pause();
    this.#video.play().catch((error) => {
      // The error event handles a source that fails.
      if (error.name === "NotAllowedError") this.setPaused(true);
    });
  }

  #handlePlaying() {
    this.report.endWait();
    this.retryError = undefined;
    this.#canRestart = true;
  }

  #handleStall() {
    if (!this.isPaused && this.report.getWaitSeconds() === undefined) {
      this.report.startWait("stall_s");
    }
  }

  #handleError() {
    this.#handleStall();
    // Only its reply tells a failed relay from a takedown, which a new stream must not evade.
    this.sendHeartbeat();
  }

  /** @param {StreamReply | undefined} stream Undefined if it has ended. */
  #checkStream(stream) {
    const isSuspended = stream?.state === "suspended";
    this.retryError = isSuspended ? new ApiError(503, { reason: "suspended" }) : undefined;
    const isWaiting = (this.report.getWaitSeconds() ?? 0) >= MIN_RESTART_WAIT_SECONDS;
    const { error } = this.#video;
    if (isSuspended || !(error || (isWaiting && !stream?.connected))) return;
    if (this.#canRestart) this.#startStream();
    else if (error) this.options.handleFailure(new Error(error.message));
  }
}
