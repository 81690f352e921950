// Polls the coordinator and renders the pool. No response grows with the number of workers.

import { LOSS_SCALE, fetchJson } from "./api.js";
import { createLineChart } from "./charts.js";
import {
  createDefinitions, createElement, createPlaceholder, createTable, setContent,
} from "./elements.js";
import { lookUpKey } from "./lookup.js";
import { renderTreePanels } from "./tree.js";

const PHASES = ["commit", "reveal", "score", "merge", "final"];
const POLL_INTERVAL_MS = 1000;
const COUNTDOWN_INTERVAL_MS = 200;
const CHART_ROUND_COUNT = 1000;
const TABLE_ROUND_COUNT = 50;
const ROUND_COLUMNS = [
  "Round", "Commits", "Reveals", "Accepted", "Disputes", "Step", "Paid to workers",
  "Paid to validators", "Vested", "Forfeited", "Model",
];

const state = { pool: null, status: null, receivedAt: 0, opening: null, headers: [] };

async function refreshDashboard() {
  const status = await fetchJson("status");
  const receivedAt = performance.now();
  if (status.storage_version !== state.status?.storage_version) state.pool = await fetchJson("pool");
  if (status.version !== state.status?.version) await fetchNewHeaders(status.round_number);
  const tree = await fetchJson("tree");
  const openingNumber = tree?.round_number ?? status.round_number;
  if (openingNumber !== (state.opening?.round_number ?? 0)) {
    state.opening = await fetchJson(`rounds/${openingNumber}/opening`);
  }
  Object.assign(state, { status, receivedAt });
  renderStatus(state);
  renderHeaders(state.headers);
  renderTreePanels(tree, state.opening, state.pool.genesis.model);
}

async function fetchNewHeaders(roundNumber) {
  const lastKnown = state.headers.at(-1)?.round_number ?? 0;
  const first = Math.max(lastKnown, roundNumber - CHART_ROUND_COUNT) + 1;
  const headers = await fetchJson(`rounds?first=${first}&limit=${CHART_ROUND_COUNT}`);
  state.headers = [...state.headers, ...headers].slice(-CHART_ROUND_COUNT);
}

function renderStatus({ pool, status, opening }) {
  const nodeCount = pool.storage_nodes.length;
  const notices = [
    status.waiting_for && `Waiting for ${status.waiting_for}.`,
    status.is_paused && status.phase !== "final" && "The pool pauses after this round.",
    status.extension_ms && `Outages extended the round by ${formatSeconds(status.extension_ms)}.`,
  ];
  setContent("pool", `${pool.genesis.model.name} · pool ${pool.pool_id.slice(0, 12)}`);
  setContent("round", status.round_number ? `Round ${status.round_number}` : "No round yet");
  setContent("phases", ...PHASES.map((phase) => {
    const isCurrent = status.round_number > 0 && phase === status.phase;
    return createElement("li", isCurrent ? { "aria-current": "step" } : {}, phase);
  }));
  setContent("notices", notices.filter(Boolean).join(" "));
  setContent("counters", ...createDefinitions({
    Commits: status.phase === "final" ? null : status.commit_count,
    Reveals: status.phase === "final" ? null : status.reveal_count,
    Validators: opening?.validators.length,
    "Storage nodes up": `${nodeCount - status.down_storage_nodes.length} of ${nodeCount}`,
    Coordinators: pool.coordinator_urls.length,
    "Rounds of held-out data left": status.remaining_round_count,
  }));
}

function renderCountdown() {
  const { status, receivedAt } = state;
  if (status === null || status.phase === "final" || !document.getElementById("error").hidden) {
    setContent("countdown");
    return;
  }
  const isCommit = status.phase === "commit";
  const deadlineMs = isCommit ? status.commit_deadline_ms : status.reveal_deadline_ms;
  const remainingMs = deadlineMs - status.now_ms - (performance.now() - receivedAt);
  const seconds = Math.floor(Math.abs(remainingMs) / 1000);
  const duration = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  const relation = remainingMs >= 0 ? "until" : "since";
  setContent("countdown", `${duration} ${relation} the ${isCommit ? "commit" : "reveal"} deadline`);
}

function renderHeaders(headers) {
  const points = headers
    .filter((header) => header.evaluation_loss !== null)
    .map((header) => [header.round_number, header.evaluation_loss / LOSS_SCALE]);
  const rows = headers.slice(-TABLE_ROUND_COUNT).reverse().map(formatHeader);
  setContent("loss", points.length
    ? createLineChart(points, { title: "Loss by round", xLabel: "round" })
    : createPlaceholder("No final round has measured the loss yet."));
  setContent("rounds", rows.length
    ? createTable(ROUND_COLUMNS, rows)
    : createPlaceholder("No round is final yet."));
}

function formatHeader(header) {
  return [
    header.round_number,
    header.commit_count,
    header.reveal_count,
    header.abandon_reason === null ? header.accepted_count : "abandoned",
    header.jury_count,
    header.step / 1000,
    header.worker_reward,
    header.validator_reward,
    header.vested_amount ?? header.worker_reward,
    header.forfeited_amount ?? 0,
    header.model.digest.slice(0, 12),
  ];
}

function formatSeconds(durationMs) {
  return `${(durationMs / 1000).toFixed(1)} s`;
}

async function pollCoordinator() {
  const banner = document.getElementById("error");
  try {
    if (!document.hidden) await refreshDashboard();
    banner.hidden = true;
  } catch (error) {
    banner.textContent = `This page may be out of date; retrying. (${error.message})`;
    banner.hidden = false;
  }
  setTimeout(pollCoordinator, POLL_INTERVAL_MS);
}

const keyInput = document.getElementById("key");
document.getElementById("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpKey(keyInput.value);
});
if (location.hash) {
  keyInput.value = location.hash.slice(1);
  lookUpKey(keyInput.value);
}
setInterval(renderCountdown, COUNTDOWN_INTERVAL_MS);
pollCoordinator();
