// Operator requests, and how the console shows their failures and the age of their figures.

import { ApiError, getErrorMessage, isUnauthorized } from "./api.js";
import { fetchJson } from "./controllers.js";
import { getElement, takeSessionParameter } from "./dom.js";
import { formatDuration } from "./format.js";
import { sleepFor } from "./timing.js";

const POLL_INTERVAL_MS = 1000;
const MAX_FRESH_AGE_MS = 4000;

/** @param {string} url @param {import("./controllers.js").CallOptions} options */
export async function fetchAsOperator(url, options) {
  const token = takeSessionParameter("token");
  try {
    return await fetchJson(url, { ...options, token });
  } catch (error) {
    // A pasted token can have invisible characters.
    if (!isUnauthorized(error) || !/[^ -~]/.test(token ?? "")) throw error;
    throw new ApiError(401, { detail: "the token has a character that is not printable ASCII" });
  }
}

/** @param {boolean} isAuthorized @param {string} message */
export function showRequestState(isAuthorized, message) {
  getElement("p", "error").textContent = message;
  getElement("form", "sign-in").hidden = isAuthorized;
  getElement("div", "views").hidden = !isAuthorized;
}

/** The token is the only header that can be too large. @param {unknown} error */
export function isTokenRefusal(error) {
  return isUnauthorized(error) || (error instanceof ApiError && error.status === 431);
}

/**
 * Returns false if the operator must sign in.
 * @param {() => Promise<unknown>} action @param {AbortSignal} signal
 */
export async function runAndShowError(action, signal) {
  let message = "";
  let isAuthorized = true;
  try {
    await action();
  } catch (error) {
    isAuthorized = !isTokenRefusal(error);
    const summary = isAuthorized ? "The view could not be updated" : "The token was refused";
    message = `${summary}: ${getErrorMessage(error)}`;
  }
  if (!signal.aborted) showRequestState(isAuthorized, message);
  return isAuthorized;
}

/** @param {number | undefined} updateTime A time of Date.now(), which counts a suspension too. */
function showAge(updateTime) {
  const ageMs = updateTime === undefined ? 0 : Date.now() - updateTime;
  const isStale = ageMs > MAX_FRESH_AGE_MS;
  const age = ageMs < 60000 ? `${Math.floor(ageMs / 1000)} s` : formatDuration(ageMs / 1000);
  const text = isStale ? `Out of date: last updated ${age} ago` : `Updated ${age} ago`;
  getElement("span", "age").textContent = updateTime === undefined ? "" : text;
  document.body.classList.toggle("stale", isStale);
}

/** @param {() => Promise<void>} updateView @param {AbortSignal} signal */
export async function pollView(updateView, signal) {
  /** @type {number | undefined} */
  let updateTime;
  const timer = setInterval(() => showAge(updateTime), POLL_INTERVAL_MS / 2);
  signal.addEventListener("abort", () => {
    clearInterval(timer);
    showAge(undefined);
  });
  async function refreshView() {
    await updateView();
    showAge((updateTime = Date.now()));
  }
  while (!signal.aborted && (document.hidden || (await runAndShowError(refreshView, signal)))) {
    await sleepFor(POLL_INTERVAL_MS, signal).catch(() => {});
  }
}
