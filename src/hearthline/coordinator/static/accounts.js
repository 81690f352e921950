// The view of one worker or validator key.

import { fetchFinal, fetchJson } from "./api.js";
import {
  createDefinitions, createElement, createNote, createPageLinks, createPlaceholder,
  createRoundLink, createSection, createTable, formatValue,
} from "./elements.js";
import { describeStake } from "./ledger.js";
import {
  describeTransfer, describeUpdate, describeValidator, explainZero, fetchUpdateKeys, getGain, linkKeys,
} from "./results.js";
import { isRoundLost } from "./rounds.js";
import { fetchAttributedEntries } from "./vesting.js";

const PAGE_SIZE = 25;
const MAX_GAP_ROW_COUNT = 10; // of consecutive missed rounds; a link leads to the earlier ones
const SENT_PREFIX_LENGTH = 3;
const UNKNOWN_KEY = "No final round has this key. A new worker appears here once its first round is "
  + "final. Otherwise, compare the key with the one that `hearthline rewards` prints.";
const REFUSED_ADDRESS = "The payout address does not match the pool's current format. Pay is carried "
  + "forward until the owner sets another with `hearthline payout-address`.";
const VESTING_ORDER = "An audit settles several rounds' rewards together; the oldest count as vested first.";

// A private key can look like a public one. Only a key that the pool lists may leave the page.
export async function findKeys(prefix) {
  const keys = await fetchJson(`keys?prefix=${prefix.slice(0, SENT_PREFIX_LENGTH)}`);
  return keys.filter((key) => key.startsWith(prefix));
}

export function createUnresolvedKeyView(keys) {
  if (keys.length === 0) return [createSection("Unknown key", createPlaceholder(UNKNOWN_KEY))];
  const rows = keys.map((key) => [createElement("a", { href: `#${key}`, class: "key" }, key)]);
  return [createSection("Several keys match", createTable(["Key"], rows))];
}

export async function createAccountView(status, key, before) {
  const [account, parameters] = await Promise.all([`accounts/${key}`, "parameters"].map(fetchJson));
  const runningKeys = account.stake && await fetchJson("running-validators");
  const entries = await fetchAttributedEntries(account, Number(before ?? Infinity), PAGE_SIZE + 1);
  const shownEntries = addMissedRounds(entries, Math.min(account.last_round + 1, before ?? Infinity));
  const rows = await Promise.all(shownEntries.map((entry) => fetchEntryRow(status, account, entry)));
  const summary = createElement("dl", {}, ...createDefinitions({
    [`Balance after round ${account.last_round}`]: account.balance,
    Pending: account.pending,
    Vested: account.vested,
    Forfeited: account.forfeited,
    Deferred: account.deferred,
    Settled: account.paid,
    Owed: Math.max(0, account.vested - account.paid),
    "Payout address": account.payout_address?.address,
    ...!account.stake && { Vetted: account.is_vetted ? "yes" : "not yet" },
    ...account.stake && {
      [`Stake (${describeStake(key, account.stake, status, parameters, runningKeys)})`]: account.stake.amount,
    },
  }));
  const table = createTable(["Round", "Reward", "Refund", "Deferred", "Released", "Status", "Held-out gain", "Why"], rows);
  return [
    createSection(account.stake ? "Validator" : "Worker", createElement("p", { class: "key" }, key), summary,
      account.is_address_refused ? createElement("p", { class: "warning" }, REFUSED_ADDRESS) : ""),
    createSection(
      "History",
      entries.some((entry) => entry.worker_reward) ? createNote(VESTING_ORDER) : "",
      table || createPlaceholder("No final round yet."),
      createPageLinks({
        Newest: before && key,
        Older: entries.length > PAGE_SIZE && `${key}/${entries.at(-2).round_number}`,
      }),
    ),
  ];
}

// Returns a page of `entries`, which precede round `end`, with an empty one for each missed round.
// Rounds before the key's first one are listed only while they are recent, as in `hearthline rewards`.
function addMissedRounds(entries, end) {
  const page = [];
  const addRounds = (first, last) => {
    for (let number = last; number >= first; number--) {
      page.push({ round_number: number, worker_reward: 0, validator_reward: 0, transfers: [], parts: {} });
    }
  };
  let next = end;
  for (const entry of entries.slice(0, PAGE_SIZE)) {
    const first = Math.max(entry.round_number + 1, next - MAX_GAP_ROW_COUNT);
    addRounds(first, next - 1);
    if (first > entry.round_number + 1) page.push({ gap: [entry.round_number + 1, first - 1] });
    page.push(entry);
    next = entry.round_number;
  }
  if (entries.length <= PAGE_SIZE) addRounds(Math.max(1, end - MAX_GAP_ROW_COUNT), next - 1);
  return page;
}

function createRewardStatus(parts) {
  const amounts = Object.entries(parts).filter(([, amount]) => amount);
  const lines = amounts.map(([status, amount]) => createElement(
    "div", { class: `status ${status}` }, amounts.length > 1 ? `${formatValue(amount)} ${status}` : status));
  return lines.length ? createElement("div", {}, ...lines) : null;
}

async function fetchEntryRow(status, { key, stake }, entry) {
  if (entry.gap) {
    const link = createElement("a", { href: `#${key}/${entry.gap[1] + 1}` }, entry.gap.join("–"));
    return [link, 0, ...Array(5).fill(null), "Further missed rounds."];
  }
  const number = entry.round_number;
  if (isRoundLost(status, number)) return [createRoundLink(number), 0, ...Array(5).fill(null), "Lost in a restore."];
  const [update, validator] = await Promise.all([
    fetchFinal(`rounds/${number}/updates/${key}`),
    stake && fetchFinal(`rounds/${number}/validators/${key}`),
  ]);
  const updateKeys = validator && await fetchUpdateKeys(number, [validator]);
  const header = validator && await fetchFinal(`rounds/${number}`);
  const [refund, released] = ["refunded", "released"]
    .map((name) => entry.transfers.reduce((sum, transfer) => sum + (transfer[name] ?? 0), 0));
  const explanation = (update?.deferral_reason || update?.no_weight_reason)
    && await fetchFinal(`rounds/${number}/updates/${key}/explanation`);
  const isAbsent = !update && (!stake || entry.transfers.length > 0);
  const absence = isAbsent && await fetchFinal(`rounds/${number}/updates/${key}/absence`);
  const reasons = [
    isAbsent && "No commitment.",
    absence?.explanation,
    stake && !validator && "Not drawn.",
    explanation || (update && `Update ${describeUpdate(update)}.`),
    update?.zero_reason && explainZero(update.zero_reason),
    validator && `As a validator: ${describeValidator(validator, updateKeys, header)}.`,
    ...entry.transfers.map(describeTransfer),
  ];
  return [
    createRoundLink(number),
    entry.worker_reward - refund - released + entry.validator_reward,
    refund || null,
    update?.deferred_reward || null,
    released || null,
    createRewardStatus(entry.parts),
    update && getGain(update),
    linkKeys(reasons.filter(Boolean).join(" ")),
  ];
}
