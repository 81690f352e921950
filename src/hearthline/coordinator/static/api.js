// Requests to the coordinator that served the page.

const REQUEST_TIMEOUT_MS = 10000;

export const LOSS_SCALE = 1e9;

// Returns the body, or null for `not_found`, and the pool ID. Throws for every other refusal.
export async function fetchWithPoolId(path) {
  // A cached round could belong to an earlier pool at the same URL.
  const options = { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  const response = await fetch(`v1/${path}`, options);
  const body = await response.json();
  if (!response.ok && body.code !== "not_found") throw new Error(body.message);
  return [response.ok ? body : null, response.headers.get("Hearthline-Pool")];
}

export async function fetchJson(path) {
  return (await fetchWithPoolId(path))[0];
}
