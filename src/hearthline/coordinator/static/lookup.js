// The look-up of one worker or validator key.

import { LOSS_SCALE, fetchJson } from "./api.js";
import {
  createDefinitions, createElement, createPlaceholder, createTable, setContent,
} from "./elements.js";

const ROUND_COUNT = 10;
const PREFIX_LENGTH = 3;
const UNKNOWN_KEY = "This pool knows no such public key, so the text was not sent. A key file holds "
  + "the private key; `hearthline rewards` prints the public one.";
const WORKER_COLUMNS = ["Round", "Worker reward", "Held-out loss drop", "Sequences", "Result"];
const VALIDATOR_COLUMNS = [
  "Round", "Validator reward", "Valid reports", "Missed seats", "Disputes", "Slashed", "Conviction",
];

let latestKey = null;

export async function lookUpKey(text) {
  const key = text.trim().toLowerCase();
  latestKey = key;
  let content;
  try {
    if (!/^[0-9a-f]{64}$/.test(key)) throw new Error("A public key has 64 hexadecimal digits.");
    // A private key can look like a public one. Only a key that the pool lists leaves the page.
    const knownKeys = await fetchJson(`keys?prefix=${key.slice(0, PREFIX_LENGTH)}`);
    if (!knownKeys.includes(key)) throw new Error(UNKNOWN_KEY);
    history.replaceState(null, "", `#${key}`);
    content = await createAccountView(await fetchJson(`accounts/${key}`));
  } catch (error) {
    content = [createPlaceholder(error.message)];
  }
  if (key === latestKey) setContent("account", ...content);
}

async function createAccountView(account) {
  const summary = createElement("dl", {}, ...createDefinitions({
    [`Earned up to round ${account.last_round}`]: account.balance,
    Pending: account.pending,
    Vested: account.vested,
    Forfeited: account.forfeited,
    "Payout address": account.payout_address?.address,
    [describeStake(account.stake)]: account.stake?.amount,
  }));
  if (account.entries.length === 0) {
    return [summary, createPlaceholder("This key took part in no recent final round.")];
  }
  const tables = await Promise.all([
    createResultTable(account, "updates", WORKER_COLUMNS, formatUpdateResult),
    createResultTable(account, "validators", VALIDATOR_COLUMNS, formatValidatorResult),
  ]);
  return [summary, ...tables];
}

function describeStake(stake) {
  if (stake?.release_round == null) return "Stake";
  return `Stake (${stake.is_ejected ? "ejected" : "retired"}; free from round ${stake.release_round})`;
}

async function createResultTable(account, kind, columns, formatResult) {
  const requests = account.entries.slice(0, ROUND_COUNT).map(async ({ round_number: number }) => {
    const result = await fetchJson(`rounds/${number}/${kind}/${account.key}`);
    return result && [number, result.reward, ...formatResult(result)];
  });
  const rows = (await Promise.all(requests)).filter(Boolean);
  return rows.length ? createElement("div", { class: "scrollable" }, createTable(columns, rows)) : "";
}

function formatUpdateResult({ measurement, commit, zero_reason: zeroReason }) {
  return [
    measurement && measurement[1] / LOSS_SCALE,
    commit.body.sequence_count,
    zeroReason ? `zero: ${zeroReason.replaceAll("_", " ")}` : "accepted",
  ];
}

function formatValidatorResult(result) {
  return [
    result.valid_report_count,
    result.missed_seat_count,
    result.dispute_count,
    result.slashed,
    result.conviction,
  ];
}
