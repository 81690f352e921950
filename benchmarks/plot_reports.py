"""Plot evaluations against workers, and one round's timeline, from `hearthline bench` reports."""

import argparse
import json
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

STAGES = {
    "sealed": "drain and seal",
    "majority_reported": "half of the reports",
    "scored": "other reports, grace, juries, spares",
    "leaves_summed": "last leaf sum",
    "merged": "inner sums",
    "step_chosen": "step votes",
    "final": "store the model",
}


def plot_evaluations(reports):
    series = defaultdict(list)
    for report in reports:
        scenario = report["scenario"]
        count = max(summary["max_evaluations_per_validator"] for summary in report["rounds"])
        label = f"{scenario['scoring'] or 'bounded'}, {scenario['model']} model"
        series[label].append((scenario["workers"] / scenario["validators"], count))
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    for label, points in sorted(series.items()):
        axes.plot(*zip(*sorted(points), strict=True), marker="o", label=label)
    axes.axhline(64, color="gray", linestyle="--", label="limit of 64")
    axes.set(xlabel="Workers per validator", ylabel="Evaluations of the busiest validator", ylim=0)
    axes.legend()
    return figure


def plot_timeline(summary):
    ends_s = {label: summary["timeline_ms"][name] / 1000 for name, label in STAGES.items()}
    ends_s["a client fetches the model"] = summary["deadline_to_final_s"]
    figure = Figure(figsize=(7, 3.2), layout="constrained")
    axes, start_s = figure.subplots(), 0.0
    for label, end_s in ends_s.items():
        bar = axes.barh(label, end_s - start_s, left=start_s, color="tab:blue")
        axes.bar_label(bar, [f" {end_s - start_s:.1f} s"])
        start_s = end_s
    axes.invert_yaxis()
    axes.set(xlabel="Seconds after the reveal deadline", xlim=(0, 1.12 * start_s))
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="the first gives the timeline")
    parser.add_argument("--output-directory", type=Path, default=Path("docs/images"))
    options = parser.parse_args()
    reports = [json.loads(path.read_bytes()) for path in options.reports]
    slowest = max(reports[0]["rounds"], key=lambda summary: summary["deadline_to_final_s"])
    plot_evaluations(reports).savefig(options.output_directory / "evaluations.png")
    plot_timeline(slowest).savefig(options.output_directory / "timeline.png")


if __name__ == "__main__":
    main()
