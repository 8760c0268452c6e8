// The timestamps that a playback has received.
//
// The API and the relay's clock use the decode timeline, whose 0 is the first frame's DTS. The
// viewer and the subtitles use the position, whose 0 is that frame's PTS. Times here are in seconds
// on the decode timeline.

const TIMESTAMP_PERIOD_SECONDS = 2 ** 33 / 90000;
// The range of a title's first PTS; see docs/media-formats.md.
const MIN_FIRST_PTS_SECONDS = 1.4;
const FIRST_PTS_RANGE_SECONDS = 1;
// The demuxer, the decoder's threads and the renderer together hold up to this many frames.
const PIPELINE_FRAME_COUNT = 12;

/** The difference of two timestamps, of which one may have wrapped. @param {number} seconds */
function unwrapDifference(seconds) {
  return seconds - TIMESTAMP_PERIOD_SECONDS * Math.round(seconds / TIMESTAMP_PERIOD_SECONDS);
}

/**
 * The PTS minus the DTS of the first frame of a title that does not state it. Every keyframe has
 * the same difference at a constant frame rate; at a variable one, it is derived from the range of
 * the first PTS.
 * @param {PesTimestamps} keyframe @param {number} keyframeSeconds
 */
function computePresentationDelay({ pts, dts }, keyframeSeconds) {
  const delay = unwrapDifference(pts - dts);
  if (keyframeSeconds === 0) return delay;
  const minDelay = Math.max(0, unwrapDifference(MIN_FIRST_PTS_SECONDS - (dts - keyframeSeconds)));
  return delay >= minDelay && delay <= minDelay + FIRST_PTS_RANGE_SECONDS ? delay : minDelay;
}

export class FrameTimeline {
  /** A decode time minus the position that is shown then. */
  presentationDelay = 0;
  /** That value, if the media has stated it. @type {number | undefined} */
  statedDelay;
  /** At the video element's time 0: the earliest timestamp of either track. */
  startSeconds;
  /** The DTS of the latest frame. */
  lastFrameSeconds;
  /** The latest timestamp of either track. */
  #endSeconds;
  /** @type {number | undefined} */
  #lastDts;
  /** Of the latest frames. @type {number[]} */
  #decodeTimes = [];

  /** @param {number} keyframeSeconds The decode time of the playback's first frame. */
  constructor(keyframeSeconds) {
    this.startSeconds = this.lastFrameSeconds = this.#endSeconds = keyframeSeconds;
  }

  /** @param {PesTimestamps} timestamps */
  addTimestamps(timestamps) {
    if (this.#lastDts === undefined) {
      this.presentationDelay =
        this.statedDelay ?? computePresentationDelay(timestamps, this.lastFrameSeconds);
    }
    const lastDts = (this.#lastDts ??= timestamps.dts);
    const ptsSeconds = this.lastFrameSeconds + unwrapDifference(timestamps.pts - lastDts);
    this.startSeconds = Math.min(this.startSeconds, ptsSeconds);
    this.#endSeconds = Math.max(this.#endSeconds, ptsSeconds);
    if (!timestamps.isVideo) return;
    this.lastFrameSeconds += unwrapDifference(timestamps.dts - lastDts);
    this.#lastDts = timestamps.dts;
    this.#decodeTimes = [...this.#decodeTimes, this.lastFrameSeconds].slice(-PIPELINE_FRAME_COUNT);
  }

  /**
   * Estimates the decode time of the last frame that the browser needs to play at `seconds`.
   * Returns `seconds` if that frame has arrived.
   * @param {number} seconds @param {number} meanInterval Between the title's frames.
   */
  estimateRequiredTime(seconds, meanInterval) {
    const times = this.#decodeTimes;
    const missingCount = PIPELINE_FRAME_COUNT - times.filter((time) => time > seconds).length;
    if (missingCount === 0) return seconds;
    // The shorter of two intervals, because a single gap does not predict more.
    const [first, second, third] = times.slice(-3);
    const interval = third === undefined ? meanInterval : Math.min(second - first, third - second);
    return Math.max(seconds, this.#endSeconds) + missingCount * interval;
  }
}
