"""The output of `hearthline worker --check`."""

from typing import TYPE_CHECKING

from hearthline.cli.output import print_fields
from hearthline.protocol.amounts import format_amount

if TYPE_CHECKING:
    from hearthline.worker.check import MachineCheck


def _describe_training(result: "MachineCheck") -> str | None:
    if (count := result.trained_sequence_count) is None:
        return None
    size = result.shard_sequence_count
    text = f"{100 * count // size}% of a shard ({count:,} of {size:,} sequences)"
    return text if result.is_exact else f"{text}; it rounds differently, so it trains twice"


def _describe_vesting(result: "MachineCheck") -> str:
    count = result.vesting_round_count
    minutes = f"about {(count + 1) * result.round_s / 60:.1f} minutes after it opens"
    if not count:
        return f"when the update's round is final, {minutes}"
    return f"after an audit, about {count:,} round(s) later than the update's: {minutes}"


def print_machine_check(result: "MachineCheck") -> None:
    """Print whether the machine qualifies, and the estimates."""
    used = f"{result.memory_size / 1e9:.2f} GB used of " if result.memory_size else ""
    rate, required_rate = result.uplink_bytes_per_s, result.required_uplink_bytes_per_s
    uplink = "not measured" if rate is None else f"about {rate * 8 / 1e6:.3g} Mbit/s"
    if result.max_bytes_per_s:
        uplink += f" under --max-mbit {result.max_bytes_per_s * 8 / 1e6:g} for each process"
    print_fields(
        {
            "Pool": result.pool_id,
            "Job": f"{result.job_number}: {result.model}",
            "Qualifies": f"no: {'; '.join(result.problems)}" if result.problems else "yes",
            "Not training": result.pool_notice,
            "Trains": _describe_training(result),
            "Memory": f"{used}{result.available_memory_size / 1e9:.1f} GB available",
            "Uplink": f"{uplink}; an update needs {required_rate * 8 / 1e6:.3g} Mbit/s",
            "Pay": (
                f"about {format_amount(result.reward_per_hour, result.reward_unit)} per hour, "
                f"from {result.full_reward:,} for a "
                f"whole shard and rounds of {result.round_s:,.0f} s"
                + ("" if result.is_round_measured else " (estimated; the job has no trained round)")
            ),
            "Vests": _describe_vesting(result),
        }
    )
