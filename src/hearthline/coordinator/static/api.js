// Requests to the coordinator that served the page.

const REQUEST_TIMEOUT_MS = 10000;

export const LOSS_SCALE = 1e9;

// Returns null for `not_found`, and throws for every other refusal.
export async function fetchJson(path) {
  const response = await fetch(`v1/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (response.ok) return body;
  if (body.code === "not_found") return null;
  throw new Error(body.message);
}
