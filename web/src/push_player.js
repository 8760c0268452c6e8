// An mpegts.js player whose bytes come from the page.

/** @typedef {InstanceType<typeof mpegts.BaseLoader>} Loader */

/**
 * Creates a player that makes no requests. It receives its bytes through the returned loader.
 * @param {HTMLVideoElement} video @param {string} url
 */
export function createPushPlayer(video, url) {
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
