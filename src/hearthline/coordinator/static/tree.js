// The panels that show a `TreeView`: reveals, tasks, disputes and evaluations.

import { createBarChart } from "./charts.js";
import {
  createElement, createPlaceholder, createTable, formatValue, setContent,
} from "./elements.js";

const CELL_STATES = ["waiting", "reporting", "done", "disputed"];
const CAP_PER_BUDGET = 1.6; // juries and spare seats come on top of the leaf budget

export function renderTreePanels(tree, opening, model) {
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
  renderDisputes(tree.juries, opening.validators);
  renderEvaluations(tree, opening.parameters, model);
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
    height === sums.length - 1 ? "Root sum" : `Sums ${height}`,
    level.map((isDone, index) => createCell(isDone ? "done" : "waiting", `Sum ${index}`)),
  ));
  const keys = CELL_STATES.map((state) => createElement("span", {}, createCell(state, ""), state));
  const legend = createElement("p", { class: "legend note" }, ...keys);
  const locked = `${leaves.filter((leaf) => leaf.is_locked).length} of ${leaves.length}`;
  setContent("tree-note", `Round ${number} · ${locked} leaves locked · disputes: ${juries.length}`);
  setContent("tree", ...sumLevels.reverse(), createLevel("Scores", leafCells), legend);
}

function renderDisputes(juries, validators) {
  const formatKeys = (indexes) => indexes.map((index) => validators[index].slice(0, 8)).join(", ");
  const rows = juries.map((jury) => [
    jury.leaf_index,
    jury.update_index,
    formatKeys(jury.parties),
    jury.is_closed ? formatKeys(jury.convicted) || "nobody" : "jury is voting",
  ]);
  const columns = ["Leaf", "Update", "Parties", "Convicted"];
  setContent("disputes", rows.length ? createTable(columns, rows) : "");
}

function renderEvaluations(tree, parameters, model) {
  const budget = parameters.scoring.evaluation_budget;
  const cap = Math.round(budget * CAP_PER_BUDGET);
  const counts = tree.token_counts
    .map((tokenCount) => tokenCount / (model.batch_sequence_count * model.sequence_length))
    .sort((first, second) => second - first);
  const highest = counts[0].toFixed(1);
  setContent("evaluations-note", `Round ${tree.round_number} · self-reported · highest ${highest}`);
  // One validator that reports a huge count must not flatten every other bar.
  setContent("evaluations", createBarChart(counts.map((count) => Math.min(count, 8 * cap)), {
    title: "Evaluations per validator",
    xLabel: "validators, highest count first",
    limits: parameters.scoring.mode === "bounded" ? { "leaf budget": budget, cap } : {},
  }));
}
