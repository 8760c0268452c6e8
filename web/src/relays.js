// Sends a stream's calls to relays, and to a controller only if those have failed.

import { ApiError, buildUrl, checkResponse, hasReason, isFault, isNetworkError } from "./api.js";
import { fetchJson, HEALTH_CHECK_INTERVAL_MS, sendRequest } from "./controllers.js";
import { retryOperation } from "./timing.js";

// The handshakes and a request on the slowest supported path, with one retransmission.
const HEALTH_CHECK_TIMEOUT_MS = 600;
// Outlasts a call's retries, so that a call cannot return to a relay that has failed it.
const HOLD_DOWN_MS = 10_000;
const MEDIA_PATH = "v1/media/";

/** The base URLs of the region's relays, in this page's random order. @type {string[]} */
let regionUrls = [];
/** Likewise, of its fallback regions. @type {string[]} */
let fallbackUrls = [];
/** By base URL, the performance.now() of a relay's last failure. @type {Map<string, number>} */
const failureTimes = new Map();

/**
 * Learns the relays of `region`, and connects to the one that gets the next play. A play does not
 * wait for this. Never rejects.
 * @param {string | undefined} region @param {AbortSignal} signal
 */
export async function discoverRelays(region, signal) {
  regionUrls = fallbackUrls = [];
  const listRelays = () => fetchJson(buildUrl("v1/relays", { region }), { signal });
  const reply = await retryOperation(listRelays, isFault, signal).catch(() => ({ relays: [] }));
  if (signal.aborted) return;
  regionUrls = shuffleBaseUrls(reply.relays);
  fallbackUrls = shuffleBaseUrls(reply.fallback_relays ?? []);
  new CallRoute().preconnectToRelay();
}

/** @param {{url: string}[]} relays */
function shuffleBaseUrls(relays) {
  /** @type {string[]} */
  const urls = [];
  for (const { url } of relays) {
    urls.splice(Math.floor(Math.random() * (urls.length + 1)), 0, `${url}/`);
  }
  return urls;
}

/** @param {string} baseUrl */
function isUsable(baseUrl) {
  return performance.now() - (failureTimes.get(baseUrl) ?? -Infinity) > HOLD_DOWN_MS;
}

/** Whether a relay has answered a call with the media response. @param {Response} response */
export function hasMedia(response) {
  return response.headers.has("Content-Location");
}

/**
 * As sendRequest. The attempt is aborted if the relay fails a health check before the response.
 * @param {string} baseUrl @param {string} path @param {RequestOptions} options
 */
async function sendToRelay(baseUrl, path, { signal, holdMs = 0, ...options }) {
  const attempt = new AbortController();
  let isPending = true;
  async function checkHealth() {
    const timeout = AbortSignal.timeout(HEALTH_CHECK_TIMEOUT_MS);
    await fetch(`${baseUrl}healthz`, { signal: timeout, cache: "no-store" }).catch(() => {
      if (isPending) attempt.abort();
    });
  }
  const timer = setInterval(checkHealth, holdMs + HEALTH_CHECK_INTERVAL_MS);
  try {
    const response = await fetch(baseUrl + path, {
      ...options,
      cache: "no-store",
      signal: AbortSignal.any([signal, attempt.signal]),
    });
    if (!response.redirected && !hasMedia(response)) await checkResponse(response);
    return response;
  } catch (error) {
    // A proxy's error page has no reason.
    const isUnreachable =
      isNetworkError(error) ||
      (error instanceof ApiError && error.status >= 500 && hasReason(error, "not_leader", ""));
    if (isUnreachable && !signal.aborted) failureTimes.set(baseUrl, performance.now());
    throw error;
  } finally {
    isPending = false;
    clearInterval(timer);
  }
}

/** @param {string[]} urls */
function addFallbackRelay(urls) {
  const otherUrls = fallbackUrls.filter((url) => isUsable(url) && !urls.includes(url));
  return [...urls, ...otherUrls.slice(0, 1)];
}

/**
 * Where the calls of one stream go: its relay, its backup relay, a relay of a fallback region if
 * there is one, and then a controller.
 */
export class CallRoute {
  #relayUrls = addFallbackRelay(regionUrls.filter(isUsable).slice(0, 2));

  /** Makes one attempt, as sendRequest. @param {string} path @param {RequestOptions} options */
  sendRequest(path, options) {
    const baseUrl = this.#relayUrls.find(isUsable);
    return baseUrl ? sendToRelay(baseUrl, path, options) : sendRequest(path, options);
  }

  /**
   * Directs later calls to the relay of `mediaUrl`. fetch() hides the fields of a redirect, so
   * without `backupUrl`, another relay of the region redirects a failover.
   * @param {string} mediaUrl @param {string | null | undefined} backupUrl
   */
  setRelays(mediaUrl, backupUrl) {
    const baseUrl = mediaUrl.slice(0, mediaUrl.lastIndexOf(MEDIA_PATH));
    const otherUrls = backupUrl
      ? [`${backupUrl}/`]
      : [...this.#relayUrls, ...regionUrls].filter((url) => url !== baseUrl && isUsable(url));
    this.#relayUrls = addFallbackRelay([baseUrl, ...otherUrls.slice(0, 1)]);
  }

  /** The media connection has failed, so the next call goes to the backup relay. */
  reportRelayFailure() {
    failureTimes.set(this.#relayUrls[0], performance.now());
  }

  /** Starts the handshakes with the relay that gets the next call. */
  preconnectToRelay() {
    const href = this.#relayUrls.find(isUsable);
    if (!href) return;
    const link = document.createElement("link");
    Object.assign(link, { rel: "preconnect", href, crossOrigin: "anonymous" });
    document.head.appendChild(link).remove();
  }
}
