// Requests to the controller that served the page.

/** A problem response of the API. */
export class ApiError extends Error {
  /** @param {number} status @param {{reason?: string, detail?: string}} problem */
  constructor(status, problem) {
    super(problem.detail ?? `HTTP status ${status}`);
    this.status = status;
    this.reason = problem.reason ?? "";
  }
}

/** Throws an ApiError unless `response` succeeded. @param {Response} response */
export async function checkResponse(response) {
  if (!response.ok) throw new ApiError(response.status, await response.json().catch(() => ({})));
}

/** @param {unknown} error */
export function getErrorMessage(error) {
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
  return `/v1/titles/${encodeURIComponent(titleId)}`;
}

/**
 * @param {string} url
 * @param {Omit<RequestInit, "body"> & {body?: object, token?: string | null}} options
 * @returns {Promise<any>}
 */
export async function fetchJson(url, { body, token, ...options } = {}) {
  const headers = new Headers(options.headers);
  if (body) headers.set("Content-Type", "application/json");
  if (token) headers.set("Authorization", `Bearer ${token}`);
  const response = await fetch(url, { ...options, headers, body: body && JSON.stringify(body) });
  await checkResponse(response);
  return response.status === 204 ? null : response.json();
}
