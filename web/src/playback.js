// Plays one media URL in a video element with mpegts.js. A seek replaces the Playback.

import { MediaDownload } from "./media_download.js";

// The demuxer and the decoder need this much video past the picture on screen, so the picture runs
// this far behind the stream clock.
const DECODE_LEAD_SECONDS = 0.2;

/** @typedef {InstanceType<typeof mpegts.BaseLoader>} Loader */

/**
 * Creates a player that makes no requests. It receives its bytes through the returned loader.
 * @param {HTMLVideoElement} video @param {string} url
 */
function createPushPlayer(video, url) {
  /** @type {(loader: Loader) => void} */
  let resolveLoader;
  /** @type {Promise<Loader>} */
  const loaderPromise = new Promise((resolve) => (resolveLoader = resolve));
  class PushLoader extends mpegts.BaseLoader {
    constructor() {
      super("push-loader");
    }
    open() {
      resolveLoader(this);
    }
    abort() {}
  }
  const player = mpegts.createPlayer(
    { type: "mpegts", url },
    {
      customLoader: PushLoader,
      enableStashBuffer: false,
      lazyLoad: false,
      autoCleanupSourceBuffer: true,
      autoCleanupMaxBackwardDuration: 30,
      autoCleanupMinBackwardDuration: 15,
    },
  );
  player.attachMediaElement(video);
  player.load();
  return { player, loaderPromise };
}

/**
 * @typedef {object} PlaybackListener
 * @property {(error: unknown) => void} handleRetry
 * @property {(error: unknown) => void} handleFailure
 */

export class Playback {
  download;
  #isComplete = false;
  #video;
  #startSeconds;
  #listener;
  #player;
  #loaderPromise;
  #connection = new AbortController();

  /** @param {HTMLVideoElement} video @param {StreamReply} stream
   * @param {PlaybackListener} listener */
  constructor(video, stream, listener) {
    const { player, loaderPromise } = createPushPlayer(video, stream.media_url);
    this.#video = video;
    this.#startSeconds = stream.position_s;
    this.#listener = listener;
    this.#player = player;
    this.#loaderPromise = loaderPromise;
    player.on(mpegts.Events.ERROR, (_, detail) => listener.handleFailure(new Error(detail)));
    this.download = new MediaDownload(stream.media_url, {
      getPlayout: () => {
        const playing = !video.paused && video.readyState >= video.HAVE_FUTURE_DATA;
        const seconds = this.getPositionSeconds() + (playing ? DECODE_LEAD_SECONDS : 0);
        return { playout_us: Math.round(seconds * 1e6), playing };
      },
      handleConnection: (clockSeconds) => this.#playAtClock(clockSeconds),
      handlePackets: async (bytes, offset) => (await loaderPromise).onDataArrival(bytes, offset),
      handleRetry: listener.handleRetry,
    });
  }

  /** On the title's timeline. */
  getPositionSeconds() {
    return this.#startSeconds + this.#video.currentTime;
  }

  /** Starts or resumes the download, and with it the video. */
  async startDownload() {
    this.#connection.abort();
    const { signal } = (this.#connection = new AbortController());
    try {
      const loader = await this.#loaderPromise;
      if (this.#isComplete || this.#video.played.length > 0) this.#playVideo(signal);
      if (this.#isComplete) return;
      await this.download.receiveToEnd(signal);
      this.#isComplete = true;
      loader.onComplete(0, this.download.getPosition().offset_bytes - 1);
      this.#playVideo(signal);
    } catch (error) {
      if (!signal.aborted) this.#listener.handleFailure(error);
    }
  }

  /** Stops the video until the clock of a new plan reaches its position. */
  recoverFromStall() {
    if (this.#isComplete) return;
    this.#video.pause();
    this.download.requestNewPlan();
  }

  stopDownload() {
    this.#connection.abort();
    this.#video.pause();
  }

  destroyPlayer() {
    this.stopDownload();
    this.#player.destroy();
  }

  /** Plays once the stream clock reaches the position. @param {number} clockSeconds */
  #playAtClock(clockSeconds) {
    const { signal } = this.#connection;
    const delaySeconds = this.getPositionSeconds() + DECODE_LEAD_SECONDS - clockSeconds;
    setTimeout(() => this.#playVideo(signal), Math.max(0, delaySeconds) * 1000);
  }

  /** @param {AbortSignal} signal */
  async #playVideo(signal) {
    try {
      if (!signal.aborted) await this.#video.play();
    } catch (error) {
      const wasPaused = error instanceof DOMException && error.name === "AbortError";
      if (!wasPaused) this.#listener.handleFailure(error);
    }
  }
}
