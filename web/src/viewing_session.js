// What both players do with the API in one viewing: the play request, heartbeats and the release.

import { hasReason, isTransient } from "./api.js";
import { PlaybackReport } from "./playback_report.js";
import { StreamClient } from "./stream_client.js";

export const MAX_WAIT_SECONDS = 120;
const HEARTBEAT_INTERVAL_MS = 3000;
// After these a new stream continues from the same position. For example, a browser delays the
// heartbeats of a paused tab in the background until the controller releases its stream.
export const RESTART_REASONS = ["unknown_stream", "stale_playback", "switch_unresolved"];

/**
 * @typedef {object} SessionOptions
 * @property {Title} title
 * @property {ViewerIdentity} identity
 * @property {number} positionSeconds
 * @property {number} audioTrackIndex
 * @property {(stream: StreamReply) => void} handleStart
 * @property {import("./playback.js").PlaybackOptions["handleTimeline"]} handleTimeline
 * @property {(isBelowLowestRendition: boolean) => void} handleSlowConnection
 * @property {(error: unknown) => void} handleFailure The owner must call releaseStream.
 */

export class ViewingSession {
  isPaused = false;
  report = new PlaybackReport();
  /** A time of performance.now(), while the stream is queued. @type {number | undefined} */
  queueDeadline;
  /** Why the present wait continues. @type {unknown} */
  retryError;

  /** @protected */
  options;
  /** @protected */
  client = new StreamClient();
  /** @protected */
  lifetime = new AbortController();

  /** @param {SessionOptions} options */
  constructor(options) {
    this.options = options;
    const timer = setInterval(() => this.sendHeartbeat(), HEARTBEAT_INTERVAL_MS);
    this.lifetime.signal.onabort = () => clearInterval(timer);
  }

  releaseStream() {
    this.lifetime.abort();
    this.report.endWait();
    this.client.releaseStream(this.report.takeTotals());
  }

  /**
   * Resolves when the stream is admitted. `client` then replaces the previous one and its stream.
   * @protected @param {StreamClient} client @param {object} fields Of the play request.
   */
  async admitStream(client, fields) {
    const { token, ...identity } = this.options.identity;
    const body = { ...identity, title: this.options.title.id, ...fields };
    const handleQueued = (/** @type {number} */ waitSeconds) => {
      this.queueDeadline = performance.now() + waitSeconds * 1000;
      this.report.cancelWait();
    };
    const stream = await client.requestStream(body, token, handleQueued, this.lifetime.signal);
    if (this.queueDeadline) this.report.startWait("startup_s");
    this.queueDeadline = undefined;
    if (client !== this.client) this.client.releaseStream(this.report.takeTotals());
    this.client = client;
    return stream;
  }

  /**
   * Receives the reply to each heartbeat, or undefined if the stream has ended.
   * @protected @type {((stream: StreamReply | undefined) => void) | undefined}
   */
  handleHeartbeat;

  /** @protected */
  async sendHeartbeat() {
    const client = this.client;
    const isCurrent = () => client === this.client && !this.lifetime.signal.aborted;
    try {
      const stream = await client.sendHeartbeat(this.report.takeTotals());
      if (stream && isCurrent()) this.handleHeartbeat?.(stream);
    } catch (error) {
      // Playback does not depend on a controller, and the next call restarts a released stream.
      if (isTransient(error) || !isCurrent()) return;
      if (hasReason(error, ...RESTART_REASONS)) this.handleHeartbeat?.(undefined);
      else this.options.handleFailure(error);
    }
  }
}
