"""The rates and prices behind a reward."""

from hearthline.protocol.amounts import format_amount
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundHeader, RoundOpening, UpdateResult
from hearthline.protocol.rounds.windows import compute_retry_margin_ms
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.scoring.rewards import compute_reward_pools

RATE_TOLERANCE = 1.25  # an upload's rate may differ from the expected one by this factor


def compute_upload_time_s(parameters: Parameters) -> float:
    """Return the time from a round's commit deadline to its send-by time."""
    window_ms = parameters.reveal_window_ms
    return (window_ms - compute_retry_margin_ms(parameters, window_ms)) / 1000


def describe_uplink(update_size: int, parameters: Parameters) -> str:
    """Return a sentence that states the upload rate that a reveal needs."""
    duration_s = compute_upload_time_s(parameters)
    return (
        f"Uploading {update_size / 1e6:.3g} MB in {duration_s:g} s needs an uplink "
        f"above {update_size * 8 / 1e6 / duration_s:.3g} Mbit/s."
    )


def describe_upload_limit(
    update_size: int, parameters: Parameters, max_bytes_per_s: float
) -> str | None:
    """Return a sentence if an upload at `max_bytes_per_s` may end after the send-by time."""
    duration_s, allowed_s = update_size / max_bytes_per_s, compute_upload_time_s(parameters)
    if RATE_TOLERANCE * duration_s <= allowed_s:
        return None
    return (
        f"--max-mbit allows this process {max_bytes_per_s * 8 / 1e6:g} Mbit/s, so an update takes "
        f"{duration_s:.3g} s and may miss the send-by time after {allowed_s:g} s; allow it over "
        f"{RATE_TOLERANCE * update_size * 8 / 1e6 / allowed_s:.3g} Mbit/s"
    )


def describe_reward(opening: RoundOpening, header: RoundHeader, result: UpdateResult) -> str:
    """Return the factors of a reward that change from round to round."""
    parameters, shard_size = opening.parameters, opening.procedure.shard_sequence_count
    full_reward, _ = compute_reward_pools(parameters, parameters.round_reward)
    count = parameters.full_reward_worker_count
    unit = parameters.reward_unit
    price = f"about {format_amount(full_reward // count, unit)}" if count else "a fixed price"
    text = (
        f"This round paid {price} for its reference gain of "
        f"{opening.reference.gain / LOSS_SCALE:.6f} nats, which follows earlier rounds, and in "
        f"proportion up to {parameters.scoring.max_score_percent}% of that."
    )
    if (count := result.commit.body.sequence_count) < shard_size:
        text += f" Training {count} of {shard_size} sequences lowered the reward."
    amount = header.worker_reward + header.deferred_amount
    slack = header.reveal_count + len(opening.validators)  # each reward is rounded down
    is_budget_spent = amount + header.validator_reward + slack >= opening.reward_budget
    if is_budget_spent or amount + header.reveal_count >= full_reward:
        text += f" Rewards were scaled down: the round's updates shared {amount:,}."
    return text
