// Plays one media URL in a video element with mpegts.js. A seek replaces the Playback.

import { MediaDownload } from "./media_download.js";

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
      getPlayout: () => ({
        playout_us: Math.round(this.getPositionSeconds() * 1e6),
        playing: video.readyState >= video.HAVE_FUTURE_DATA,
      }),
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
      if (this.#isComplete || this.#video.played.length > 0) this.#playAtClock(Infinity);
      if (this.#isComplete) return;
      await this.download.receiveToEnd(signal);
      this.#isComplete = true;
      loader.onComplete(0, this.download.getPosition().offset_bytes - 1);
    } catch (error) {
      if (!signal.aborted) this.#listener.handleFailure(error);
    }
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
    const playVideo = async () => {
      try {
        if (!signal.aborted) await this.#video.play();
      } catch (error) {
        if (!signal.aborted) this.#listener.handleFailure(error);
      }
    };
    setTimeout(playVideo, Math.max(0, this.getPositionSeconds() - clockSeconds) * 1000);
  }
}
