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
const RECENT_ROUND_COUNT = 10; // as in `hearthline rewards`, these have a row even without an entry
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
  const entries = await fetchAttributedEntries(account, Number(before ?? Infinity), PAGE_SIZE + 1);
  const shownEntries = [...entries.slice(0, PAGE_SIZE), ...before ? [] : listEmptyEntries(account, entries)]
    .sort((first, second) => second.round_number - first.round_number);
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
    ...account.stake && { [`Stake (${describeStake(account.stake, status, parameters)})`]: account.stake.amount },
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

// Returns an entry for each recent round that `entries` lack.
function listEmptyEntries({ last_round: lastRound }, entries) {
  return Array.from({ length: Math.min(RECENT_ROUND_COUNT, lastRound) }, (_, index) => lastRound - index)
    .filter((number) => !entries.some((entry) => entry.round_number === number))
    .map((number) => ({ round_number: number, worker_reward: 0, validator_reward: 0, transfers: [], parts: {} }));
}

function createRewardStatus(parts) {
  const amounts = Object.entries(parts).filter(([, amount]) => amount);
  const lines = amounts.map(([status, amount]) => createElement(
    "div", { class: `status ${status}` }, amounts.length > 1 ? `${formatValue(amount)} ${status}` : status));
  return lines.length ? createElement("div", {}, ...lines) : null;
}

async function fetchEntryRow(status, { key, stake }, entry) {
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
  const reasons = [
    !update && (!stake || entry.transfers.length > 0) && "No commitment.",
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
