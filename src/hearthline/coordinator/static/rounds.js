// The list of final rounds, and the view of one.

import { fetchJson } from "./api.js";
import {
  createDate, createDefinitions, createDigest, createElement, createKeyLink, createKeyLinks, createNote,
  createPageLinks, createPlaceholder, createRoundLink, createSection, createTable, formatValue,
} from "./elements.js";
import {
  describeUpdate, describeValidator, explainFallback, explainZero, fetchUpdateKeys, formatCode,
  formatLoss, getGain, linkKeys,
} from "./results.js";

const PAGE_SIZE = 100;
const MAX_PAGE_SIZE = 1000;
const REFUND_NOTE = "Forfeited rewards return to the keys whose rewards they had diluted, pending an audit.";

function listHeaderFields(header) {
  return {
    Date: createDate(header.unix_time_s),
    "Loss at start": formatLoss(header.evaluation_loss),
    "To workers": header.worker_reward,
    "To validators": header.validator_reward,
    "Vested, of any round": header.vested_amount ?? header.worker_reward,
    "Forfeited, of any round": header.forfeited_amount ?? 0,
    Refunded: header.refunded_amount ?? 0,
    Commits: header.commit_count,
    Reveals: header.reveal_count,
    Disputes: header.jury_count,
    Paid: header.paid_count ?? header.accepted_count,
    Deferred: header.deferred_count ?? 0,
    Merged: describeMerge(header),
  };
}

function describeMerge({ abandon_reason: abandonReason, fallback_reason: reason, accepted_count: count }) {
  if (abandonReason !== null) return `abandoned: ${abandonReason}`;
  return reason ? `${formatValue(count)} (fallback)` : count;
}

export function createRoundTable(headers) {
  if (headers.length === 0) return "";
  const rows = headers.map((header) =>
    [createRoundLink(header.round_number), ...Object.values(listHeaderFields(header))]);
  return createTable(["Round", ...Object.keys(listHeaderFields(headers[0]))], rows.reverse());
}

export function isRoundLost(status, number) {
  return status.lost_rounds.some(([first, last]) => first <= number && number <= last);
}

// Returns the number `count` rounds before round `before`, not counting those that restores skipped.
export function subtractRounds(status, before, count) {
  let number = before - count;
  for (const [first, last] of status.lost_rounds.toReversed()) {
    if (first < before && last >= number) number -= Math.min(last + 1, before) - first;
  }
  return Math.max(1, number);
}

export async function createRoundListView(status, before = status.round_number + 1) {
  const first = subtractRounds(status, Number(before), PAGE_SIZE);
  const headers = await fetchJson(`rounds?first=${first}&limit=${PAGE_SIZE}`);
  const table = createRoundTable(headers.filter((header) => header.round_number < before));
  return [createSection("Final rounds", table || createPlaceholder("No round is final yet."),
    createPageLinks({
      Newest: before <= status.round_number && "rounds",
      Older: first > 1 && `rounds/${first}`,
    }))];
}

async function fetchValidatorResults(number, after) {
  const page = await fetchJson(`rounds/${number}/validators${after ? `?after=${after}` : ""}`);
  if (page.length < MAX_PAGE_SIZE) return page;
  return [...page, ...await fetchValidatorResults(number, page.at(-1).key)];
}

// Returns up to PAGE_SIZE keys' items from the list at `path`, and the links to other pages.
async function fetchPage(number, path, table, after, getKey = (item) => item.key) {
  const query = `limit=${PAGE_SIZE + 1}${after ? `&after=${after}` : ""}`;
  const items = await fetchJson(`rounds/${number}/${path}${query}`);
  const keys = [...new Set(items.map(getKey))];
  const links = createPageLinks({
    [`First ${table.replace("-", " ")}`]: after && `round/${number}`,
    [`Next ${table.replace("-", " ")}`]: keys.length > PAGE_SIZE && `round/${number}/${table}/${keys.at(-2)}`,
  });
  return { items: items.filter((item) => getKey(item) !== keys[PAGE_SIZE]), links };
}

// `outcome` is "passed" or "failed".
async function createAuditSection(header, outcome, after) {
  if (!header[`${outcome}_audit_count`]) return "";
  const path = `transfers?reason=audit_${outcome}&`;
  const { items, links } = await fetchPage(header.round_number, path, `${outcome}-audits`, after);
  const [title, column] = outcome === "passed" ? ["Passed audits", "Vested"] : ["Failed audits", "Forfeited"];
  const rows = items.map((item) =>
    [createKeyLink(item.key), createRoundLink(item.audited_round), item[column.toLowerCase()]]);
  return createSection(title, createTable(["Key", "Audited round", column], rows), links);
}

async function createRefundSection({ round_number: number, refunded_amount: amount }, after) {
  if (!amount) return "";
  const { items, links } = await fetchPage(number, "transfers?reason=refund&", "refunds", after);
  const rows = items.map((item) => [createKeyLink(item.key), item.refunded]);
  return createSection("Refunds", createNote(REFUND_NOTE), createTable(["Key", "Refund"], rows), links);
}

function createWorkerSection({ items, links }, linkValidators) {
  const rows = items.map((update) => [
    createKeyLink(update.commit.key),
    update.reward,
    update.deferred_reward || null,
    describeUpdate(update),
    [update.standing, update.replay && `replay ${update.replay}`].filter(Boolean).join(", ") || null,
    getGain(update),
    update.commit.body.sequence_count,
    linkValidators(update.scorers),
  ]);
  const table = createTable(
    ["Key", "Reward", "Deferred", "Result", "Standing", "Held-out gain", "Sequences", "Committee"], rows);
  const note = table && createNote(
    "A key's page explains its result, and shows whether its reward has since vested or been forfeited.");
  return createSection("Workers", note, table, links);
}

// With `after`, the view has only the header and the next page of `table`.
export async function createRoundView(status, number, table = "workers", after = undefined) {
  if (isRoundLost(status, number)) throw new Error(`Round ${number} was lost in a restore.`);
  if (await fetchJson(`rounds/${number}`) === null) throw new Error(`Round ${number} is not final.`);
  const [summary, opening, updates, validators] = await Promise.all([
    fetchJson(`rounds/${number}/summary`),
    fetchJson(`rounds/${number}/opening`),
    fetchPage(number, "updates?", "workers", after, (update) => update.commit.key),
    after ? [] : fetchValidatorResults(number),
  ]);
  const { header } = summary;
  const linkValidators = (indexes) => createKeyLinks(indexes.map((index) => opening.validators[index]));
  const [failedAudits, passedAudits, refunds, updateKeys] = await Promise.all([
    createAuditSection(header, "failed", after),
    createAuditSection(header, "passed", after),
    createRefundSection(header, after),
    fetchUpdateKeys(number, validators, summary.juries),
  ]);
  const workers = createWorkerSection(updates, linkValidators);
  const totals = createSection(`Round ${number}`, createElement("dl", {}, ...createDefinitions({
    ...listHeaderFields(header),
    "Deferred pay": header.deferred_amount ?? 0,
    "Released, of any round": header.released_amount ?? 0,
    "Audits passed": header.passed_audit_count,
    "Audits failed": header.failed_audit_count,
    Step: header.step / 1000,
    Job: header.job_number ?? 1,
    Model: createDigest(header.model.digest),
  })), header.fallback_reason
    ? createNote(`Only replayed and reference updates were merged. ${explainFallback(header.fallback_reason)}`) : "");
  const pagedSections = { "failed-audits": failedAudits, "passed-audits": passedAudits, refunds, workers };
  if (after) return [totals, pagedSections[table]];
  const zeros = Object.entries(summary.zero_reason_counts)
    .map(([reason, count]) => [formatCode(reason), count, explainZero(reason)]);
  const disputes = summary.juries.map((dispute) => [
    createKeyLink(updateKeys[dispute.update_index]),
    linkValidators(dispute.parties),
    dispute.convicted.length ? linkValidators(dispute.convicted) : "nobody",
  ]);
  const validatorRows = validators
    .sort((first, second) => Boolean(second.conviction) - Boolean(first.conviction))
    .map((item) => [createKeyLink(item.key), item.reward, linkKeys(describeValidator(item, updateKeys, header))]);
  return [
    totals,
    createSection("Why updates earned zero", createTable(["Reason", "Updates", "Meaning"], zeros)),
    failedAudits,
    createSection("Disputes", createTable(["Worker", "Validators that disagreed", "Found wrong"], disputes)),
    refunds,
    workers,
    passedAudits,
    createSection("Seconds from the reveal deadline", createTimeline(summary.diagnostics ?? header)),
    createSection("Validators", createTable(["Key", "Reward", "Result"], validatorRows)),
  ];
}

function createTimeline({ timeline_ms: times }) {
  const entries = Object.entries(times).sort(([, first], [, second]) => first - second)
    .map(([name, timeMs]) => [formatCode(name), ((timeMs - times.reveal_deadline) / 1000).toFixed(1)]);
  return createElement("dl", {}, ...createDefinitions(Object.fromEntries(entries)));
}
