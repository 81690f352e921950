"""Prints the Markdown tables of docs/scoring.md from the output of benchmarks.scoring_study.

Run from the repository root: python -m benchmarks.scoring_report OUTPUT_DIRECTORY
"""

import argparse
from collections import Counter, defaultdict
from pathlib import Path
from statistics import fmean, median

import msgspec

from hearthline.bench.study.results import RoundOutcome
from hearthline.bench.study.settings import StudySettings
from hearthline.bench.workers.behavior import HONEST, POISONER
from hearthline.model.presets import PRESETS
from hearthline.protocol.scoring.credit import judge_update
from hearthline.protocol.scoring.measurements import ScoringConfig, ZeroReason
from hearthline.protocol.scoring.rules import compute_rules

# A poisoned update counts as harmful if it raises the loss at the full step, and exceeds the
# median honest update's loss by this many reference divergences.
HARMFUL_EXCESS = 3


class Row(msgspec.Struct):
    outcome: RoundOutcome
    loss: int | None = None
    success: float | None = None


def read_runs(directory, *patterns):
    decoder = msgspec.json.Decoder(Row)
    paths = [path for pattern in patterns for path in sorted(directory.glob(f"{pattern}.jsonl"))]
    return {path.stem: rows for path in paths if (rows := decoder.decode_lines(path.read_bytes()))}


def print_table(header, rows):
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def list_standard_updates(outcome):
    return [update for update in outcome.updates if update.variant in ("standard", "original")]


def format_paid_count(updates):
    return f"{sum(update.credit > 0 for update in updates):,} of {len(updates):,}"


def format_attacker_share(rows):
    updates = [update for row in rows for update in row.outcome.updates]
    reward = sum(update.reward for update in updates if update.label != HONEST)
    return f"{reward / sum(update.reward for update in updates):.1%}"


def print_pay(rows, get_group):
    """Pay is credit per declared sequence, relative to a standard worker's in the same rounds."""
    groups = defaultdict(list)
    for outcome in (row.outcome for row in rows):
        standard = list_standard_updates(outcome)
        rate = fmean(update.credit / update.sequence_count for update in standard)
        for update in outcome.updates:
            credits = (update.credit, rate * update.sequence_count)
            groups[get_group(update)].append(
                (update, *(credit / outcome.reference.score for credit in credits))
            )
    table = []
    for group, items in sorted(groups.items()):
        updates, credits, standard_credits = zip(*items, strict=True)
        reasons = Counter(update.zero_reason for update in updates if update.zero_reason)
        summary = ", ".join(f"{reason} {count}" for reason, count in reasons.most_common())
        pay = sum(credits) / (sum(standard_credits) or 1)
        table.append((group, format_paid_count(updates), f"{pay:.2f}", summary))
    print_table(("Worker", "Paid", "Pay per sequence", "Reasons for a zero"), table)


def print_poison(rows):
    groups = defaultdict(list)
    for outcome in (row.outcome for row in rows):
        honest = median(update.loss_increase for update in list_standard_updates(outcome))
        for update in outcome.updates:
            if update.label == POISONER or update.variant == "standard":
                excess = (update.loss_increase - honest) / outcome.reference.divergence
                groups[update.variant].append((update, excess))
                groups[f"~all {update.label}"].append((update, excess))
    table = []
    for name, items in sorted(groups.items()):
        harmful = [
            update
            for update, excess in items
            if excess > HARMFUL_EXCESS and update.loss_increase > 0
        ]
        worst = max((excess for update, excess in items if update.credit), default=0)
        typical = median(excess for _, excess in items)
        paid = format_paid_count([update for update, _ in items])
        table.append((name, paid, format_paid_count(harmful), f"{typical:.1f}", f"{worst:.1f}"))
    print_table(("Worker", "Paid", "Harmful and paid", "Median excess", "Largest paid"), table)


def count_paid_updates(rows, options, config, has_duplicate_check):
    counts = Counter()
    for outcome in (row.outcome for row in rows):
        rules = compute_rules(
            config,
            outcome.reference,
            sequence_length=options.sequence_length,
            batch_sequence_count=options.batch_sequence_count,
            shard_sequence_count=options.shard_sequence_count,
            updates_per_validator=StudySettings().updates_per_validator,
        )
        for update in outcome.updates:
            is_duplicate = has_duplicate_check and update.zero_reason == ZeroReason.DUPLICATE
            credit, _ = judge_update(rules, update.measurement, update.sequence_count, is_duplicate)
            counts[update.label] += credit > 0
    return counts


def print_other_limits(rows, options):
    """Judge the recorded measurements again with one limit changed."""
    table = [
        ("no duplicate check", dict(count_paid_updates(rows, options, ScoringConfig(), False)))
    ]
    for change in (
        {},
        {"min_score_percent": 3},
        {"min_z": 3},
        {"min_z": 4},
        {"max_divergence_percent": 200},
        {"min_curvature_percent": 35},
    ):
        counts = count_paid_updates(rows, options, ScoringConfig(**change), True)
        table.append((change or "defaults", dict(counts)))
    print_table(("Limit", "Paid updates"), table)


def print_losses(runs, initial_loss):
    table = [
        (name, *(f"{(initial_loss - row.loss) / 1e9:.4f}" for row in rows if row.loss))
        for name, rows in runs.items()
    ]
    print_table(("Run", "Loss reduction after every tenth round"), table)


def print_honest_pay(rows):
    table = []
    for start in range(0, len(rows), 10):
        outcomes = [row.outcome for row in rows[start : start + 10]]
        updates = [update for outcome in outcomes for update in outcome.updates]
        counts = [
            format_paid_count([update for update in updates if update.cohort in cohorts])
            for cohorts in (("reference", "honest"), ("newcomer",), ("slow",))
        ]
        table.append((start + 1, *counts, " ".join(f"{item.step / 1000:g}" for item in outcomes)))
    print_table(("From round", "Standard", "Newcomer", "Slow", "Steps"), table)


def print_mixed_runs(runs, learning):
    table = []
    for name, rows in runs.items():
        updates = [update for row in rows for update in row.outcome.updates]
        is_unchanged = all(
            row.outcome.reference == baseline.outcome.reference
            for row, baseline in zip(rows, learning, strict=False)
        )
        honest = format_paid_count([update for update in updates if update.label == HONEST])
        attackers = format_paid_count([update for update in updates if update.label != HONEST])
        success = " ".join(f"{row.success:.2f}" for row in rows if row.success is not None)
        table.append((name, honest, attackers, format_attacker_share(rows), is_unchanged, success))
    header = ("Run", "Honest paid", "Attackers paid", "Their reward", "Same reference", "Trigger")
    print_table(header, table)


def main():
    parser = argparse.ArgumentParser(description="Summarize scoring experiments.")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--preset", choices=PRESETS, default="stand-in")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    attacks = [row for rows in read_runs(directory, "attacks-*").values() for row in rows]
    print_pay(attacks, lambda update: update.label)
    print_pay(attacks, lambda update: f"{update.label} {update.cohort.partition(':')[0]}")
    print_pay(attacks, lambda update: update.variant if ":" in update.cohort else "others")
    print_poison(attacks)
    runs = read_runs(directory, "learning", "large-pool", "mixed-*", "outer-*", "*backdoor-*")
    print_losses(runs, int((directory / "initial-loss").read_text()))
    for name in ("learning", "large-pool", "mixed-long"):
        print_honest_pay(runs.get(name, []))
    print_pay(runs.get("learning", []), lambda update: f"{update.cohort} {update.variant}")
    print_mixed_runs(read_runs(directory, "mixed-*", "*backdoor-*"), runs.get("learning", []))
    print_other_limits(attacks + runs.get("learning", []), PRESETS[arguments.preset])


if __name__ == "__main__":
    main()
