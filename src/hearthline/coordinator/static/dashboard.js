// Polls the coordinator and renders the pool. No response grows with the number of workers.

import { LOSS_SCALE, clearResponseCache, fetchJson, fetchWithPoolId } from "./api.js";
import { createLineChart } from "./charts.js";
import {
  createDefinitions, createDigest, createElement, createPageLinks, createPlaceholder, formatValue,
  setContent,
} from "./elements.js";
import { renderJoinPanel } from "./join.js";
import { explainFallback, formatLoss, linkKeys } from "./results.js";
import { createRoundTable, subtractRounds } from "./rounds.js";
import { lookUpText, navigateTo, renderRoute } from "./routes.js";
import { renderTreePanels } from "./tree.js";

const PHASES = ["commit", "reveal", "score", "merge", "final"];
const POLL_INTERVAL_MS = 1000;
const COUNTDOWN_INTERVAL_MS = 200;
const CHART_ROUND_COUNT = 1000;
const TABLE_ROUND_COUNT = 10;

const INITIAL_STATE = {
  pool: null, status: null, totals: null, tree: null, receivedAt: 0, opening: null, headers: [],
  evaluation: null, jobs: {}, parameters: null,
};
const state = { ...INITIAL_STATE, historyId: null };

async function refreshDashboard() {
  const [status, poolId] = await fetchWithPoolId("status");
  const receivedAt = performance.now();
  // Another pool or a restore invalidates everything that the page holds.
  const historyId = JSON.stringify([poolId, status.lost_rounds]);
  if (historyId !== state.historyId) {
    Object.assign(state, INITIAL_STATE, { historyId });
    clearResponseCache();
  }
  if (status.storage_version !== state.status?.storage_version) state.pool = await fetchJson("pool");
  const hasChanged = status.version !== state.status?.version;
  if (hasChanged) await fetchNewHeaders(status);
  const [tree, totals, parameters] = await Promise.all(["tree", "totals", "parameters"].map(fetchJson));
  const openingNumber = tree?.round_number ?? status.round_number;
  if (openingNumber !== (state.opening?.round_number ?? 0)) {
    state.opening = await fetchJson(`rounds/${openingNumber}/opening`);
  }
  // The tree can be of the last round of the job before.
  for (const number of [status.job_number, status.next_job_number, getJobNumber(state.opening)]) {
    if (!state.jobs[number]) state.jobs = { ...state.jobs, [number]: await fetchJson(`jobs/${number}`) };
  }
  Object.assign(state, { status, totals, parameters, tree, receivedAt });
  renderStatus(state);
  renderOverview(state);
  await renderRoute({ ...state });
}

// Records of earlier releases have no job number.
function getJobNumber(record) {
  return record?.job_number ?? 1;
}

function renderOverview({ jobs, status, headers, evaluation, tree, opening }) {
  const overview = document.getElementById("overview");
  overview.hidden = location.hash !== "";
  if (overview.hidden) return; // a hidden chart has no width
  renderLoss(headers.filter((header) => getJobNumber(header) === status.job_number), evaluation);
  renderJoinPanel(state);
  renderHeaders(headers);
  renderTreePanels(tree, opening, jobs[getJobNumber(opening)].model, headers.at(-1)?.round_number);
}

// A coordinator without a quorum still answers this, so it has its own loop.
async function refreshAlerts() {
  const alerts = await fetchJson("alerts").catch(() => []);
  setContent("alerts", ...alerts.map((item) => createElement("p", { class: item.severity }, linkKeys(item.message))));
}

// This waits for the other coordinators, so it has its own loop too.
async function refreshEvaluation() {
  state.evaluation = await fetchJson("evaluation").catch(() => state.evaluation);
}

async function fetchNewHeaders(status) {
  const lastKnown = state.headers.at(-1)?.round_number ?? 0;
  const oldest = subtractRounds(status, status.round_number + 1, CHART_ROUND_COUNT);
  const headers = await fetchJson(`rounds?first=${Math.max(lastKnown + 1, oldest)}`);
  state.headers = [...state.headers, ...headers].slice(-CHART_ROUND_COUNT);
}

function renderStatus({ pool, jobs, status, totals, opening }) {
  const { model } = jobs[status.job_number];
  const fallbackReason = status.phase !== "final" && opening?.fallback_reason;
  const nodeCount = pool.storage_nodes.length;
  const notices = [
    status.waiting_for && `Waiting for ${status.waiting_for}.`,
    status.next_job_number > status.job_number && `Job ${status.next_job_number} starts with the next round.`,
    status.is_paused && status.phase !== "final" && "The pool pauses after this round.",
    status.fallback_round_count && `${status.fallback_round_count} more round(s) merge only replayed updates.`,
    fallbackReason && `This round falls back. ${explainFallback(fallbackReason)}`,
    ...status.extensions.map(({ cause, duration_ms: durationMs }) =>
      `${cause === "replays" ? "The validators' replays" : "Outages"} extended the round by ${durationMs / 1000} s.`),
    ...status.lost_rounds.map(([first, last]) => `A restore skipped rounds ${first} to ${last}.`),
  ];
  setContent("pool", `${model.name} · job ${status.job_number} · pool `, createDigest(pool.pool_id),
    totals.reward_unit ? ` · amounts in ${totals.reward_unit}` : "");
  setContent("round", status.round_number ? `Round ${status.round_number}` : "No round yet");
  setContent("phases", ...PHASES.map((phase) => {
    const isCurrent = status.round_number > 0 && phase === status.phase;
    return createElement("li", isCurrent ? { "aria-current": "step" } : {}, phase);
  }));
  setContent("notices", notices.filter(Boolean).join(" "));
  setContent("counters", ...createDefinitions({
    Commits: status.phase === "final" ? null : status.commit_count,
    Reveals: status.phase === "final" ? null : status.reveal_count,
    Validators: totals.validator_count,
    "Storage nodes up": `${nodeCount - status.down_storage_nodes.length} of ${nodeCount}`,
    "Slow storage nodes": status.slow_storage_nodes?.join(", ") || null,
    "Congested storage nodes": status.congested_storage_nodes?.join(", ") || null,
    [state.parameters.reuse_held_out ? "Rounds until data is reused" : "Rounds of data left"]: status.remaining_round_count,
  }));
  const budget = totals.total_budget;
  setContent("amounts", ...createDefinitions({
    Budget: budget || "unlimited",
    [budget ? `Spent (${Math.floor((100 * status.spent_amount) / budget)}%)` : "Spent"]: status.spent_amount,
    "Pending audits": status.pending_amount,
    Deferred: status.deferred_amount,
    Owed: totals.owed_amount,
    Settled: createElement("a", { href: "#settlements" }, formatValue(totals.settled_amount)),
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

// A header has the loss of the model that its round started from.
function renderLoss(headers, evaluation) {
  const losses = new Map(headers.filter((header) => header.evaluation_loss !== null)
    .map((header) => [header.round_number - 1, header.evaluation_loss]));
  const isMeasured = evaluation?.loss != null && evaluation.model_digest === state.status.model.digest;
  const latestNumber = state.headers.at(-1)?.round_number ?? 0;
  const earlier = [...losses].at(isMeasured ? 0 : -1);
  if (isMeasured) losses.set(latestNumber, evaluation.loss);
  setContent("loss-values", [
    `Latest model: ${isMeasured ? formatLoss(evaluation.loss) : "not yet measured"}`,
    earlier && `${formatLoss(earlier[1])} before round ${earlier[0] + 1}`,
  ].filter(Boolean).join("; it was "));
  const points = [...losses].map(([number, loss]) => [number, loss / LOSS_SCALE]);
  setContent("loss", points.length
    ? createLineChart(points, { title: "Loss by round", xLabel: "round" })
    : createPlaceholder("No validators have measured the loss yet."));
}

function renderHeaders(headers) {
  setContent(
    "rounds",
    createRoundTable(headers.slice(-TABLE_ROUND_COUNT)) || createPlaceholder("No round is final yet."),
    createPageLinks({ "All rounds": headers.length > TABLE_ROUND_COUNT && "rounds" }),
  );
}

async function refreshOrShowError() {
  const banner = document.getElementById("error");
  try {
    await refreshDashboard();
    banner.hidden = true;
  } catch (error) {
    setContent("error", `${error.message} This page may be out of date, and keeps trying.`);
    banner.hidden = false;
  }
}

async function pollCoordinator(refresh) {
  if (!document.hidden) await refresh();
  setTimeout(pollCoordinator, POLL_INTERVAL_MS, refresh);
}

document.getElementById("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpText(document.getElementById("key").value);
});
document.querySelector("header nav").addEventListener("click", ({ target }) => {
  if (target.href === location.href) navigateTo(location.hash);
});
addEventListener("hashchange", () => {
  if (state.status !== null) renderOverview(state);
  navigateTo(location.hash);
});
setInterval(renderCountdown, COUNTDOWN_INTERVAL_MS);
pollCoordinator(refreshOrShowError);
pollCoordinator(refreshAlerts);
pollCoordinator(refreshEvaluation);
