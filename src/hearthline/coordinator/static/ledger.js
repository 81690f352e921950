// The lists of balances, settlements and stakes.

import { fetchJson } from "./api.js";
import {
  createDefinitions, createDigest, createElement, createKeyLink, createNote, createPageLinks,
  createPlaceholder, createSection, createTable, formatValue,
} from "./elements.js";

const PAGE_SIZE = 100;
const RECORDED_NOTE = "The pool has signed these payments, and the operator transfers them outside the pool.";
const EXPORTED_NOTE = "This only records what the operator had already paid from exports of ranges.";

export async function createBalancesView(after) {
  const balances = await fetchJson(`balances?limit=${PAGE_SIZE + 1}${after ? `&after=${after}` : ""}`);
  const rows = balances.slice(0, PAGE_SIZE).map(({ key, balance, pending, vested, forfeited, paid }) =>
    [createKeyLink(key), balance, pending, vested, forfeited, paid, Math.max(0, vested - paid)]);
  const table = createTable(["Key", "Balance", "Pending", "Vested", "Forfeited", "Settled", "Owed"], rows);
  return [createSection("Balances", table || createPlaceholder("No key has a reward yet."),
    createPageLinks({
      First: after && "balances",
      Next: balances.length > PAGE_SIZE && `balances/${balances.at(-2).key}`,
    }))];
}

export async function createSettlementsView(before) {
  const history = await fetchJson("settlements");
  const page = history.settlements.filter((item) => item.number < (before ?? Infinity)).slice(-PAGE_SIZE);
  const rows = page.map((item) => [
    createElement("a", { href: `#settlement/${item.number}` }, String(item.number)),
    `${item.last_round}${item.is_paid ? " (paid from exports of ranges)" : ""}`,
    item.payment_count,
    item.total_amount,
    item.carried_amount,
    createDigest(item.root),
  ]);
  return [createSection(
    "Settlements",
    history.is_complete ? "" : createNote("A restore may have lost the latest settlements."),
    history.refused_amount
      ? createNote(`${formatValue(history.refused_amount)} is owed to addresses that do not match the pool's current format.`)
      : "",
    createElement("dl", {}, ...createDefinitions({
      "Owed, with a valid address": history.payable_amount,
      "Owed, without one": history.carried_amount,
      "Pending audits": history.pending_amount,
      Forfeited: history.forfeited_amount,
    })),
    createTable(["Settlement", "Up to round", "Payments", "Total", "Carried forward", "Root"], rows.reverse())
      || createPlaceholder("No settlement is recorded yet."),
    createPageLinks({
      Newest: before && "settlements",
      Older: page[0]?.number > 1 && `settlements/${page[0].number}`,
    }),
  )];
}

export async function createSettlementView(number, offsetText = "0") {
  const settlement = await fetchJson(`settlements/${number}`);
  if (settlement === null) throw new Error(`Settlement ${number} is not recorded.`);
  const offset = Number(offsetText);
  const rows = settlement.payments.slice(offset, offset + PAGE_SIZE)
    .map(({ key, amount, address }) => [createKeyLink(key), amount, address]);
  return [createSection(
    `Settlement ${number}`,
    createNote(settlement.is_paid ? EXPORTED_NOTE : RECORDED_NOTE, " ",
      createElement("a", { href: `v1/settlements/${number}`, download: `settlement-${number}.json` },
        "Download it with the proof of each payment.")),
    createElement("dl", {}, ...createDefinitions({
      "Up to round": settlement.last_round,
      Payments: settlement.payment_count,
      Total: settlement.total_amount,
      "Carried forward": settlement.carried_amount,
      Root: createDigest(settlement.root),
    })),
    createTable(["Key", "Amount", "Address"], rows),
    createPageLinks({
      First: offset && `settlement/${number}`,
      Next: offset + PAGE_SIZE < settlement.payment_count && `settlement/${number}/${offset + PAGE_SIZE}`,
    }),
  )];
}

export function describeStake(key, stake, status, { minimum_stake: minimum }, runningKeys) {
  if (stake.unconfirmed) return `unconfirmed since a restore; the backup had ${formatValue(stake.unconfirmed.amount)}`;
  if (stake.release_round != null) {
    return `${stake.is_ejected ? "ejected" : "retired"}; free from round ${stake.release_round}`;
  }
  if (stake.amount < minimum) return `below the minimum of ${formatValue(minimum)}; not drawn`;
  const state = stake.first_round > status.round_number + 1 ? `due in round ${stake.first_round}` : "staked";
  return runningKeys.includes(key) ? state : `${state}, but not connected`;
}

export async function createValidatorsView(status) {
  const [stakes, ...context] = await Promise.all(["stakes", "parameters", "running-validators"].map(fetchJson));
  const rows = Object.entries(stakes).sort()
    .map(([key, stake]) => [createKeyLink(key), stake.amount, describeStake(key, stake, status, ...context)]);
  const table = createTable(["Key", "Stake", "Status"], rows);
  return [createSection("Validators", table || createPlaceholder("No validator is registered."))];
}
