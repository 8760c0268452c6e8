// Sends requests to a controller that works, starting with the one that served the page.
//
// Requests are not hedged, because two attempts of a locate would both follow their redirects and
// displace each other on the relay. Health checks are hedged instead; see journal/viewer-page.md.

import { ApiError, checkResponse, hasReason, isFault } from "./api.js";
import { retryOperation, sleepFor } from "./timing.js";

export const HEALTH_CHECK_INTERVAL_MS = 500;
const HEALTH_CHECK_TIMEOUT_MS = 2000;
// One round trip of the slowest supported path, with a retransmission.
const HEDGE_DELAY_MS = 400;
const REQUEST_TIMEOUT_MS = 8000;
// A controller's limit for all headers.
const MAX_TOKEN_LENGTH = 16 * 1024;

const PAGE_BASE_URL = new URL(".", location.href).href;
let baseUrls = [PAGE_BASE_URL];
let currentUrl = PAGE_BASE_URL;
/** Dispatches "change" when currentUrl changes. */
const selectionEvents = new EventTarget();
/** @type {Promise<void> | undefined} */
let pendingSelection;

/** Learns the other controllers. Retries until it succeeds. */
export async function discoverControllers() {
  const { signal } = new AbortController();
  const reply = await retryOperation(() => fetchJson("v1/controllers"), isFault, signal).catch(
    () => ({ urls: [] }),
  );
  const urls = reply.urls.map((/** @type {string} */ url) => `${url}/`);
  baseUrls = [...new Set([PAGE_BASE_URL, ...urls])];
}

/**
 * Selects the first controller that passes a health check, and keeps the current one if none does.
 * @param {(url: string) => boolean} isPreferred The others are checked after HEDGE_DELAY_MS.
 */
async function selectController(isPreferred) {
  const selection = new AbortController();
  const signal = AbortSignal.any([selection.signal, AbortSignal.timeout(HEALTH_CHECK_TIMEOUT_MS)]);
  const checks = baseUrls.map(async (url) => {
    if (!isPreferred(url)) await sleepFor(HEDGE_DELAY_MS, signal);
    await checkResponse(await fetch(`${url}healthz`, { signal, cache: "no-store" }));
    return url;
  });
  const selectedUrl = await Promise.any(checks).catch(() => currentUrl);
  selection.abort();
  if (selectedUrl === currentUrl) return;
  currentUrl = selectedUrl;
  selectionEvents.dispatchEvent(new Event("change"));
}

/** Concurrent requests share one selection. @param {(url: string) => boolean} isPreferred */
function startSelection(isPreferred) {
  if (baseUrls.length === 1) return undefined;
  pendingSelection ??= selectController(isPreferred).finally(() => (pendingSelection = undefined));
  return pendingSelection;
}

/**
 * Makes one attempt, which is aborted if another controller is selected before the response.
 * Throws an ApiError for a controller's error status, but not for that of a redirect's target.
 * @param {string} path @param {RequestOptions} options
 */
export async function sendRequest(path, { signal, holdMs = 0, ...options }) {
  const baseUrl = currentUrl;
  const attempt = new AbortController();
  const abortAttempt = () => attempt.abort();
  selectionEvents.addEventListener("change", abortAttempt);
  const timer = setInterval(
    () => startSelection((url) => url === baseUrl),
    holdMs + HEALTH_CHECK_INTERVAL_MS,
  );
  try {
    const response = await fetch(baseUrl + path, {
      ...options,
      cache: "no-store",
      signal: AbortSignal.any([signal, attempt.signal]),
    });
    if (!response.redirected) await checkResponse(response);
    return response;
  } catch (error) {
    if (isFault(error) && !signal.aborted && baseUrl === currentUrl) {
      await startSelection((url) => url !== baseUrl);
    }
    throw error;
  } finally {
    clearInterval(timer);
    selectionEvents.removeEventListener("change", abortAttempt);
  }
}

/**
 * @typedef {object} CallOptions
 * @property {string} [method]
 * @property {Record<string, string>} [headers]
 * @property {object} [body]
 * @property {string | null} [token]
 * @property {AbortSignal} [signal]
 * @property {boolean} [keepalive]
 * @property {number} [holdMs] As in RequestOptions.
 * @property {(error: unknown) => void} [handleAttemptError]
 * @property {{sendRequest: typeof sendRequest}} [route] Chooses each attempt's server.
 */

/**
 * Repeats the request for up to REQUEST_TIMEOUT_MS after faults, and with a `route` also after
 * overload. That timeout does not apply to a body that `readResponse` leaves unread.
 * @template Value
 * @param {string} path @param {CallOptions} options
 * @param {(response: Response) => Promise<Value>} readResponse
 */
export async function fetchWithRetries(path, options, readResponse) {
  const { body, token, signal: callerSignal, handleAttemptError, route, ...fetchOptions } = options;
  // fetch() would reject such a header with the TypeError of a network failure.
  if (token && /\p{Control}/u.test(token)) {
    throw new ApiError(401, { detail: "the token has a control character" });
  }
  const tokenBytes = new TextEncoder().encode(token ?? "");
  // A controller can reset the connection of such a request before its reply is read.
  if (tokenBytes.length > MAX_TOKEN_LENGTH) {
    throw new ApiError(401, { detail: `the token has over ${MAX_TOKEN_LENGTH} bytes` });
  }
  const headers = new Headers(options.headers);
  if (body) headers.set("Content-Type", "application/json");
  // fetch() sends each character of a header as one byte.
  if (token) headers.set("Authorization", `Bearer ${String.fromCharCode(...tokenBytes)}`);
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), REQUEST_TIMEOUT_MS);
  const signal = callerSignal ? AbortSignal.any([callerSignal, timeout.signal]) : timeout.signal;
  const request = { ...fetchOptions, headers, body: body && JSON.stringify(body), signal };
  async function sendAttempt() {
    try {
      return await readResponse(await (route ?? { sendRequest }).sendRequest(path, request));
    } catch (error) {
      handleAttemptError?.(error);
      throw error;
    }
  }
  const shouldRetry = (/** @type {unknown} */ error) =>
    isFault(error) || (route !== undefined && hasReason(error, "overloaded"));
  return retryOperation(sendAttempt, shouldRetry, signal).finally(() => clearTimeout(timer));
}

/** Returns the response's body. @param {string} path @param {CallOptions} options */
export function fetchText(path, options = {}) {
  return fetchWithRetries(path, options, (response) => response.text());
}

/** As fetchText. @param {string} path @param {CallOptions} options @returns {Promise<any>} */
export async function fetchJson(path, options = {}) {
  return JSON.parse((await fetchText(path, options)) || "null");
}
