"""A worker's directory: its key, the submission in flight and the outcome of each round."""

import contextlib
import logging
from collections import deque
from pathlib import Path
from typing import Literal

import msgspec

from hearthline.pool.files import append_whole_line, sync_path, write_atomically
from hearthline.pool.keys import load_or_create_key
from hearthline.protocol.crypto import Digest, Signature, Signed
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.messages import Receipt
from hearthline.protocol.records import RoundHeader
from hearthline.protocol.scoring.decisions import DeferralReason, NoWeightReason, Standing
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.worker.submission import SignedSubmission

PENDING_FILE = "pending.msgpack"

_logger = logging.getLogger(__name__)


class PendingSubmission(msgspec.Struct, frozen=True):
    """An update that is saved before its commit is sent, so that a restart can still reveal it."""

    pool_id: Digest
    messages: SignedSubmission
    data: bytes
    format_version: Literal[1, 2] = 2

    @property
    def round_number(self) -> int:
        """The round that the update was trained for."""
        return self.messages.commit.body.round_number


class RoundOutcome(msgspec.Struct, frozen=True, kw_only=True):
    """What one submission earned and, if that is nothing, why."""

    format_version: Literal[2] = 2
    round_number: int
    sequence_count: int
    reward: int  # pending until a transfer of this or a later round settles it
    zero_reason: str | None  # a ZeroReason, an ErrorCode or "no_payout"
    explanation: str
    measurement: Measurement | None
    standing: Standing | None = None  # when the key got its slot; None without a result
    weight: int = 0  # in the round's mean
    no_weight_reason: NoWeightReason | None = None
    deferred_reward: int = 0  # instead of `reward`, until a transfer releases it
    deferral_reason: DeferralReason | None = None
    receipts: tuple[Signed[Receipt], ...]  # the pool's signed acknowledgements
    transfers: tuple[Transfer, ...] = ()  # what vested, was released or was forfeited in this round
    header: RoundHeader | None = None  # None if a restore skipped the round
    header_signature: Signature | None = None


class _OutcomeRound(msgspec.Struct):
    """The part of a `RoundOutcome` that every release writes."""

    round_number: int


class WorkerDirectory:
    """The files of one worker key. The key is created on first use."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.signing_key = load_or_create_key(path / "key")
        self._pending_path = path / PENDING_FILE
        self._outcomes_path = path / "outcomes.jsonl"

    def save_pending(self, pending: PendingSubmission) -> None:
        """Durably replace the pending submission."""
        write_atomically(self._pending_path, msgspec.msgpack.encode(pending), mode=0o600)

    def load_pending(self, pool_id: Digest) -> PendingSubmission | None:
        """Return the submission to pool `pool_id` that has no outcome yet, if there is one."""
        if not self._pending_path.exists():
            return None
        try:
            data = self._pending_path.read_bytes()
            pending = msgspec.msgpack.decode(data, type=PendingSubmission)
        except (msgspec.DecodeError, UnicodeError) as error:
            _logger.warning("ignoring the corrupt file %s: %s", self._pending_path, error)
            return None
        return pending if pending.pool_id == pool_id else None

    def read_last_round_number(self) -> int | None:
        """Return the round of the latest outcome, if there is one."""
        with (
            contextlib.suppress(OSError, IndexError, msgspec.DecodeError),
            self._outcomes_path.open("rb") as file,
        ):
            lines = (line for line in file if line.endswith(b"\n"))
            return msgspec.json.decode(deque(lines, 1)[0], type=_OutcomeRound).round_number
        return None

    def record_outcome(self, outcome: RoundOutcome) -> None:
        """Append `outcome` to outcomes.jsonl and delete the pending submission."""
        if self.read_last_round_number() != outcome.round_number:  # an earlier call may have failed
            append_whole_line(self._outcomes_path, msgspec.json.encode(outcome))
        sync_path(self._outcomes_path)
        self._pending_path.unlink(missing_ok=True)
