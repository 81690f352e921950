// The list of balances, and the view of one worker or validator key.

import { fetchJson } from "./api.js";
import {
  createDefinitions, createElement, createKeyLinks, createPageLinks, createPlaceholder,
  createRoundLink, createSection, createTable,
} from "./elements.js";
import {
  describeTransfer, describeUpdate, describeValidator, explainZero, getGain,
} from "./results.js";

const ENTRY_PAGE_SIZE = 25;
const BALANCE_PAGE_SIZE = 100;
const PREFIX_LENGTH = 3;
const UNKNOWN_KEY = "This pool knows no such public key, so the text was not sent. A key file holds "
  + "the private key; `hearthline rewards` prints the public one.";

// A private key can look like a public one. Only a key that the pool lists may leave the page.
export async function checkPublicKey(key) {
  if (!/^[0-9a-f]{64}$/.test(key)) {
    throw new Error("Enter a round number, or a public key of 64 hexadecimal digits.");
  }
  const knownKeys = await fetchJson(`keys?prefix=${key.slice(0, PREFIX_LENGTH)}`);
  if (!knownKeys.includes(key)) throw new Error(UNKNOWN_KEY);
}

export async function createBalancesView(after) {
  const query = `limit=${BALANCE_PAGE_SIZE + 1}${after ? `&after=${after}` : ""}`;
  const balances = await fetchJson(`balances?${query}`);
  const rows = balances.slice(0, BALANCE_PAGE_SIZE).map((item) =>
    [createKeyLinks([item.key]), item.balance, item.pending, item.vested, item.forfeited, item.paid]);
  const table = createTable(["Key", "Earned", "Pending", "Vested", "Forfeited", "Settled"], rows);
  return [createSection("Balances", table || createPlaceholder("No key has a reward yet."),
    createPageLinks({
      First: after && "balances",
      Next: balances.length > BALANCE_PAGE_SIZE && `balances/${balances.at(-2).key}`,
    }))];
}

export async function createAccountView(key, before) {
  await checkPublicKey(key);
  const query = `limit=${ENTRY_PAGE_SIZE + 1}${before ? `&before=${before}` : ""}`;
  const [account, entries] = await Promise.all(
    [`accounts/${key}`, `accounts/${key}/entries?${query}`].map(fetchJson));
  const rows = await Promise.all(
    entries.slice(0, ENTRY_PAGE_SIZE).map((entry) => fetchEntryRow(account, entry)));
  const summary = createElement("dl", {}, ...createDefinitions({
    [`Earned up to round ${account.last_round}`]: account.balance,
    Pending: account.pending,
    Vested: account.vested,
    Forfeited: account.forfeited,
    Settled: account.paid,
    "Payout address": account.payout_address?.address,
    [describeStake(account.stake)]: account.stake?.amount,
  }));
  return [
    createSection(`Key ${key.slice(0, 16)}…`, summary),
    createSection(
      "History",
      createTable(["Round", "Reward", "Held-out gain", "Why"], rows)
        || createPlaceholder("This key took part in no final round."),
      createPageLinks({
        Newest: before && key,
        Older: entries.length > ENTRY_PAGE_SIZE && `${key}/${entries.at(-2).round_number}`,
      }),
    ),
  ];
}

function describeStake(stake) {
  if (stake?.release_round == null) return "Stake";
  return `Stake (${stake.is_ejected ? "ejected" : "retired"}; free from round ${stake.release_round})`;
}

async function fetchEntryRow({ key, stake }, entry) {
  const [update, validator] = await Promise.all([
    fetchJson(`rounds/${entry.round_number}/updates/${key}`),
    stake && fetchJson(`rounds/${entry.round_number}/validators/${key}`),
  ]);
  const reasons = [
    update && `Update ${describeUpdate(update)}.`,
    update?.zero_reason && explainZero(update.zero_reason),
    validator && `As a validator: ${describeValidator(validator)}.`,
    ...entry.transfers.map(describeTransfer),
  ];
  return [
    createRoundLink(entry.round_number),
    entry.worker_reward + entry.validator_reward,
    update && getGain(update),
    reasons.filter(Boolean).join(" "),
  ];
}
