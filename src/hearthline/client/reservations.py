"""Obtains a worker's slot in a round: the ticket, the draw, and the wait for its result."""

import asyncio
import itertools
import time

from nacl.signing import SigningKey

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.retries import compute_backoff_s
from hearthline.protocol.crypto import Digest, PublicKey, Seed, get_public_key, sign_message
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reservation
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.rounds.admission import compute_ticket, count_ticket_bits
from hearthline.timing import CHECK_INTERVAL_S, LOG_CYCLE_S, MAX_RETRY_DELAY_S, MIN_RETRY_DELAY_S

_NONCES_PER_STEP = 128
_UNREACHABLE_BITS = 256


async def reserve_slot(
    client: HomeClient | CoordinatorClient,
    signing_key: SigningKey,
    pool_id: Digest,
    opening: RoundOpening,
) -> Seed:
    """Return the seed of the key's shard in the round of `opening`.

    While slots are short, this spends one core on a better ticket until the draw. It raises
    `RefusedError` with `pool_full`, `pool_stopped` or `commit_late` if the key gets no slot.
    """
    search = _TicketSearch(opening.public_seed, get_public_key(signing_key))
    is_contested = opening.ticket_bits > opening.parameters.min_ticket_bits
    retry_counts = itertools.count()
    while True:
        reservation = Reservation(opening.round_number, search.best_nonce)
        refusal = None
        try:
            slot = await client.submit_reservation(sign_message(signing_key, pool_id, reservation))
            if slot.body.shard_seed is not None:
                return slot.body.shard_seed
        except RefusedError as error:
            if error.code is ErrorCode.TICKET_TOO_WEAK:
                await asyncio.to_thread(
                    search.improve_ticket, opening.ticket_bits, MAX_RETRY_DELAY_S
                )
                continue
            if error.code is not ErrorCode.POOL_FULL:
                raise
            refusal = error.refusal
        status = await client.get_status()
        remaining_s = (status.draw_deadline_ms - client.get_pool_time_ms()) / 1000
        if status.round_number != opening.round_number:
            remaining_s = 0.0
        is_contested |= refusal is not None or status.ticket_bits > opening.ticket_bits
        if is_contested and remaining_s > LOG_CYCLE_S:
            duration_s = min(MAX_RETRY_DELAY_S, remaining_s - LOG_CYCLE_S)
            await asyncio.to_thread(search.improve_ticket, _UNREACHABLE_BITS, duration_s)
        elif refusal is not None:
            raise RefusedError.from_refusal(refusal)
        elif remaining_s > 0:
            await asyncio.sleep(remaining_s + MIN_RETRY_DELAY_S)
        else:  # the draw waits for the log, or for held slots
            await asyncio.sleep(compute_backoff_s(next(retry_counts), CHECK_INTERVAL_S))


class _TicketSearch:
    """The best ticket among the nonces tried so far."""

    def __init__(self, public_seed: Seed, worker: PublicKey) -> None:
        self.best_nonce = 0
        self._arguments = (public_seed, worker)
        self._next_nonce = 1

    def improve_ticket(self, target_bits: int, duration_s: float) -> None:
        """Try nonces until the best has `target_bits`, for at most `duration_s`."""
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            nonces = (
                self.best_nonce,
                *range(self._next_nonce, self._next_nonce + _NONCES_PER_STEP),
            )
            self._next_nonce += _NONCES_PER_STEP
            self.best_nonce = min(nonces, key=lambda nonce: compute_ticket(*self._arguments, nonce))
            if count_ticket_bits(*self._arguments, self.best_nonce) >= target_bits:
                return
