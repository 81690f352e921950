// Words for the results of workers and validators.

import { LOSS_SCALE, fetchFinal } from "./api.js";
import { createElement, createKeyLink, formatValue } from "./elements.js";
import { FALLBACK_EXPLANATIONS, REPORT_FIELDS, ZERO_EXPLANATIONS } from "./reasons.js";

const INDEXES_PER_REQUEST = 500;
const UPDATE_PATTERN = /\bupdate (\d+)/;
const DISAGREEMENT_PATTERN = /^reported (\[[-\d, ]*\]) for (.+); [a-z ]+ (\[[-\d, ]*\])$/;

export function formatCode(code) {
  return code.replaceAll("_", " ");
}

export function formatLoss(loss) {
  return loss === null ? null : (loss / LOSS_SCALE).toFixed(4);
}

// Links the whole keys in `text`, and the prefixes that an alert lists.
export function linkKeys(text) {
  const parts = text.split(/(?<= )([0-9a-f]{64}\b|[0-9a-f]{8}(?=[,.] ))/);
  return createElement("span", {}, ...parts.map((part, index) => (index % 2 ? createKeyLink(part) : part)));
}

export function explainZero(reason) {
  return ZERO_EXPLANATIONS[reason] ?? "A rule of protocol version 1 refused the update.";
}

export function explainFallback(reason) {
  return FALLBACK_EXPLANATIONS[reason];
}

export function describeUpdate(update) {
  if (update.zero_reason) return `zero: ${formatCode(update.zero_reason)}`;
  const pay = update.deferral_reason ? `deferred: ${formatCode(update.deferral_reason)}` : "accepted";
  return update.no_weight_reason ? `${pay}; not merged: ${formatCode(update.no_weight_reason)}` : pay;
}

export function getGain({ measurement, arrival_ms: arrivalMs }) {
  const isVersion1 = arrivalMs === undefined;
  return measurement && measurement[isVersion1 ? 2 : 1] / LOSS_SCALE;
}

// Returns the workers' keys, by index, of the updates that `validators` and `disputes` name.
export async function fetchUpdateKeys(number, validators, disputes = []) {
  const indexes = [...new Set([
    ...validators.flatMap((result) => result.conviction?.match(UPDATE_PATTERN)?.[1] ?? []).map(Number),
    ...disputes.map((dispute) => dispute.update_index),
  ])];
  const keys = {};
  while (indexes.length) {
    const query = `indexes=${indexes.splice(0, INDEXES_PER_REQUEST)}`;
    Object.assign(keys, await fetchFinal(`rounds/${number}/keys?${query}`));
  }
  return keys;
}

// The signed record has a conviction as text, with the reported and the agreed row as arrays.
function explainConviction(conviction) {
  const [, reportedText, subject, agreedText] = conviction.match(DISAGREEMENT_PATTERN) ?? [];
  if (subject === undefined) return conviction;
  const [reported, agreed] = [JSON.parse(reportedText), JSON.parse(agreedText)];
  let names = UPDATE_PATTERN.test(subject) ? REPORT_FIELDS.measurement : [];
  if (subject.startsWith("a row check")) names = REPORT_FIELDS.row_check;
  if (subject.startsWith("the loss")) names = ["loss"];
  if (names.length !== reported.length || !conviction.includes("the agreed values")) {
    return `disagreed with the majority about ${subject}`;
  }
  const differences = names.flatMap((name, index) => {
    const scale = ["norm", "witness"].includes(name) ? 1 : LOSS_SCALE;
    const [actual, expected] = [reported, agreed].map((row) =>
      (row[index] / scale).toLocaleString("en-US", { maximumFractionDigits: 9 }));
    return actual === expected ? [] : `${name} ${actual} instead of ${expected}`;
  });
  return `reported ${differences.join(", ")} for ${subject}`;
}

function explainUnpaidWork(result, header) {
  if (result.valid_report_count) return "the pool's budget left nothing for this round";
  if (result.missed_seat_count) return "none of its answers arrived in time";
  return header.reveal_count === 0 ? "the round had no update to score" : "no task that drew it was finished";
}

export function describeValidator(result, updateKeys, header) {
  if (header.abandon_reason != null && !result.conviction) { // only finished tasks count answers
    return `${result.token_count ? "reported" : "sent no report"} before the round was abandoned`;
  }
  const work = `${result.valid_report_count} answers counted, ${result.missed_seat_count} missed`;
  if (!result.conviction) return result.reward ? work : `${work}; unpaid, because ${explainUnpaidWork(result, header)}`;
  const penalty = result.slashed ? `lost ${formatValue(result.slashed)} of its stake` : "unpaid";
  const reason = explainConviction(result.conviction).replace(UPDATE_PATTERN, (text, index) =>
    (index in updateKeys ? `the update of worker ${updateKeys[index]}` : text));
  return `${penalty}: ${reason}`;
}

export function describeTransfer({ vested, forfeited, refunded, released, reason, audited_round: number }) {
  if (reason === "refund") {
    return `Refund of ${formatValue(refunded)}: updates that had diluted its rewards failed their audits.`;
  }
  if (released) {
    return `${formatValue(released)} of deferred pay released, of which ${formatValue(vested)} vested `
      + `(${formatCode(reason)}, round ${number}).`;
  }
  const outcome = reason === "audit_failed" ? "forfeited" : "vested";
  return `${formatValue(vested || forfeited)} ${outcome} (${formatCode(reason)}, round ${number}).`;
}
