// The video element and its controls, for one title.

import { ApiError } from "./api.js";
import { getElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { StreamSession } from "./stream_session.js";
import { SubtitleMenu } from "./subtitles.js";
import { explainError } from "./viewer_messages.js";

const REFRESH_INTERVAL_MS = 200;
// After these a new stream continues from the same position. For example, a browser delays the
// heartbeats of a paused tab in the background until the controller releases its stream.
const RESTART_REASONS = ["unknown_stream", "stale_playback", "switch_unresolved"];

const container = getElement("div", "player");
const video = getElement("video", "video");
const playButton = getElement("button", "play");
const seekBar = getElement("input", "seek");

/** @typedef {{region?: string, viewer?: string, token: string | null}} ViewerIdentity */

export class PlayerView {
  #title;
  #identity;
  #subtitles;
  /** @type {StreamSession | undefined} */
  #session;
  /** Where a new stream starts. */
  #positionSeconds = 0;
  #isDragging = false;
  #getMessage = () => "";

  /** @param {Title} title @param {ViewerIdentity} identity @param {AbortSignal} signal */
  constructor(title, identity, signal) {
    this.#title = title;
    this.#identity = identity;
    this.#subtitles = new SubtitleMenu(getElement("select", "subtitles"), video, title);
    if (title.synthetic) this.#getMessage = () => "This test title has no picture or sound.";
    playButton.disabled = title.synthetic;
    seekBar.max = String(Math.ceil(title.duration_s) - 1);
    this.#bindControls();
    this.#refreshControls();
    const timer = setInterval(() => this.#refreshControls(), REFRESH_INTERVAL_MS);
    addEventListener("pagehide", () => this.#stopSession(), { signal });
    signal.addEventListener("abort", () => {
      clearInterval(timer);
      this.#stopSession();
    });
  }

  #bindControls() {
    playButton.onclick = () => this.#togglePlayback();
    video.onclick = () => playButton.click();
    navigator.mediaSession.setActionHandler("play", () => this.#session?.setPaused(false));
    navigator.mediaSession.setActionHandler("pause", () => this.#session?.setPaused(true));
    video.onended = () => {
      this.#stopSession();
      this.#positionSeconds = 0;
    };
    video.onerror = () => this.#handleFailure(new Error(video.error?.message));
    seekBar.oninput = () => (this.#isDragging = true);
    seekBar.onchange = () => {
      this.#isDragging = false;
      this.#positionSeconds = seekBar.valueAsNumber;
      this.#session?.seekToPosition(this.#positionSeconds);
    };
    const volumeBar = getElement("input", "volume");
    volumeBar.oninput = () => (video.volume = volumeBar.valueAsNumber);
    getElement("button", "fullscreen").onclick = () =>
      document.fullscreenElement ? document.exitFullscreen() : container.requestFullscreen();
  }

  #togglePlayback() {
    if (!this.#session) this.#startSession();
    else if (this.#session.playback) this.#session.setPaused(!this.#session.isPaused);
    else this.#stopSession();
    this.#refreshControls();
  }

  #startSession() {
    this.#showWhileWaiting("Loading…");
    this.#session = new StreamSession(video, {
      handleQueued: (waitSeconds) => this.#showCountdown(performance.now() + waitSeconds * 1000),
      handleStart: (positionSeconds) => {
        this.#subtitles.setStartPosition(positionSeconds);
        this.#showWhileWaiting("Loading…");
      },
      handleRetry: (error) => {
        const isSuspended = error instanceof ApiError && error.reason === "suspended";
        this.#showWhileWaiting(isSuspended ? explainError(error) : "Reconnecting…");
      },
      handleFailure: (error) => this.#handleFailure(error),
    });
    const { token, ...identity } = this.#identity;
    const request = { ...identity, title: this.#title.id, position_s: this.#positionSeconds };
    this.#session.requestStream(request, token);
  }

  #stopSession(message = "") {
    const position = this.#session?.playback?.getPositionSeconds() ?? this.#positionSeconds;
    this.#positionSeconds = Math.min(position, Number(seekBar.max));
    this.#session?.releaseStream();
    this.#session = undefined;
    this.#getMessage = () => message;
  }

  /** @param {unknown} error */
  #handleFailure(error) {
    const hasPlayed = video.played.length > 0;
    this.#stopSession(explainError(error));
    if (hasPlayed && error instanceof ApiError && RESTART_REASONS.includes(error.reason)) {
      this.#startSession();
    }
  }

  /** @param {string} message */
  #showWhileWaiting(message) {
    this.#getMessage = () => (video.readyState < video.HAVE_FUTURE_DATA ? message : "");
  }

  /** @param {number} deadline A time of performance.now(). */
  #showCountdown(deadline) {
    this.#getMessage = () => {
      const wait = formatDuration(Math.max(0, Math.ceil((deadline - performance.now()) / 1000)));
      return `The service is busy, so you are in the queue. The wait is at most ${wait}.`;
    };
  }

  #refreshControls() {
    const playback = this.#session?.playback;
    if (!this.#isDragging) {
      seekBar.valueAsNumber = Math.floor(playback?.getPositionSeconds() ?? this.#positionSeconds);
    }
    const times = [seekBar.valueAsNumber, this.#title.duration_s];
    getElement("span", "time").textContent = times.map(formatDuration).join(" / ");
    getElement("span", "quality").hidden = !playback?.download.rendition;
    const activeLabel = playback ? "Pause" : "Cancel";
    playButton.textContent = this.#session && !this.#session.isPaused ? activeLabel : "Play";
    // A screen reader announces every assignment.
    const message = getElement("p", "message");
    if (message.textContent !== this.#getMessage()) message.textContent = this.#getMessage();
  }
}
