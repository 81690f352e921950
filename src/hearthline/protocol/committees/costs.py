"""The tokens of each kind of work, and the time that the slowest supported validator needs."""

from hearthline.protocol.arithmetic.previews import compute_measured_size, has_previews
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.declarations import build_row_gradient_dtype
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST, ScoringRules

MAX_UPDATES_PER_PASS = 4  # that a validator may collect before it runs the slice through them
PRODUCT_TOKEN_COUNT = 8  # that cost as much as the norm and the gain of an unscreened update


def count_validator_tasks(parameters: Parameters, validator_count: int, task_count: int) -> int:
    """Return a validator's mean share of `task_count` tasks of a committee each, rounded up."""
    return -(-task_count * min(parameters.committee_size, validator_count) // validator_count)


def compute_read_size(parameters: Parameters, update_size: int, *, is_screened: bool) -> int:
    """Return the mean bytes that a member downloads per update: one member also sums it."""
    if not has_previews(parameters, update_size // 2):
        return update_size
    size = compute_measured_size(parameters, update_size // 2, is_screened=is_screened)
    return size + update_size // parameters.committee_size


def compute_row_gradients_size(spec: ModelSpec, rules: ScoringRules) -> int:
    """Return the mean bytes of the gradients that a member keeps for one update's row check."""
    return -(-build_row_gradient_dtype(spec.value_count).itemsize * rules.row_check_percent // 100)


def count_replay_tokens(spec: ModelSpec, sequence_count: int) -> int:
    """Return the tokens of training on `sequence_count` sequences."""
    return GRADIENT_PASS_COST * sequence_count * spec.sequence_length


def count_gradient_tokens(spec: ModelSpec) -> int:
    """Return the tokens of the gradient of one held-out batch."""
    return GRADIENT_PASS_COST * spec.batch_token_count


def estimate_shard_replay_ms(spec: ModelSpec, parameters: Parameters) -> int:
    """Return the time to replay a shard: by `sequence_replay_us`, or else `evaluation_time_ms`."""
    sequence_count = parameters.training.shard_sequence_count
    if parameters.sequence_replay_us:
        return -(-sequence_count * parameters.sequence_replay_us // 1000)
    token_count = count_replay_tokens(spec, sequence_count)
    return CostModel(spec, parameters).estimate_compute_ms(token_count)


def estimate_delivery_s(
    spec: ModelSpec, parameters: Parameters, commit_count: int, storage_node_count: int
) -> float:
    """Return the time in which storage sends every worker the mean, at half of its links' rate."""
    bytes_per_s = max(1, storage_node_count) * parameters.storage_bytes_per_s / 2
    return commit_count * 2 * spec.value_count / bytes_per_s


class CostModel:
    """Converts tokens and bytes to milliseconds."""

    def __init__(self, spec: ModelSpec, parameters: Parameters) -> None:
        self.update_size = 2 * spec.value_count
        self.read_size = compute_read_size(parameters, self.update_size, is_screened=True)
        self.min_read_size = compute_read_size(parameters, self.update_size, is_screened=False)
        self._batch_token_count = spec.batch_token_count
        self._parameters = parameters
        self.product_ms = self.estimate_compute_ms(PRODUCT_TOKEN_COUNT)

    def estimate_transfer_ms(self, byte_count: int) -> int:
        """Return the time to transfer `byte_count` bytes."""
        return -(-1000 * byte_count // self._parameters.validator_bytes_per_s)

    def estimate_compute_ms(self, token_count: int) -> int:
        """Return the time to pass `token_count` tokens through the model."""
        return -(-token_count * self._parameters.evaluation_time_ms // self._batch_token_count)
