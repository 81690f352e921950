"""Checks that an audit releases exactly the deferred rewards that it covers."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator, Set

from hearthline.operations.tranche_checks import RecordedAward
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.suspects import compute_last_expiring_round, count_false_claims
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.ledger.vesting import MAX_CLAIM_COUNT
from hearthline.protocol.records import RoundBody


def is_release(transfer: Transfer, round_number: int) -> bool:
    """Return whether `transfer` closes the audit of a claim. Any other pass vests pending pay."""
    is_pass = transfer.reason is TransferReason.AUDIT_PASSED
    is_earlier = transfer.audited_round < round_number
    return is_pass and is_earlier and bool(transfer.released or not transfer.vested)


class ClaimHistory:
    """Follows each key's claims. The records omit when a claim's audit opened."""

    def __init__(self) -> None:
        self._shared: defaultdict[PublicKey, list[RecordedAward]] = defaultdict(list)
        self._disputed: defaultdict[PublicKey, dict[int, int]] = defaultdict(dict)  # by round
        self._uncertain_rounds: dict[PublicKey, int] = {}  # the last whose claims may be gone
        self._false_claim_count = 0

    def sum_amounts(self) -> int:
        """Return the most that can be deferred."""
        amount = sum(award.amount for awards in self._shared.values() for award in awards)
        return amount + sum(sum(amounts.values()) for amounts in self._disputed.values())

    def may_have_claim(self, key: PublicKey, last_round: int) -> bool:
        """Return whether `key` can still have a claim from `last_round` or earlier."""
        return any(number <= last_round for number in self._list_rounds(key))

    def must_have_claim(self, key: PublicKey, last_round: int) -> bool:
        """Return whether that is certain."""
        uncertain_round = self._uncertain_rounds.get(key, 0)
        return any(uncertain_round < number <= last_round for number in self._list_rounds(key))

    def check_releases(
        self, body: RoundBody, max_amount: int | None, *, is_limit_exact: bool
    ) -> Iterator[str]:
        """Apply the round's releases, of which `total_budget` allows `max_amount`."""
        number = body.opening.round_number
        for transfer in (item for item in body.transfers if is_release(item, number)):
            key, ends = transfer.key, []
            for end, award_count, amount in self._list_tranches(transfer):
                amount = amount if max_amount is None else min(amount, max_amount)
                if not is_limit_exact:
                    amount = min(amount, transfer.released)
                vested = amount - amount // 2 if award_count > 1 else amount
                if (transfer.released, transfer.vested) == (amount, vested):
                    ends.append(end)
            if not ends:
                yield f"no claim of {key} releases {transfer.released} and vests {transfer.vested}"
            elif self._disputed[key].pop(transfer.audited_round, None) is None:
                del self._shared[key][: min(ends)]
                if len(set(ends)) > 1:
                    self._uncertain_rounds[key] = number
            if max_amount is not None:
                max_amount -= transfer.released

    def add_claims(self, body: RoundBody, is_proven: Callable[[PublicKey], bool]) -> None:
        """Add the round's claims, and remove those of the keys that have failed an audit."""
        number = body.opening.round_number
        self._false_claim_count = count_false_claims(
            self._false_claim_count, body.opening, body.transfers, is_proven
        )
        for update in body.updates:
            if update.replay and update.replay.is_contradicted:
                self._disputed[update.commit.key][number] = update.deferred_reward
            elif update.deferred_reward:
                award = RecordedAward(number, update.deferred_reward)
                self._shared[update.commit.key].append(award)
        for key in (audit.target.shard.worker for audit in body.audits if not audit.is_passed):
            self._shared.pop(key, None)
            self._disputed.pop(key, None)

    def expire_claims(self, body: RoundBody, kept_keys: Set[PublicKey]) -> Iterator[str]:
        """Apply the round's expired claims. One of `kept_keys` loses a claim only to a waiver."""
        number, parameters = body.opening.round_number, body.opening.parameters
        claim_count = len(self._shared) + sum(map(len, self._disputed.values()))
        last_round = compute_last_expiring_round(body.opening, self._false_claim_count)
        for key in body.refund_inputs.expired_keys:
            is_old = self.may_have_claim(key, last_round)
            is_waived = self.may_have_claim(key, parameters.last_waived_round)
            is_expirable = key not in kept_keys and (is_old or claim_count > MAX_CLAIM_COUNT)
            if not (is_waived or is_expirable):
                yield f"no claim of {key} can expire"
            if is_waived or self._disputed.get(key):
                self._uncertain_rounds[key] = number
            else:
                self._shared.pop(key, None)

    def _list_rounds(self, key: PublicKey) -> list[int]:
        awards = self._shared.get(key, ())
        return [*(award.round_number for award in awards), *self._disputed.get(key, ())]

    def _list_tranches(self, transfer: Transfer) -> Iterator[tuple[int, int, int]]:
        """Yield (end index, award count, amount) of each run of claims with the audited update."""
        key, audited_round = transfer.key, transfer.audited_round
        if audited_round in self._disputed[key]:
            yield 0, 1, self._disputed[key][audited_round]
            return
        rounds = [award.round_number for award in self._shared[key]]
        if audited_round not in rounds:
            return
        uncertain_round = self._uncertain_rounds.get(key, 0)
        totals = [0, *itertools.accumulate(award.amount for award in self._shared[key])]
        index = rounds.index(audited_round)
        for start, end in itertools.product(range(index + 1), range(index + 1, len(totals))):
            if not start or rounds[start - 1] <= uncertain_round:
                yield end, end - start, totals[end] - totals[start]
