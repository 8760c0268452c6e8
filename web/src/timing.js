// Delays and retries.

import { ApiError } from "./api.js";

const MAX_RETRY_DELAY_MS = 1000;
const POLL_INTERVAL_MS = 20;

/** Rejects when `signal` aborts. @param {number} delayMs @param {AbortSignal} signal */
export async function sleepFor(delayMs, signal) {
  signal.throwIfAborted();
  await new Promise((resolve) => {
    const finishDelay = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", finishDelay);
      resolve(undefined);
    };
    const timer = setTimeout(finishDelay, delayMs);
    signal.addEventListener("abort", finishDelay);
  });
  signal.throwIfAborted();
}

/** Rejects when `signal` aborts. @param {() => boolean} condition @param {AbortSignal} signal */
export async function waitUntil(condition, signal) {
  while (!condition()) await sleepFor(POLL_INTERVAL_MS, signal);
}

/** The bound of the delay that follows one with the bound `delayMs`. @param {number} delayMs */
export function increaseRetryDelay(delayMs) {
  return Math.min(2 * delayMs + 50, MAX_RETRY_DELAY_MS);
}

/**
 * Waits for the Retry-After of `error` and a random time of up to `maxJitterMs`. That bound is at
 * least Retry-After, so that clients that were refused together do not return together.
 * @param {unknown} error @param {number} maxJitterMs @param {AbortSignal} signal
 */
export function sleepBeforeRetry(error, maxJitterMs, signal) {
  const minDelayMs = error instanceof ApiError ? error.retryAfterMs : 0;
  return sleepFor(minDelayMs + Math.random() * Math.max(maxJitterMs, minDelayMs), signal);
}

/**
 * Repeats `operation` until it succeeds, `shouldRetry` returns false or `signal` aborts.
 * @template Value
 * @param {() => Promise<Value>} operation
 * @param {(error: unknown) => boolean} shouldRetry @param {AbortSignal} signal
 */
export async function retryOperation(operation, shouldRetry, signal) {
  for (let delayMs = 0; ; delayMs = increaseRetryDelay(delayMs)) {
    try {
      return await operation();
    } catch (error) {
      if (signal.aborted || !shouldRetry(error)) throw error;
      await sleepBeforeRetry(error, delayMs, signal).catch(() => Promise.reject(error));
    }
  }
}
