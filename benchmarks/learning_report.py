"""The tables and the plot of `benchmarks.learning`."""

import math
from itertools import pairwise

from matplotlib.figure import Figure

from benchmarks.learning_runs import ROUND_COUNT

OPTIMIZER_LABELS = {"adam": "one process, Adam", "own": "one process, our optimizer"}


def select_best_baselines(runs, optimizer):
    """Return the run with the lowest loss for each round count, in order."""
    candidates = [run for run in runs.values() if run.get("optimizer") == optimizer]
    best = {run["round_count"]: run for run in sorted(candidates, key=lambda run: -run["loss"])}
    return [best[count] for count in sorted(best)]


def describe_speedup(loss, baselines):
    """Interpolate the rounds that `baselines` need for `loss`, on a logarithmic axis."""
    if not baselines:
        return "not measured"
    if loss > baselines[0]["loss"]:
        return f"under {baselines[0]['round_count'] / ROUND_COUNT:g}x"
    for shorter, longer in pairwise(baselines):
        if longer["loss"] <= loss:
            share = (shorter["loss"] - loss) / (shorter["loss"] - longer["loss"])
            count = shorter["round_count"] ** (1 - share) * longer["round_count"] ** share
            return f"{count / ROUND_COUNT:.1f}x"
    return f"over {baselines[-1]['round_count'] / ROUND_COUNT:g}x"


def describe_pool(name, runs):
    run = runs[name]

    def add_field(field):
        return sum(item[field] for item in run["rounds"])

    paid_share = add_field("paid_count") / add_field("worker_count")
    parts = [f"loss {run['loss']:.4f}", f"{paid_share:.1%} of honest updates paid"]
    if name.startswith("pool-"):
        for optimizer in OPTIMIZER_LABELS:
            speedup = describe_speedup(run["loss"], select_best_baselines(runs, optimizer))
            parts.append(f"{speedup} against {optimizer}")
    elif name.startswith("long-"):
        parts.append(
            f"{sum(not item['step_index'] for item in run['rounds'])} rounds without a step"
        )
        parts.append("curve " + " ".join(f"{loss:.3f}" for _, loss in run["curve"]))
    elif "attack-none" in runs:
        initial_loss = run["curve"][0][1]
        share = (initial_loss - run["loss"]) / (initial_loss - runs["attack-none"]["loss"])
        parts.append(f"{share:.1%} of the loss reduction")
        parts.append(
            f"attackers' weight {1 - add_field('honest_weight') / add_field('weight'):.1%}"
        )
    return ", ".join(parts)


def print_report(results):
    for model, runs in results.items():
        if len({run["test_digest"] for run in runs.values()}) > 1:
            raise SystemExit(f"the runs of {model} have different test sets; use a new directory")
        for optimizer, label in OPTIMIZER_LABELS.items():
            for run in select_best_baselines(runs, optimizer):
                print(
                    f"{model}, {label}, {run['round_count']} rounds: loss {run['loss']:.4f} "
                    f"(batch {run['batch_size']}, rate {run['learning_rate']})"
                )
        for name, run in runs.items():
            if "rounds" in run:
                print(f"{model}, {name}: {describe_pool(name, runs)}")


def write_plot(results, path):
    figure = Figure(figsize=(max(7.5, 4.2 * len(results)), 3.9), layout="constrained")
    figure.suptitle("Test loss by round; in parentheses, the speed-up over one tuned Adam process")
    (panels,) = figure.subplots(1, len(results), squeeze=False)
    for axes, (model, runs) in zip(panels, results.items(), strict=True):
        pools = {int(name[5:]): run for name, run in runs.items() if name.startswith("pool-")}
        for count, run in sorted(pools.items()):
            speedup = describe_speedup(run["loss"], select_best_baselines(runs, "adam"))
            rounds, losses = zip(*run["curve"][1:], strict=True)
            color = f"C{round(math.log(count, 4)) - 1}"
            axes.plot(rounds, losses, color=color, label=f"{count} workers ({speedup})")
            axes.axhline(run["loss"], color=color, linewidth=0.6, linestyle=":")
        for (optimizer, label), color in zip(OPTIMIZER_LABELS.items(), ("0", "0.6"), strict=True):
            baselines = select_best_baselines(runs, optimizer)
            rounds, losses = ([run[key] for run in baselines] for key in ("round_count", "loss"))
            axes.plot(rounds, losses, "o--", color=color, markersize=4, label=label)
        axes.set(
            title=model, xlabel="rounds", ylabel="nats per token", xscale="log", xlim=(3, 1100)
        )
        axes.xaxis.set_major_formatter("{x:g}")
        axes.legend(frameon=False, fontsize=7)
    figure.savefig(path, dpi=110)
