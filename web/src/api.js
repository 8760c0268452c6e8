// The API's paths and errors. Paths are relative, so the pages work below a proxy's prefix.

// After these, the same request can succeed at once. A proxy's error page has no reason.
const FAULT_REASONS = ["not_leader", "store_unavailable", "node_unavailable", "unavailable", ""];

/** A problem response of the API. */
export class ApiError extends Error {
  /** @param {number} status
   * @param {{reason?: string, detail?: string, outcome?: string}} problem
   * @param {number} retryAfterMs The least delay before the request is repeated. */
  constructor(status, problem, retryAfterMs = 0) {
    super(problem.detail ?? `HTTP status ${status}`);
    this.status = status;
    this.reason = problem.reason ?? "";
    this.outcome = problem.outcome;
    this.retryAfterMs = retryAfterMs;
  }
}

/** Throws an ApiError unless `response` succeeded. @param {Response} response */
export async function checkResponse(response) {
  if (response.ok) return;
  const problem = await response.json().catch(() => ({}));
  // Another server can take such a request at once.
  const isLocalFault = problem.reason === "not_leader";
  const retryAfterSeconds = isLocalFault ? 0 : Number(response.headers.get("Retry-After")) || 0;
  throw new ApiError(response.status, problem, retryAfterSeconds * 1000);
}

/** Whether a request got no response, or was aborted or timed out. @param {unknown} error */
export function isNetworkError(error) {
  // fetch() reports a network failure as a TypeError.
  if (error instanceof TypeError) return true;
  return error instanceof DOMException && ["AbortError", "TimeoutError"].includes(error.name);
}

/** Whether the network or a node failed, as opposed to a refusal. @param {unknown} error */
export function isFault(error) {
  if (!(error instanceof ApiError)) return isNetworkError(error);
  return error.status >= 500 && FAULT_REASONS.includes(error.reason);
}

/** Whether a later attempt can succeed. @param {unknown} error */
export function isTransient(error) {
  if (!(error instanceof ApiError)) return isNetworkError(error);
  return error.status >= 500 && error.reason !== "title_damaged";
}

/** @param {unknown} error @param {string[]} reasons */
export function hasReason(error, ...reasons) {
  return error instanceof ApiError && reasons.includes(error.reason);
}

/** @param {unknown} error */
export function isUnauthorized(error) {
  return error instanceof ApiError && error.status === 401;
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  if (isNetworkError(error)) return "the service does not answer";
  return error instanceof Error ? error.message : String(error);
}

/**
 * Omits empty and undefined parameters.
 * @param {string} path @param {Record<string, unknown>} parameters
 */
export function buildUrl(path, parameters) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (value !== undefined && value !== "") query.set(name, String(value));
  }
  return `${path}?${query}`;
}

/** @param {string} titleId */
export function getTitlePath(titleId) {
  return `v1/titles/${encodeURIComponent(titleId)}`;
}
