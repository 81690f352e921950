"""What the clients and the operator of a pool have been told, which no restore may contradict."""

import asyncio
import contextlib
import itertools
from collections import Counter

from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import Phase


class Acknowledgements:
    def __init__(self):
        self.openings = {}  # by round number
        self.headers = {}  # by round number
        self.final_round_number = 0  # the highest that a status has shown
        self.batch_uses = {}  # (round number, purpose, index) by the digest of a batch's tokens
        self.settlements = {}  # by number
        self.payment_counts = Counter()  # how often each settlement was reported as new
        self.addresses = {}  # the latest by key
        self.deposits = {}  # by key
        self.retired_keys = set()
        self.round_reward = 0  # only rises
        self.segment_digests = []
        self.withdrawn_digests = set()

    async def watch_rounds(self, client):
        """Fetch everything that rounds disclose as early as possible, until cancelled."""
        status = await client.get_status()
        while True:
            number = status.round_number
            if status.phase is Phase.FINAL:
                self.final_round_number = max(self.final_round_number, number)
            if status.phase is not Phase.FINAL:
                opening = await client.get_opening(number)
                assert self.openings.setdefault(number, opening) == opening, "a round was reissued"
            if status.phase is not Phase.COMMIT and number:
                await self._fetch_batches(client, number)
            for header in await client.get_headers(max(1, number - 1)):
                self.add_header(header)
            status = await client.get_status(status.version)

    def add_header(self, header):
        first_header = self.headers.setdefault(header.round_number, header)
        assert first_header == header, "a final round has changed"

    async def _fetch_batches(self, client, number):
        for purpose in ("score", "step"):
            with contextlib.suppress(RefusedError):
                for index in itertools.count():
                    batch = await client.get_batch(number, purpose, index)
                    digest, use = compute_digest(batch.tokens), (number, purpose, index)
                    assert self.batch_uses.setdefault(digest, use) == use, "a batch was reissued"

    def add_settlement(self, result):
        if settlement := result.settlement:
            assert self.settlements.setdefault(settlement.number, settlement) == settlement
            self.payment_counts[settlement.number] += result.is_new
            assert self.payment_counts[settlement.number] <= 1, "a settlement was new twice"

    def check_restore(self, result):
        """Check the output of `pool restore`."""
        assert result["is_complete"] and not result["missing_files"], result
        assert result["next_round_number"] > max([0, *self.openings, *self.headers])
        seen_number = max([self.final_round_number, *self.headers])
        assert result["final_round_number"] >= seen_number, f"round {seen_number} is lost"

    async def check_pool(self, client):
        """Check that the running pool has everything that was acknowledged."""
        headers = {header.round_number: header for header in await client.get_headers()}
        assert all(headers[number] == header for number, header in self.headers.items())
        for key, address in self.addresses.items():
            kept = (await client.get_account(key)).payout_address
            assert kept == address or kept.sequence_number > address.sequence_number
        stakes = await client.get_stakes()
        assert all(stakes[key].amount == amount for key, amount in self.deposits.items())
        assert all(stakes[key].release_round for key in self.retired_keys)
        assert not any(stake.unconfirmed for stake in stakes.values())
        assert (await client.get_parameters()).round_reward >= self.round_reward
        segments = {item.held_out_digest: item for item in await client.get_segments()}
        assert segments.keys() >= set(self.segment_digests)
        assert all(segments[digest].is_withdrawn for digest in self.withdrawn_digests)
        assert (await client.get_settlement_history()).is_complete
        paid_amounts = Counter()
        for number, settlement in self.settlements.items():
            assert await client.get_recorded_settlement(number) == settlement
            paid_amounts.update({item.key: item.amount for item in settlement.payments})
        vested_amounts = Counter({item.key: item.vested for item in await client.get_balances()})
        assert paid_amounts <= vested_amounts, "a reward was paid twice"

    async def wait_for_trained_round(self, after_round):
        """Wait until `watch_rounds` has seen a round after `after_round` accept an update."""
        while not any(
            header.accepted_count and number > after_round
            for number, header in self.headers.items()
        ):
            await asyncio.sleep(0.1)
