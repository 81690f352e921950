// Words for the results of workers and validators.

import { LOSS_SCALE } from "./api.js";
import { ZERO_EXPLANATIONS } from "./reasons.js";

export function formatCode(code) {
  return code.replaceAll("_", " ");
}

export function explainZero(reason) {
  return ZERO_EXPLANATIONS[reason] ?? "A rule of protocol version 1 refused the update.";
}

export function describeUpdate({ zero_reason: reason }) {
  return reason ? `zero: ${formatCode(reason)}` : "accepted";
}

export function getGain({ measurement, arrival_ms: arrivalMs }) {
  const isVersion1 = arrivalMs === undefined;
  return measurement && measurement[isVersion1 ? 2 : 1] / LOSS_SCALE;
}

export function describeValidator(result) {
  const work = `${result.valid_report_count} answers counted, ${result.missed_seat_count} missed`;
  if (!result.conviction) return work;
  const slashed = result.slashed.toLocaleString("en-US");
  return `${result.slashed ? `lost ${slashed} of its stake` : "suspended"}: ${result.conviction}`;
}

export function describeTransfer({ vested, forfeited, reason, audited_round: number }) {
  const amount = (vested || forfeited).toLocaleString("en-US");
  const outcome = reason === "audit_failed" ? "forfeited" : "vested";
  return `${amount} ${outcome} (${formatCode(reason)}, round ${number}).`;
}
