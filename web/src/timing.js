// Delays and retries.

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

/** The delay before the retry that follows one after `delayMs`. @param {number} delayMs */
export function increaseRetryDelay(delayMs) {
  return Math.min(2 * delayMs + 50, MAX_RETRY_DELAY_MS);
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
      await sleepFor(delayMs, signal).catch(() => Promise.reject(error));
    }
  }
}
