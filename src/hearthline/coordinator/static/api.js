// Requests to the coordinator that served the page.

const REQUEST_TIMEOUT_MS = 10000;
const MAX_CACHED_RESPONSE_COUNT = 300;

export const LOSS_SCALE = 1e9;

const finalResponses = new Map();

export class UnreachableError extends Error {}

// Returns the body, or null for `not_found`, and the pool ID. Throws for every other refusal.
export async function fetchWithPoolId(path) {
  // A round in the browser's cache could belong to an earlier pool at the same URL.
  const options = { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  let response, body;
  try {
    response = await fetch(`v1/${path}`, options);
    body = await response.json(); // fails for the error page of a reverse proxy
  } catch {
    throw new UnreachableError("The coordinator does not answer.");
  }
  if (response.status >= 500 || response.status === 429) {
    throw new UnreachableError(`The coordinator is unavailable: ${body.message}.`);
  }
  if (!response.ok && body.code !== "not_found") throw new Error(body.message);
  return [response.ok ? body : null, response.headers.get("Hearthline-Pool")];
}

export async function fetchJson(path) {
  return (await fetchWithPoolId(path))[0];
}

// Like `fetchJson`, for a `path` about rounds that are final. The response is cached.
export async function fetchFinal(path) {
  if (finalResponses.has(path)) return finalResponses.get(path);
  const body = await fetchJson(path);
  if (finalResponses.size >= MAX_CACHED_RESPONSE_COUNT) clearResponseCache();
  finalResponses.set(path, body);
  return body;
}

export function clearResponseCache() {
  finalResponses.clear();
}
