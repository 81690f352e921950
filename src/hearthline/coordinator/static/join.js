// What a visitor needs to decide whether to work for the pool.

import { createElement, formatValue, setContent } from "./elements.js";

function formatRounded(value) {
  return value.toLocaleString("en-US", { maximumSignificantDigits: 3 });
}

function describeMachine(model, parameters) {
  const downloadSize = Object.values(model.base_files).reduce((sum, blob) => sum + blob.size, 0);
  const valueCount = model.layout.reduce((sum, { shape }) => sum + shape.reduce((product, size) => product * size, 1), 0);
  const windowMs = parameters.reveal_window_ms;
  const uploadS = (windowMs - Math.min(parameters.failover_ms, windowMs / 2)) / 1000;
  return `An x86-64 CPU, a download of ${formatRounded(downloadSize / 1e6)} MB, and memory for it in float32. `
    + `A full reward needs training on ${formatValue(parameters.training.shard_sequence_count)} sequences of `
    + `${formatValue(model.sequence_length)} tokens in about a third of ${formatRounded(parameters.commit_window_ms / 1000)} s, `
    + `and an uplink of ${formatRounded((16 * valueCount) / 1e6 / uploadS)} Mbit/s.`;
}

function describePay(parameters, headers) {
  const budget = Math.ceil((parameters.round_reward * (100 - parameters.validator_percent)) / 100);
  const roundS = (parameters.commit_window_ms + parameters.reveal_window_ms) / 1000;
  const countPaid = (header) => header.paid_count ?? header.accepted_count;
  const header = headers.findLast(countPaid);
  const unit = parameters.reward_unit && ` ${parameters.reward_unit}`;
  return `Workers share up to ${formatValue(budget)}${unit} per round, by how much each update lowers the loss. `
    + `A round's windows last up to ${formatRounded(roundS)} s. `
    + (header ? `Round ${header.round_number} paid ${formatValue(Math.floor(header.worker_reward / countPaid(header)))}${unit} per update.` : "");
}

function describeVesting(parameters, totals) {
  const vesting = parameters.training.mode === "open"
    ? "Pay vests when its round is final."
    : "Pay vests once validators have replayed your training: in the same round in a small pool, and later in a large one.";
  return `${vesting} The operator then pays it by a settlement; there have been ${formatValue(totals.settlement_count)}.`;
}

export function renderJoinPanel({ pool, jobs, status, parameters, totals, headers }) {
  const { model, number } = jobs[status.next_job_number];
  const command = `hearthline worker ${pool.coordinator_urls.join(",")} --pool-id ${pool.pool_id}`;
  const createCommand = (options) => createElement("div", { class: "key" }, `${command} ${options}`);
  const parts = {
    "What it trains": [`A LoRA adapter of rank ${model.rank} for ${model.name} (job ${number}).`,
      status.stop_reason ? " Training has stopped, so a worker earns nothing now." : ""],
    "How to join": ["Install Hearthline. No registration or stake is needed. Test your machine, and then start it:",
      createCommand("--check"), createCommand("--payout-address ADDRESS")],
    "What it needs": [describeMachine(model, parameters)],
    "What it pays": [describePay(parameters, headers)],
    "When": [describeVesting(parameters, totals)],
  };
  setContent("join", ...Object.entries(parts).flatMap(([label, children]) =>
    [createElement("h3", {}, label), createElement("div", {}, ...children)]));
}
