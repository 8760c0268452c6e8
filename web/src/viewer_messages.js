// Explains failures and waits to viewers, who do not know the API's terms.

import {
  ApiError,
  getErrorMessage,
  hasReason,
  isFault,
  isTransient,
  isUnauthorized,
} from "./api.js";
import { formatDuration } from "./format.js";

// Above the startup time on the slowest supported path.
const LONG_WAIT_SECONDS = 4;

const FULL = "The service is full in your area. Please try again in a few minutes.";
const UNAVAILABLE = "The service is not available at the moment. Please try again shortly.";
const NO_CAPACITY_TO_CONTINUE =
  "The network has lost capacity. Playback will continue from here automatically.";

/** @type {Record<string, string | undefined>} */
const MESSAGES_BY_REASON = {
  no_capacity: FULL,
  no_backup: FULL,
  no_cpu_time: FULL,
  queue_full: FULL,
  queue_timeout: FULL,
  region_closed: "The service is closed in your area at the moment. Please try again later.",
  quota_exceeded: "Too many titles are playing on your connection. Stop one and try again.",
  unknown_title: "This title is not available.",
  title_taken_down: "This title is no longer available.",
  title_not_yet_available: "This title is not available yet.",
  title_expired: "The period in which this title may be shown has ended.",
  outside_territory: "For legal reasons, this title cannot be shown where you are.",
  not_entitled: "Your account does not include this title.",
  title_damaged: "This title is damaged and cannot be played. Please try again later.",
  position_past_end: "This title has been replaced by a shorter version. Please reload the page.",
  stream_taken_down: "The broadcaster has ended this stream.",
  unknown_region: "The service is not offered in your area.",
  buffer_too_small: "This title cannot be played in a browser.",
};

/** @param {unknown} error */
export function explainError(error) {
  const message = error instanceof ApiError ? MESSAGES_BY_REASON[error.reason] : undefined;
  if (message) return message;
  if (isUnauthorized(error)) return "Please sign in to watch this title.";
  return isTransient(error) ? UNAVAILABLE : `Playback failed: ${getErrorMessage(error)}`;
}

/** Empty unless the viewer waits.
 * @param {import("./viewing_session.js").ViewingSession} session */
export function explainWait({ queueDeadline, report, retryError }) {
  if (queueDeadline) {
    const wait = formatDuration(Math.max(0, Math.ceil((queueDeadline - performance.now()) / 1000)));
    return (
      `The service is busy, so you are in the queue. The wait is at most ${wait} for an answer, ` +
      "which may be that there is still no room."
    );
  }
  const waitSeconds = report.getWaitSeconds();
  if (waitSeconds === undefined) return "";
  if (!navigator.onLine) return "You are offline. Playback will continue when you reconnect.";
  if (retryError) return isFault(retryError) ? "Reconnecting…" : NO_CAPACITY_TO_CONTINUE;
  if (waitSeconds > LONG_WAIT_SECONDS) return "The service is slow to respond. Still trying…";
  // A resume from the buffer is over before a message could be read.
  return waitSeconds > 0.1 ? "Loading…" : "";
}

/** @param {boolean} isBelowLowestRendition */
export function explainSlowConnection(isBelowLowestRendition) {
  return isBelowLowestRendition
    ? "Your connection is too slow for this title, even at the lowest quality."
    : "Your connection is slow, so the quality is being reduced.";
}

/** @param {unknown} error */
export function explainSubtitleError(error) {
  if (hasReason(error, "title_expired", "outside_territory", "not_entitled")) {
    return `The subtitles could not be loaded. ${explainError(error)}`;
  }
  const remedy = isUnauthorized(error) ? "Please sign in again." : "Select them again to retry.";
  return `The subtitles could not be loaded. ${remedy}`;
}
