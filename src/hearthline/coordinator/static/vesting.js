// Attributes a key's pending, vested and forfeited totals to the rounds that awarded them.

import { fetchFinal } from "./api.js";

// Yields the entries of `account`, newest first. With `canSkip()`, it continues before `before`.
async function* fetchEntries(account, before, canSkip) {
  let { entries } = account;
  while (entries.length) {
    yield* entries;
    const number = Math.min(entries.at(-1).round_number, canSkip() ? before : Infinity);
    const limit = number > before ? 1000 : 50;
    entries = await fetchFinal(`accounts/${account.key}/entries?before=${number}&limit=${limit}`);
  }
}

// Returns up to `count` entries before round `before`, each with the `parts` of its reward.
// An audit settles the rewards of several rounds together, and the oldest count as vested first.
// So the newest rewards are the pending ones, and a failed audit forfeits those just before it.
export async function fetchAttributedEntries(account, before, count) {
  const page = [];
  let [status, unvestedAmount] = ["pending", account.pending];
  let olderForfeitedAmount = account.forfeited;
  for await (const entry of fetchEntries(account, before, () => !unvestedAmount && !olderForfeitedAmount)) {
    if (entry.forfeited) [status, unvestedAmount] = ["forfeited", entry.forfeited];
    olderForfeitedAmount -= entry.forfeited;
    const vestedAtOnce = entry.transfers
      .filter((transfer) => transfer.released || transfer.audited_round === entry.round_number)
      .reduce((sum, transfer) => sum + transfer.vested, 0);
    const amount = Math.min(unvestedAmount, entry.worker_reward - vestedAtOnce);
    unvestedAmount -= amount;
    const parts = { vested: entry.worker_reward + entry.validator_reward - amount, [status]: amount };
    if (entry.round_number < before && page.push({ ...entry, parts }) === count) break;
  }
  return page;
}
