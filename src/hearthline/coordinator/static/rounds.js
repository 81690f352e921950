// The list of final rounds, and the view of one.

import { fetchJson } from "./api.js";
import {
  createDefinitions, createElement, createKeyLinks, createPageLinks, createPlaceholder,
  createRoundLink, createSection, createTable,
} from "./elements.js";
import { describeUpdate, describeValidator, explainZero, formatCode, getGain } from "./results.js";
import { createDisputeTable } from "./tree.js";

const PAGE_SIZE = 100;
const MAX_PAGE_SIZE = 1000;

function listHeaderFields(header) {
  return {
    "To workers": header.worker_reward,
    "To validators": header.validator_reward,
    Vested: header.vested_amount ?? header.worker_reward,
    Forfeited: header.forfeited_amount ?? 0,
    Commits: header.commit_count,
    Reveals: header.reveal_count,
    Disputes: header.jury_count,
    Accepted: header.abandon_reason === null
      ? header.accepted_count : `abandoned: ${header.abandon_reason}`,
  };
}

export function createRoundTable(headers) {
  if (headers.length === 0) return "";
  const rows = headers.map((header) =>
    [createRoundLink(header.round_number), ...Object.values(listHeaderFields(header))]);
  return createTable(["Round", ...Object.keys(listHeaderFields(headers[0]))], rows.reverse());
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
  const page = await fetchJson(`rounds/${number}/validators${after ? `?after=${after}` : ""}`) ?? [];
  if (page.length < MAX_PAGE_SIZE) return page;
  return [...page, ...await fetchValidatorResults(number, page.at(-1).key)];
}

export async function createRoundView(number, after) {
  const [summary, opening, updates, validators] = await Promise.all([
    fetchJson(`rounds/${number}/summary`),
    fetchJson(`rounds/${number}/opening`),
    fetchJson(`rounds/${number}/updates?limit=${PAGE_SIZE + 1}${after ? `&after=${after}` : ""}`),
    fetchValidatorResults(number),
  ]);
  if (summary === null) throw new Error(`Round ${number} is not final.`);
  const { header } = summary;
  const zeros = Object.entries(summary.zero_reason_counts)
    .map(([reason, count]) => [formatCode(reason), count, explainZero(reason)]);
  const workerRows = updates.slice(0, PAGE_SIZE).map((update) => [
    createKeyLinks([update.commit.key]),
    update.reward,
    describeUpdate(update),
    getGain(update),
    update.commit.body.sequence_count,
    createKeyLinks(update.scorers.map((index) => opening.validators[index])),
  ]);
  const validatorRows = validators
    .sort((first, second) => Boolean(second.conviction) - Boolean(first.conviction))
    .map((result) => [createKeyLinks([result.key]), result.reward, describeValidator(result)]);
  return [
    createSection(`Round ${number}`, createElement("dl", {}, ...createDefinitions({
      ...listHeaderFields(header),
      "Audits passed": header.passed_audit_count,
      "Audits failed": header.failed_audit_count,
      Step: header.step / 1000,
      Model: header.model.digest.slice(0, 12),
    }))),
    createSection("Why updates earned zero", createTable(["Reason", "Updates", "Meaning"], zeros)),
    createSection("Disputes", createDisputeTable(summary.juries, opening.validators)),
    createSection(
      "Workers",
      createTable(["Key", "Reward", "Result", "Held-out gain", "Sequences", "Committee"], workerRows),
      createPageLinks({
        "First workers": after && `round/${number}`,
        "Next workers":
          updates.length > PAGE_SIZE && `round/${number}/${updates[PAGE_SIZE - 1].commit.key}`,
      }),
    ),
    createSection("Seconds from the reveal deadline", createTimeline(summary.diagnostics ?? header)),
    createSection("Validators", createTable(["Key", "Reward", "Result"], validatorRows)),
  ];
}

function createTimeline({ timeline_ms: times }) {
  const entries = Object.entries(times).sort(([, first], [, second]) => first - second)
    .map(([name, timeMs]) => [formatCode(name), ((timeMs - times.reveal_deadline) / 1000).toFixed(1)]);
  return createElement("dl", {}, ...createDefinitions(Object.fromEntries(entries)));
}
