"""Checks that an audit releases exactly the deferred rewards that it covers."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterator, Set

from hearthline.compat import v5
from hearthline.operations.tranche_checks import RecordedAward
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.suspects import compute_last_expiring_round, count_false_claims
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.ledger.unaudited_claims import MAX_CLAIM_COUNT
from hearthline.protocol.records import RoundBody, RoundOpening
from hearthline.protocol.rounds.established import needs_vetting_audit
from hearthline.protocol.scoring.decisions import ReplayVerdict


def is_release(transfer: Transfer, round_number: int) -> bool:
    """Return whether `transfer` closes the audit of a claim. Any other pass vests pending pay."""
    is_pass = transfer.reason is TransferReason.AUDIT_PASSED
    is_earlier = transfer.audited_round < round_number
    return is_pass and is_earlier and bool(transfer.released or not transfer.vested)


def list_draw_rounds(body: RoundBody) -> dict[tuple[PublicKey, int], int]:
    """Return the round that drew the auditors of each audit, by its key and audited round."""
    return {
        (item.shard.worker, item.round_number): item.draw.round_number
        for item in body.evidence.audits
        if item.draw
    }


class ClaimHistory:
    """Follows each key's claims. The records omit when a claim's audit opened."""

    def __init__(self) -> None:
        self._shared: defaultdict[PublicKey, list[RecordedAward]] = defaultdict(list)
        self._separate: defaultdict[PublicKey, dict[int, int]] = defaultdict(dict)  # by round
        self._refuted_ids: set[tuple[PublicKey, int]] = set()  # of `_separate`
        self._credible_ids: set[tuple[PublicKey, int]] = set()  # of `_separate`: failed no test
        self._credible_rounds: dict[PublicKey, int] = {}  # the last such round of a shared claim
        self._waived_amounts: Counter[PublicKey] = Counter()
        self._unpaid_rounds: dict[PublicKey, set[int]] = {}  # one of which may have a claim of 0
        self._uncertain_rounds: dict[PublicKey, int] = {}  # the last whose claims may be gone
        self._restored_keys: set[PublicKey] = set()  # whose claims lost rounds may have paid
        self._false_claim_count = 0
        self._max_waived_round = 0

    @property
    def has_waived_amounts(self) -> bool:
        """Whether a waived claim awaits its key's first passed audit."""
        return bool(self._waived_amounts)

    def start_round(self, *, follows_restore: bool) -> None:
        """Note whose claims a restore may have lowered, until each of those keys has none."""
        self._credible_ids = {item for item in self._credible_ids if self.has_separate_claim(*item)}
        self._credible_rounds = {
            key: number for key, number in self._credible_rounds.items() if self._shared.get(key)
        }
        if follows_restore or self._restored_keys:
            keys = {*self._shared, *self._separate, *self._waived_amounts}
            keys = {key for key in keys if self._list_rounds(key) or key in self._waived_amounts}
            self._restored_keys = keys if follows_restore else keys & self._restored_keys

    def sum_amounts(self) -> int:
        """Return the most that can be deferred."""
        return sum(map(self._sum_claims, {*self._shared, *self._separate})) + (
            self._waived_amounts.total()
        )

    def sum_certain_amounts(self) -> int:
        """Return the least that can be deferred, unless rounds were lost."""
        keys = {*self._shared, *self._separate}.difference(self._uncertain_rounds)
        return sum(map(self._sum_claims, keys)) + self._waived_amounts.total()

    def count_claims(self) -> int:
        """Return the most claims that the ledger can have."""
        count = sum(map(bool, self._shared.values())) + sum(map(len, self._separate.values()))
        return count + len(self._unpaid_rounds)

    def may_have_claim(self, key: PublicKey, last_round: int) -> bool:
        """Return whether `key` can still have a claim from `last_round` or earlier."""
        numbers = (*self._list_rounds(key), *self._unpaid_rounds.get(key, ()))
        return any(number <= last_round for number in numbers)

    def may_have_sample(self, key: PublicKey, audited_round: int) -> bool:
        """Return whether `key` can still have a claim for its update of `audited_round`."""
        return audited_round in (*self._list_rounds(key), *self._unpaid_rounds.get(key, ()))

    def has_separate_claim(self, key: PublicKey, round_number: int) -> bool:
        """Return whether the claim of `key` for round `round_number` awaits its own audit."""
        return round_number in self._separate.get(key, ())

    def must_have_claim(self, key: PublicKey, last_round: int) -> bool:
        """Return whether that is certain."""
        uncertain_round = self._uncertain_rounds.get(key, 0)
        numbers = (x for x in self._list_rounds(key) if uncertain_round < x <= last_round)
        # The waiver of a claim without an amount leaves no record.
        is_restored, amounts = key in self._restored_keys, self._separate.get(key, {})
        return any(
            number > self._max_waived_round or not (is_restored or amounts.get(number) == 0)
            for number in numbers
        )

    def check_releases(
        self, body: RoundBody, max_amount: int | None, *, is_exact: bool
    ) -> Iterator[str]:
        """Apply the round's passed audits of claims. Version 5 released at most `max_amount`.

        Unless `is_exact`, the round may have released only a part of each claim.
        """
        number, draw_rounds = body.opening.round_number, list_draw_rounds(body)
        for transfer in (item for item in body.transfers if is_release(item, number)):
            key, ends = transfer.key, []
            if not transfer.released and transfer.audited_round in self._unpaid_rounds.get(key, ()):
                del self._unpaid_rounds[key]
                continue
            draw_round = draw_rounds.get((key, transfer.audited_round), number)
            for end, award_count, amount in self._list_tranches(transfer):
                if end and self._shared[key][end - 1].round_number >= draw_round:
                    continue
                amount = amount if max_amount is None else min(amount, max_amount)
                if not is_exact or key in self._restored_keys:
                    amount = min(amount, transfer.released)
                vested = amount - amount // 2 if award_count > 1 else amount
                if (transfer.released, transfer.vested) == (amount, vested):
                    ends.append(end)
            if not ends:
                yield f"no claim of {key} releases {transfer.released} and vests {transfer.vested}"
            elif self._separate[key].pop(transfer.audited_round, None) is None:
                del self._shared[key][: min(ends)]
                if len(set(ends)) > 1:
                    self._uncertain_rounds[key] = number
            if max_amount is not None:
                max_amount -= transfer.released

    def add_claims(self, body: RoundBody, is_proven: Callable[[PublicKey], bool]) -> Iterator[str]:
        """Add the round's claims, and remove those of the keys that have failed an audit."""
        opening, number = body.opening, body.opening.round_number
        is_version_5 = opening.protocol_version == v5.VERSION
        self._max_waived_round = max(self._max_waived_round, opening.parameters.last_waived_round)
        self._false_claim_count = count_false_claims(
            self._false_claim_count, opening, body.transfers, is_proven
        )
        for update in body.updates:
            key, amount = update.commit.key, update.deferred_reward
            if update.replay is ReplayVerdict.REFUTED:
                self._refuted_ids.add((key, number))
            is_disputed = update.replay and update.replay.is_contradicted
            is_credible = not (update.deferral_reason and update.deferral_reason.is_failed_test)
            if is_disputed or (amount and body.refund_inputs.has_separate_claims):
                self._separate[key][number] = amount
                if is_credible:
                    self._credible_ids.add((key, number))
            elif amount:
                self._shared[key].append(RecordedAward(number, amount))
                if is_credible:
                    self._credible_rounds[key] = number
            elif not (update.reward or is_version_5) and needs_vetting_audit(opening, update):
                self._unpaid_rounds.setdefault(key, set()).add(number)
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                key, amount = transfer.key, transfer.dropped
                expected = self._waived_amounts.pop(key, 0) + self._sum_claims(key)
                if not (is_version_5 or self._is_match(key, amount, expected)):
                    yield f"the failed audit of {key} drops {amount} of its deferred {expected}"
                self._remove_claims(key)

    def apply_waivers(
        self, body: RoundBody, proven_keys: Set[PublicKey], refuted_ids: Set[tuple[PublicKey, int]]
    ) -> Iterator[str]:
        """Apply the round's waived claims. Only an unproven key's suspect claim stays deferred."""
        last_round, reason = body.opening.parameters.last_waived_round, TransferReason.AUDIT_WAIVED
        releases = [item for item in body.transfers if item.reason is reason and item.released]
        releases = yield from self._release_waived_amounts(releases, proven_keys, last_round)
        for transfer in releases:
            key, number = transfer.key, transfer.audited_round
            is_payable = key in proven_keys or self._may_be_credible(key, number)
            if not self._remove_waived_claim(transfer, last_round):
                yield f"no waived claim of {key} releases {transfer.released}"
            elif (key, number) in refuted_ids:
                yield f"the waiver of {key} releases its refuted sample of round {number}"
            elif not is_payable:
                yield f"the waiver of {key} releases a failed test, although the key is unproven"
        for key, number, amount in body.refund_inputs.waived_claims:
            self._waived_amounts[key] += amount
            is_payable = key in proven_keys or self._must_be_credible(key, number)
            transfer = Transfer(key, 0, 0, reason, number, released=amount)
            if not self._remove_waived_claim(transfer, last_round):
                yield f"{key} has no waived claim of {amount}"
            elif is_payable or (key, number) in refuted_ids:
                yield f"the waiver of {key} withholds a claim that it must release or drop"

    def expire_claims(self, body: RoundBody, kept_keys: Set[PublicKey]) -> Iterator[str]:
        """Apply the round's expired claims. No claim of `kept_keys` expires."""
        opening, inputs = body.opening, body.refund_inputs
        last_waived_round = opening.parameters.last_waived_round
        has_flood = self.count_claims() > MAX_CLAIM_COUNT
        last_round = compute_last_expiring_round(opening, self._false_claim_count)
        is_version_5 = opening.protocol_version == v5.VERSION
        if len(inputs.expired_amounts) != (0 if is_version_5 else len(inputs.expired_keys)):
            yield "each claim that can expire needs one of expired_amounts"
        for key, amount in itertools.zip_longest(inputs.expired_keys, inputs.expired_amounts):
            is_expirable = key not in kept_keys and (
                has_flood or self.may_have_claim(key, last_round)
            )
            if is_version_5:
                yield from self._expire_version_5_claim(opening, key, is_expirable)
            elif is_expirable and self._is_match(key, amount or 0, self._sum_claims(key)):
                self._remove_claims(key)
            elif not self._remove_refuted_claims(key, amount or 0, last_waived_round):
                yield f"no claim of {key} can expire"

    def _release_waived_amounts(
        self, releases: list[Transfer], proven_keys: Set[PublicKey], last_round: int
    ) -> Generator[str, None, list[Transfer]]:
        """Match each proven key's waived amount with its first release, and return the others."""
        indexes = {item.key: index for index, item in reversed(list(enumerate(releases)))}
        matched_indexes = set()
        for key in sorted(proven_keys & self._waived_amounts.keys()):
            amount, index = self._waived_amounts.pop(key), indexes.get(key)
            if self._is_match(key, 0, amount) and self.may_have_claim(key, last_round):
                # A lost round may have paid all of `amount`, and the release may be of a claim.
                self._uncertain_rounds[key] = max(last_round, self._uncertain_rounds.get(key, 0))
            if index is not None and self._is_match(key, releases[index].released, amount):
                matched_indexes.add(index)
            elif not self._is_match(key, 0, amount):
                yield f"{key} is proven, but the round does not release its waived {amount}"
        return [item for index, item in enumerate(releases) if index not in matched_indexes]

    def _may_be_credible(self, key: PublicKey, audited_round: int) -> bool:
        """Return whether the claim for `audited_round` can have an update that failed no test."""
        is_shared = not self.has_separate_claim(key, audited_round)
        return (
            key in self._credible_rounds
            if is_shared
            else (key, audited_round) in self._credible_ids
        )

    def _must_be_credible(self, key: PublicKey, audited_round: int) -> bool:
        """Return whether that is certain."""
        if self.has_separate_claim(key, audited_round):
            return (key, audited_round) in self._credible_ids
        number = self._credible_rounds.get(key, 0)
        return number > self._uncertain_rounds.get(key, 0) and number in self._list_rounds(key)

    def _expire_version_5_claim(
        self, opening: RoundOpening, key: PublicKey, is_expirable: bool
    ) -> Iterator[str]:
        """A waiver dropped any claim whose audit replayed one of its rounds."""
        is_waived = self.may_have_claim(key, opening.parameters.last_waived_round)
        if not (is_waived or is_expirable):
            yield f"no claim of {key} can expire"
        if is_waived or self._separate.get(key):
            self._uncertain_rounds[key] = opening.round_number
        else:
            self._shared.pop(key, None)

    def _remove_waived_claim(self, transfer: Transfer, last_round: int) -> bool:
        """Return whether `transfer` has the amount of a claim that ends by `last_round`."""
        key, number = transfer.key, transfer.audited_round
        ends = [
            end
            for end, _, amount in self._list_tranches(transfer)
            if self._is_match(key, transfer.released, amount)
            and (self._shared[key][end - 1].round_number if end else number) <= last_round
        ]
        if ends and self._separate[key].pop(number, None) is None:
            del self._shared[key][: min(ends)]
            if len(set(ends)) > 1:
                self._uncertain_rounds[key] = max(last_round, self._uncertain_rounds.get(key, 0))
        return bool(ends)

    def _remove_refuted_claims(self, key: PublicKey, amount: int, last_round: int) -> bool:
        """Return whether refuted samples of rounds up to `last_round` have claims of `amount`."""
        claims = self._separate[key]
        numbers = [x for x in claims if x <= last_round and (key, x) in self._refuted_ids]
        if not numbers or not 0 <= amount <= sum(map(claims.__getitem__, numbers)):
            return False
        if len(numbers) > 1:
            self._uncertain_rounds[key] = max(last_round, self._uncertain_rounds.get(key, 0))
            return True
        return self._is_match(key, amount, claims.pop(numbers[0]))

    def _is_match(self, key: PublicKey, amount: int, max_amount: int) -> bool:
        is_certain = key not in self._restored_keys and key not in self._uncertain_rounds
        return amount == max_amount if is_certain else 0 <= amount <= max_amount

    def _remove_claims(self, key: PublicKey) -> None:
        for claims in (self._shared, self._separate, self._unpaid_rounds):
            claims.pop(key, None)

    def _sum_claims(self, key: PublicKey) -> int:
        amount = sum(award.amount for award in self._shared.get(key, ()))
        return amount + sum(self._separate.get(key, {}).values())

    def _list_rounds(self, key: PublicKey) -> list[int]:
        awards = self._shared.get(key, ())
        return [*(award.round_number for award in awards), *self._separate.get(key, ())]

    def _list_tranches(self, transfer: Transfer) -> Iterator[tuple[int, int, int]]:
        """Yield (end index, award count, amount) of each run of claims with the audited update."""
        key, audited_round = transfer.key, transfer.audited_round
        if audited_round in self._separate[key]:
            yield 0, 1, self._separate[key][audited_round]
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
