// Explains failures to viewers, who do not know the API's terms.

import { ApiError, getErrorMessage } from "./api.js";

const FULL = "The service is full in your area. Please try again in a few minutes.";
const UNAVAILABLE = "The service is not available at the moment. Please try again shortly.";

/** @type {Record<string, string | undefined>} */
const MESSAGES_BY_REASON = {
  no_capacity: FULL,
  no_backup: FULL,
  no_cpu_time: FULL,
  queue_full: FULL,
  queue_timeout: FULL,
  region_closed: "The service is closed in your area at the moment. Please try again later.",
  suspended: "The network has lost capacity. Playback will continue from here automatically.",
  quota_exceeded: "Too many titles are playing on your connection. Stop one and try again.",
  unknown_title: "This title is not available.",
  unknown_region: "The service is not offered in your area.",
  buffer_too_small: "This title cannot be played in a browser.",
};

/** @param {unknown} error */
export function explainError(error) {
  if (error instanceof ApiError) {
    if (error.status === 401 || error.status === 403) return "Please sign in to watch this title.";
    return MESSAGES_BY_REASON[error.reason] ?? (error.status >= 500 ? UNAVAILABLE : error.message);
  }
  // fetch() reports a network failure as a TypeError.
  return error instanceof TypeError ? UNAVAILABLE : `Playback failed: ${getErrorMessage(error)}`;
}
