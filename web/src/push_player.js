// An mpegts.js player whose bytes come from the page.

import { createVideoTerminator } from "./transport_stream.js";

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

/**
 * Ends the input after `size` bytes. mpegts.js by itself drops the last frame if that states no
 * length or has arrived alone, and has no public call that flushes it.
 * @param {ReturnType<typeof mpegts.createPlayer>} player
 * @param {Loader} loader @param {number} size
 * @param {number} lastFrameDuration In seconds. Used if no other frame precedes that one.
 */
export function completeInput(player, loader, size, lastFrameDuration) {
  loader.onDataArrival(createVideoTerminator(), size);
  const controller = /** @type {any} */ (player)._player_engine._transmuxer._controller;
  const remuxer = controller._remuxer;
  if (remuxer?._videoMeta) {
    remuxer._videoMeta.refSampleDuration = 1000 * lastFrameDuration;
    remuxer._remuxVideo(controller._demuxer.video_track_, true);
  }
  loader.onComplete(0, size - 1);
}
