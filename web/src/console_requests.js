// Operator requests, and how the console shows their failures.

import { ApiError, getErrorMessage } from "./api.js";
import { fetchJson } from "./controllers.js";
import { getElement, takeSessionParameter } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;

/** @param {string} url @param {AbortSignal} viewSignal */
export function fetchAsOperator(url, viewSignal) {
  const signal = AbortSignal.any([viewSignal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
  return fetchJson(url, { token: takeSessionParameter("token"), signal });
}

/**
 * Returns false if the operator must sign in.
 * @param {() => Promise<void>} action @param {AbortSignal} signal
 */
export async function runAndShowError(action, signal) {
  let message = "";
  let isAuthorized = true;
  try {
    await action();
  } catch (error) {
    isAuthorized = !(error instanceof ApiError && [401, 403].includes(error.status));
    if (isAuthorized || takeSessionParameter("token")) {
      message = `The view could not be updated: ${getErrorMessage(error)}`;
    }
  }
  if (!signal.aborted) {
    getElement("p", "error").textContent = message;
    getElement("form", "sign-in").hidden = isAuthorized;
    getElement("div", "views").hidden = !isAuthorized;
  }
  return isAuthorized;
}

/** @param {string} url @param {(reply: any) => void} showReply @param {AbortSignal} signal */
export async function pollUrl(url, showReply, signal) {
  const updateView = async () => {
    if (!document.hidden) showReply(await fetchAsOperator(url, signal));
  };
  while (!signal.aborted && (await runAndShowError(updateView, signal))) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}
