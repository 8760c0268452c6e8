// An mpegts.js player whose bytes come from the page.

import { createVideoTerminator } from "./transport_stream.js";

/** @typedef {InstanceType<typeof mpegts.BaseLoader>} Loader */

/** @param {ReturnType<typeof mpegts.createPlayer>} player */
function getTransmuxingController(player) {
  return /** @type {any} */ (player)._player_engine._transmuxer._controller;
}

/**
 * mpegts.js sends a new video format's initialization segment ahead of up to two frames of the
 * former format, which the browser then drops. This delays it until those have been sent, for which
 * the remuxer needs the time of the new format's keyframe.
 * @param {any} controller
 */
function orderFormatChanges({ _demuxer: demuxer, _remuxer: remuxer }) {
  const { onTrackMetadata, parseH264Payload } = demuxer;
  /** @type {unknown} */
  let pendingMetadata;
  demuxer.onTrackMetadata = (/** @type {string} */ type, /** @type {unknown} */ metadata) => {
    if (type === "video" && remuxer._videoMeta) pendingMetadata = metadata;
    else onTrackMetadata(type, metadata);
  };
  demuxer.parseH264Payload = (/** @type {unknown[]} */ ...values) => {
    parseH264Payload.apply(demuxer, values);
    if (!pendingMetadata) return;
    const track = demuxer.video_track_;
    if (remuxer._videoStashedLastSample) {
      track.samples.unshift(remuxer._videoStashedLastSample);
      track.length += remuxer._videoStashedLastSample.length;
      remuxer._videoStashedLastSample = null;
    }
    remuxer.remux(null, track); // Stashes the keyframe.
    onTrackMetadata("video", pendingMetadata);
    pendingMetadata = undefined;
  };
}

/**
 * mpegts.js does the same with AAC frames, and the browser then fails to decode them. It also
 * compares each frame with the first format instead of the current one, so it misses a change back.
 * @param {any} controller
 */
function orderAudioFormatChanges({ _demuxer: demuxer, _remuxer: remuxer }) {
  const { dispatchAudioInitSegment } = demuxer;
  demuxer.dispatchAudioInitSegment = (/** @type {any} */ sample) => {
    if (remuxer._audioMeta && sample.codec === "aac") {
      // A forced remux ignores the stashed frame if the track is empty.
      const track = demuxer.audio_track_;
      const stashedSample = remuxer._audioStashedLastSample;
      if (stashedSample && track.samples.length === 0) {
        track.samples.push(stashedSample);
        track.length += stashedSample.length;
        remuxer._audioStashedLastSample = null;
      }
      remuxer._remuxAudio(track, true);
      demuxer.audio_metadata_ = { ...sample.data, codec: "aac" };
    }
    dispatchAudioInitSegment.call(demuxer, sample);
  };
}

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
      const controller = getTransmuxingController(player);
      const setUpDemuxer = controller._setupTSDemuxerRemuxer;
      controller._setupTSDemuxerRemuxer = (/** @type {unknown} */ probeData) => {
        setUpDemuxer.call(controller, probeData);
        orderFormatChanges(controller);
        orderAudioFormatChanges(controller);
      };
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
  const controller = getTransmuxingController(player);
  const remuxer = controller._remuxer;
  if (remuxer?._videoMeta) {
    remuxer._videoMeta.refSampleDuration = 1000 * lastFrameDuration;
    remuxer._remuxVideo(controller._demuxer.video_track_, true);
  }
  loader.onComplete(0, size - 1);
}
