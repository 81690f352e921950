// The panels that show a `TreeView`: reveals, tasks, disputes and evaluations.

import { createBarChart } from "./charts.js";
import {
  createElement, createKeyLinks, createNote, createPageLinks, createPlaceholder, formatValue, setContent,
} from "./elements.js";

const CELL_STATES = ["waiting", "reporting", "done", "disputed"];
const SUM_LEVELS = ["Bundle sums", "Range sums"];
const MAX_PER_MEDIAN = 8;

export function renderTreePanels(tree, opening, model, finalRoundNumber) {
  if (tree === null || opening === null) {
    for (const id of ["reveals", "tree", "evaluations"]) {
      setContent(id, createPlaceholder("Shown once commits close."));
      setContent(`${id}-note`);
    }
    setContent("disputes");
    return;
  }
  renderReveals(tree, opening.parameters);
  renderTasks(tree);
  renderDisputes(tree, opening.validators, tree.round_number <= finalRoundNumber);
  renderEvaluations(tree, model);
}

function renderReveals(tree, parameters) {
  const counts = tree.reveals_per_second;
  const total = formatValue(counts.reduce((sum, count) => sum + count, 0));
  const peak = formatValue(Math.max(0, ...counts));
  setContent("reveals-note", `Round ${tree.round_number} · total ${total} · peak ${peak}`);
  setContent("reveals", createBarChart(counts, {
    title: "Reveals per second",
    xLabel: "seconds into the reveal window",
    barCount: Math.ceil(parameters.reveal_window_ms / 1000),
  }));
}

function createCell(state, title) {
  return createElement("span", { class: `cell ${state}`, title });
}

function createLevel(label, cells) {
  if (cells.length === 0) return "";
  const row = createElement("div", { class: cells.length > 70 ? "cells dense" : "cells" }, ...cells);
  const heading = createElement("span", { class: "note" }, label);
  return createElement("div", { class: "level" }, heading, row);
}

function getLeafState(leaf, isDisputed) {
  if (isDisputed) return "disputed";
  if (leaf.is_locked) return "done";
  return leaf.report_count > 0 ? "reporting" : "waiting";
}

function renderTasks({ round_number: number, leaves, sums, juries }) {
  if (leaves.length === 0) {
    setContent("tree-note", `Round ${number}`);
    setContent("tree", createPlaceholder("Tasks start when the reveals are sealed."));
    return;
  }
  const disputedLeaves = new Set(juries.map((jury) => jury.leaf_index));
  const leafCells = leaves.map((leaf, index) => createCell(
    getLeafState(leaf, disputedLeaves.has(index)),
    `Leaf ${index}: ${leaf.update_count} updates, ${leaf.report_count}/${leaf.seat_count} reports`,
  ));
  const sumLevels = sums.map((level, height) => createLevel(
    SUM_LEVELS[height] ?? "Sums",
    level.map((isDone, index) => createCell(isDone ? "done" : "waiting", `Sum ${index}`)),
  ));
  const keys = CELL_STATES.map((state) => createElement("span", {}, createCell(state, ""), state));
  const legend = createElement("p", { class: "legend note" }, ...keys);
  const locked = `${leaves.filter((leaf) => leaf.is_locked).length} of ${leaves.length}`;
  setContent("tree-note", `Round ${number} · ${locked} leaves locked · disputes: ${juries.length}`);
  setContent("tree", ...sumLevels.reverse(), createLevel("Scores", leafCells), legend);
}

function renderDisputes({ round_number: number, juries: disputes }, validators, isFinal) {
  const keys = [...new Set(disputes.flatMap((dispute) => dispute.convicted))].map((index) => validators[index]);
  const openCount = disputes.filter((dispute) => !dispute.is_closed).length;
  setContent(
    "disputes",
    createPageLinks({ "Workers and parties of the disputes": isFinal && disputes.length && `round/${number}` }),
    openCount ? createNote(`Disputes still voting: ${openCount}`) : "",
    keys.length ? createNote("Found wrong: ", createKeyLinks(keys)) : "",
  );
}

function renderEvaluations(tree, model) {
  const counts = tree.token_counts
    .map((tokenCount) => tokenCount / (model.batch_sequence_count * model.sequence_length))
    .sort((first, second) => second - first);
  const highest = counts[0].toFixed(1);
  const summary = `self-reported, shown after the reveals · highest ${highest}`;
  setContent("evaluations-note", `Round ${tree.round_number} · ${summary}`);
  // One validator that reports a huge count must not flatten every other bar.
  const limit = MAX_PER_MEDIAN * Math.max(8, counts[counts.length >> 1]);
  setContent("evaluations", createBarChart(counts.map((count) => Math.min(count, limit)), {
    title: "Evaluations per validator",
    xLabel: "validators, highest count first",
  }));
}
