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
import { fetchAttributedEntries } from "./vesting.js";

const PAGE_SIZE = 25;
const SENT_PREFIX_LENGTH = 3;
const UNKNOWN_KEY = "No final round has this key. A new worker appears here once its first round is "
  + "final. Otherwise, compare the key with the one that `hearthline rewards` prints.";
const VESTING_ORDER = "An audit settles several rounds' rewards together; the oldest count as vested first.";

// A private key can look like a public one. Only a key that the pool lists may leave the page.
export async function findKeys(prefix) {
  const keys = await fetchJson(`keys?prefix=${prefix.slice(0, SENT_PREFIX_LENGTH)}`);
  return keys.filter((key) => key.startsWith(prefix));
}

export function createUnresolvedKeyView(keys) {
  if (keys.length === 0) return [createSection("No final round yet", createPlaceholder(UNKNOWN_KEY))];
  const rows = keys.map((key) => [createElement("a", { href: `#${key}`, class: "key" }, key)]);
  return [createSection("Several keys match", createTable(["Key"], rows))];
}

export async function createAccountView(status, key, before) {
  const account = await fetchJson(`accounts/${key}`);
  const entries = await fetchAttributedEntries(account, Number(before ?? Infinity), PAGE_SIZE + 1);
  const rows = await Promise.all(entries.slice(0, PAGE_SIZE).map((entry) => fetchEntryRow(account, entry)));
  const summary = createElement("dl", {}, ...createDefinitions({
    [`Earned up to round ${account.last_round}`]: account.balance,
    Pending: account.pending,
    Vested: account.vested,
    Forfeited: account.forfeited,
    Settled: account.paid,
    Owed: Math.max(0, account.vested - account.paid),
    "Payout address": account.payout_address?.address,
    ...account.stake && { [`Stake (${describeStake(account.stake, status)})`]: account.stake.amount },
  }));
  const table = createTable(["Round", "Reward", "Status", "Held-out gain", "Why"], rows);
  return [
    createSection(account.stake ? "Validator" : "Worker", createElement("p", { class: "key" }, key), summary),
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

function createRewardStatus(parts) {
  const amounts = Object.entries(parts).filter(([, amount]) => amount);
  const lines = amounts.map(([status, amount]) => createElement(
    "div", { class: `status ${status}` }, amounts.length > 1 ? `${formatValue(amount)} ${status}` : status));
  return lines.length ? createElement("div", {}, ...lines) : null;
}

async function fetchEntryRow({ key, stake }, entry) {
  const number = entry.round_number;
  const [update, validator] = await Promise.all([
    fetchFinal(`rounds/${number}/updates/${key}`),
    stake && fetchFinal(`rounds/${number}/validators/${key}`),
  ]);
  const updateKeys = validator && await fetchUpdateKeys(number, [validator]);
  const reasons = [
    update && `Update ${describeUpdate(update)}.`,
    update?.zero_reason && explainZero(update.zero_reason),
    validator && `As a validator: ${describeValidator(validator, updateKeys)}.`,
    ...entry.transfers.map(describeTransfer),
  ];
  return [
    createRoundLink(number),
    entry.worker_reward + entry.validator_reward,
    createRewardStatus(entry.parts),
    update && getGain(update),
    linkKeys(reasons.filter(Boolean).join(" ")),
  ];
}
