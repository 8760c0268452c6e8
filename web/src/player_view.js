// The video element and its controls, for one title.

import { getTitlePath } from "./api.js";
import { fillAudioMenu } from "./audio_menu.js";
import { getBookmarkKey, loadBookmark, saveBookmark } from "./bookmarks.js";
import { fetchJson } from "./controllers.js";
import { getElement } from "./dom.js";
import { NativeHlsSession, needsNativeHls } from "./native_hls_session.js";
import { SeekBar } from "./seek_bar.js";
import { StreamSession } from "./stream_session.js";
import { SubtitleMenu } from "./subtitles.js";
import {
  explainError,
  explainSlowConnection,
  explainSubtitleError,
  explainWait,
} from "./viewer_messages.js";

const REFRESH_INTERVAL_MS = 200;
const NOTICE_DURATION_MS = 10000;

const container = getElement("div", "player");
const video = getElement("video", "video");
const playButton = getElement("button", "play");

export class PlayerView {
  #title;
  #identity;
  #seekBar;
  #audioMenu;
  #subtitles;
  /** @type {StreamSession | NativeHlsSession | undefined} */
  #session;
  /** Where a new session starts. */
  #positionSeconds;
  /** Why there is no session. */
  #stopMessage = "";
  #notice = { text: "", endTime: 0 };
  #bookmarkKey;
  #savedBookmark = "";

  /** @param {Title} title @param {ViewerIdentity} identity @param {AbortSignal} signal */
  constructor(title, identity, signal) {
    this.#title = title;
    this.#identity = identity;
    this.#bookmarkKey = getBookmarkKey(title.id, identity);
    const bookmark = loadBookmark(this.#bookmarkKey);
    this.#seekBar = new SeekBar(title.duration_s, (seconds) => {
      this.#positionSeconds = seconds;
      this.#session?.seekToPosition(seconds);
      this.#refreshControls(); // The bookmark must not lag the time that the seek bar shows.
    });
    this.#positionSeconds = this.#seekBar.clampPosition(bookmark.positionSeconds);
    this.#audioMenu = fillAudioMenu(title, bookmark.audio);
    this.#subtitles = new SubtitleMenu(title, identity.token, bookmark.subtitles, (error) =>
      this.#showNotice(explainSubtitleError(error)),
    );
    if (title.synthetic) this.#stopMessage = "This test title has no picture or sound.";
    playButton.disabled = title.synthetic;
    this.#bindControls();
    this.#savedBookmark = JSON.stringify(this.#createBookmark());
    this.#refreshControls();

    const timer = setInterval(() => this.#refreshControls(), REFRESH_INTERVAL_MS);
    addEventListener("pagehide", () => this.#stopSession(), { signal });
    signal.addEventListener("abort", () => {
      clearInterval(timer);
      this.#stopSession();
      this.#subtitles.removeTrack();
      if (document.fullscreenElement) document.exitFullscreen();
    });
  }

  #bindControls() {
    let hasClickStarted = false;
    playButton.onclick = video.onclick = ({ detail: clickCount }) => {
      // The second click of a double click would cancel what the first has started.
      if (playButton.disabled || (clickCount > 1 && hasClickStarted)) return;
      hasClickStarted = !this.#session;
      this.#togglePlayback();
    };
    navigator.mediaSession.setActionHandler("play", () => this.#session?.setPaused(false));
    navigator.mediaSession.setActionHandler("pause", () => this.#session?.setPaused(true));
    video.onended = () => {
      this.#stopSession();
      this.#positionSeconds = 0;
      this.#refreshControls();
    };
    this.#audioMenu.onchange = () => this.#session?.setAudioTrack(this.#audioMenu.selectedIndex);
    getElement("button", "full-quality").onclick = () =>
      this.#getOwnPlayer()?.setRateLimit(undefined);
    const volumeBar = getElement("input", "volume");
    volumeBar.oninput = () => (video.volume = volumeBar.valueAsNumber);
    getElement("button", "fullscreen").onclick = () =>
      document.fullscreenElement ? document.exitFullscreen() : container.requestFullscreen();
  }

  #togglePlayback() {
    if (!this.#session) this.#startSession();
    else if (this.#canPause()) this.#session.setPaused(!this.#session.isPaused);
    else this.#stopSession();
    this.#refreshControls();
  }

  #canPause() {
    return Boolean(this.#session?.isAdmitted() && !this.#session.queueDeadline);
  }

  /** Only the page's own player knows the rendition and limits the rate. */
  #getOwnPlayer() {
    return this.#session instanceof StreamSession ? this.#session : undefined;
  }

  #startSession() {
    this.#stopMessage = "";
    const Session = needsNativeHls(video) ? NativeHlsSession : StreamSession;
    this.#session = new Session(video, {
      title: this.#title,
      identity: this.#identity,
      positionSeconds: this.#positionSeconds,
      audioTrackIndex: Math.max(0, this.#audioMenu.selectedIndex),
      handleStart: (stream) => {
        this.#subtitles.setVersion(stream.title_version);
        if (stream.title_version !== this.#title.version) this.#reloadTitle(stream.title_version);
      },
      handleTimeline: (startSeconds) => {
        // Until the target, the video shows the keyframe before it.
        video.classList.toggle("has-picture", startSeconds !== undefined);
        this.#subtitles.setStartSeconds(startSeconds);
      },
      handleSlowConnection: (isTooSlow) => this.#showNotice(explainSlowConnection(isTooSlow)),
      handleFailure: (error) => this.#stopSession(explainError(error)),
    });
  }

  /** Adopts the duration and the tracks of a version that has replaced the page's.
   * @param {string} version */
  async #reloadTitle(version) {
    const session = this.#session;
    /** @type {Title | undefined} */
    const title = await fetchJson(getTitlePath(this.#title.id)).catch(() => undefined);
    if (!session || session !== this.#session || title?.version !== version) return;
    const audioIndex = Math.max(0, this.#audioMenu.selectedIndex);
    Object.assign(this.#title, title); // The session and the subtitle menu share it.
    this.#seekBar.setDuration(title.duration_s);
    this.#subtitles.fillMenu(this.#subtitles.getLanguage());
    fillAudioMenu(title, this.#audioMenu.value);
    const newIndex = Math.max(0, this.#audioMenu.selectedIndex);
    if (newIndex !== audioIndex) session.setAudioTrack(newIndex);
  }

  #stopSession(message = "") {
    if (!this.#session) return;
    this.#positionSeconds = this.#seekBar.clampPosition(this.#getPositionSeconds());
    this.#session.releaseStream();
    this.#session = undefined;
    this.#stopMessage = message;
    this.#refreshControls();
  }

  #getPositionSeconds() {
    return this.#session?.getPositionSeconds() ?? this.#positionSeconds;
  }

  /** @param {string} text */
  #showNotice(text) {
    this.#notice = { text, endTime: performance.now() + NOTICE_DURATION_MS };
  }

  #createBookmark() {
    return {
      positionSeconds: Math.floor(this.#getPositionSeconds()),
      audio: this.#audioMenu.value,
      subtitles: this.#subtitles.getLanguage(),
    };
  }

  #refreshControls() {
    const session = this.#session;
    this.#seekBar.showPosition(this.#getPositionSeconds());
    getElement("span", "quality").hidden = !this.#getOwnPlayer()?.playback?.download.rendition;
    getElement("button", "full-quality").hidden = !this.#getOwnPlayer()?.rateLimit;
    const activeLabel = session?.isPaused ? "Play" : "Pause";
    playButton.textContent = !session ? "Play" : this.#canPause() ? activeLabel : "Cancel";

    const notice = performance.now() < this.#notice.endTime ? this.#notice.text : "";
    const text = [session ? explainWait(session) : this.#stopMessage, notice].join(" ").trim();
    // A screen reader announces every assignment.
    const message = getElement("p", "message");
    if (message.textContent !== text) message.textContent = text;

    // An idle tab must not overwrite the bookmark of a playing one.
    const bookmark = this.#createBookmark();
    if (JSON.stringify(bookmark) === this.#savedBookmark) return;
    this.#savedBookmark = JSON.stringify(bookmark);
    saveBookmark(this.#bookmarkKey, bookmark);
  }
}
