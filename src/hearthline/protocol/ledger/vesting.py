"""Pending awards, the choice of updates to audit, and what an audit vests or forfeits.

An audit replays one update, drawn secretly and in proportion to its award. It therefore passes
with a probability equal to the honest share of the amount, so no mix of honest and dishonest
updates can expect more than its honest awards. Half of a passed amount is held, and takes part in
the next audit's draw with an independent sample, which makes every such mix a loss.
"""

from collections import Counter
from collections.abc import Iterator, Sequence

import msgspec

from hearthline.protocol.committees.records import (
    AuditProgress,
    AuditRequest,
    AuditResult,
    AuditTarget,
)
from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.ledger.refunds import Award, RefundInputs, RefundLedger
from hearthline.protocol.ledger.tranches import DRAW_LIMIT, Tranche, TranchePart
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.version import PROTOCOL_VERSION, ProtocolRules, get_rules

SAMPLE_COUNT = 2  # one for the audit of an amount, and one for its held half
# An audit needs only `audit_size` auditors if a failure would forfeit a held amount of at least
# 1 / MAX_COLLATERAL_RATIO of the audited one, which far exceeds what colluding auditors can win.
MAX_COLLATERAL_RATIO = 4
# For a key without held pay. An active key's priority grows with the cube of its age, so it waits
# 40% as long. With more, keys that always fail delay the others further (journal/audit-order.md).
FIRST_AUDIT_PRIORITY_FACTOR = 16
RETRY_BACKOFF_FACTOR = 3  # an audit that has stalled n times is deferred for this ** n rounds
MAX_RETRY_DELAY = 27  # rounds
_CURRENT_RULES = get_rules(PROTOCOL_VERSION)


class PendingAccount(msgspec.Struct, array_like=True, gc=False):
    """One key's pending amounts, from the newest to the oldest."""

    unaudited: Tranche | None = None
    in_audit: Tranche | None = None  # takes no further award, since auditors know its first sample
    held: Tranche | None = None  # half of the amount that passed last; the next pass vests it
    progress: AuditProgress | None = None
    is_held_sampled: bool = False  # the audit of `in_audit` replays the sample of `held`
    stall_count: int = 0  # of the current audit
    retry_round: int = 0  # until which the current audit is deferred

    @property
    def amount(self) -> int:
        """The key's pending amount."""
        return sum(tranche.amount for tranche in self.tranches)

    @property
    def tranches(self) -> Iterator[Tranche]:
        """The tranches that exist."""
        return filter(None, (self.unaudited, self.in_audit, self.held))

    @property
    def next_tranche(self) -> Tranche:
        """The tranche of the key's current or next audit."""
        tranche = self.in_audit or self.unaudited or self.held
        assert tranche is not None
        return tranche

    @property
    def sampled_tranche(self) -> Tranche:
        """The tranche whose sample the key's current or next audit replays."""
        return self.held if self.held and self.is_held_sampled else self.next_tranche

    @property
    def audit_target(self) -> AuditTarget:
        """The update that the key's current or next audit replays."""
        return self.sampled_tranche.samples[0]

    def reset_audit(self) -> None:
        """Discard the state of the current audit."""
        self.progress, self.is_held_sampled = None, False
        self.stall_count = self.retry_round = 0


class VestingLedger(msgspec.Struct):
    """The accounts of all keys that have a pending amount."""

    accounts: dict[str, PendingAccount] = {}
    pending_amount: int = 0
    refunds: RefundLedger = msgspec.field(default_factory=RefundLedger)
    past_tolerances: list[tuple[int, float]] = []  # (last round, `audit_tolerance`), oldest first

    def list_audit_queue(self, round_number: int, rules: ProtocolRules) -> list[PublicKey]:
        """Return the keys in audit order: unfinished audits, then by amount times squared age.

        The age lets a small amount of a departed key overtake the growing amounts of active ones.
        Deferred audits wait while there are others. Each one also lowers the priority of other
        updates of its round, whose model may be lost.
        """
        accounts = self.accounts
        deferred_keys = {key for key, item in accounts.items() if item.retry_round > round_number}
        deferred_counts = Counter(accounts[key].audit_target.round_number for key in deferred_keys)

        def get_priority(key: PublicKey) -> tuple[bool, int]:
            account = accounts[key]
            tranche = account.next_tranche
            priority = tranche.amount * (round_number - tranche.first_round) ** 2
            if rules.prioritizes_first_audits and account.held is None:
                priority *= FIRST_AUDIT_PRIORITY_FACTOR
            deferred_count = deferred_counts.get(tranche.samples[0].round_number, 0)
            return account.in_audit is not None, priority >> 2 * deferred_count

        due_keys = [key for key in accounts if key not in deferred_keys]
        return sorted(due_keys or accounts, key=get_priority, reverse=True)

    def build_requests(
        self, keys: Sequence[PublicKey], parameters: Parameters, rules: ProtocolRules, seed: Seed
    ) -> Iterator[AuditRequest]:
        """Yield the next audit of each of `keys`. `seed`, which is never disclosed, draws them."""
        for key in keys:
            account = self.accounts[key]
            tranche, held = account.next_tranche, account.held
            collateral = held.amount if held and held is not tranche else 0
            if rules.samples_held_amounts and account.in_audit is None:
                draw = int(hash_tagged("held-sample", seed, key), 16)
                account.is_held_sampled = draw % (collateral + tranche.amount) < collateral
            size = get_auditor_count(parameters, tranche.amount, collateral)
            target = account.audit_target
            tolerances = (
                item for last, item in self.past_tolerances if target.round_number <= last
            )
            yield AuditRequest(target, size, account.progress, next(tolerances, None))

    def start_audits(self, keys: Sequence[PublicKey]) -> None:
        """Record that the requests of `keys` have been disclosed to auditors."""
        for account in map(self.accounts.__getitem__, keys):
            account.in_audit = account.next_tranche
            if account.in_audit is account.unaudited:
                account.unaudited = None
            elif account.in_audit is account.held:
                account.held = None

    def settle_round(
        self,
        round_number: int,
        sample_seed: Seed,
        awards: Sequence[Award],
        audits: Sequence[AuditResult],
        unfinished_audits: Sequence[AuditRequest],
        rules: ProtocolRules = _CURRENT_RULES,
    ) -> list[Transfer]:
        """Add a round's `awards`, apply its `audits`, and return the transfers.

        `sample_seed` is never disclosed, so no key knows which of its updates will be replayed.
        """
        for request in unfinished_audits:
            account = self.accounts[request.target.shard.worker]
            account.progress = request.progress
            if request.is_stalled and account.retry_round <= round_number:
                account.stall_count += 1
                delay = RETRY_BACKOFF_FACTOR**account.stall_count
                if rules.limits_audit_backoff:
                    delay = min(delay, MAX_RETRY_DELAY)
                account.retry_round = round_number + delay
        replayed_keys = {
            audit.target.shard.worker
            for audit in audits
            if audit.is_passed and audit.target.round_number == round_number
        }
        self.pending_amount += sum(award.amount for award in awards)
        transfers = []
        for award, draws in _attach_draws(awards, sample_seed):
            if award.target.shard.worker in replayed_keys:
                transfers.append(_build_vesting(award.target, award.amount))
            else:
                self._add_award(round_number, award, draws, 1)
        claim_draws = draw_integers(sample_seed, len(awards), DRAW_LIMIT, "claims").tolist()
        self.refunds.add_claims(round_number, awards, claim_draws)
        # Failures come first, so that they also forfeit what another audit of the key would vest.
        for audit in sorted(audits, key=lambda audit: audit.is_passed):
            target, key = audit.target, audit.target.shard.worker
            if not audit.is_passed:
                amount = self.accounts.pop(key, PendingAccount()).amount
                self.refunds.forfeit_claims(key, amount)
                reason = TransferReason.AUDIT_FAILED
                transfers.append(Transfer(key, 0, amount, reason, target.round_number))
            elif target.round_number < round_number and key in self.accounts:
                transfers.append(_build_vesting(target, self._release_audited(key, round_number)))
        self.pending_amount -= sum(item.vested + item.forfeited for item in transfers)
        return transfers

    def waive_audits(
        self, last_round: int, rules: ProtocolRules = _CURRENT_RULES
    ) -> list[Transfer]:
        """Vest the pay of rounds up to `last_round` in each open audit of one of those rounds."""
        transfers = []
        for key, account in list(self.accounts.items()) if last_round else ():
            if account.in_audit and (number := account.audit_target.round_number) <= last_round:
                previous_amount, tranche = account.amount, account.sampled_tranche
                later = tranche.select_later_rounds(last_round) if rules.waives_by_round else None
                if later is tranche:
                    continue
                if account.is_held_sampled:
                    account.held = later
                else:
                    account.in_audit = later
                account.reset_audit()
                amount = previous_amount - account.amount
                transfers.append(Transfer(key, amount, 0, TransferReason.AUDIT_WAIVED, number))
                self.pending_amount -= amount
                if not account.amount:
                    del self.accounts[key]
        return transfers

    def convert_version_3(self, final_round: int) -> None:
        """Convert the accounts of version 3, which do not know the rounds of their awards."""
        for account in self.accounts.values():
            account.retry_round = min(account.retry_round, final_round + MAX_RETRY_DELAY)
            for tranche in account.tranches:
                sample = tranche.samples[-1]
                last_round = sample.round_number if tranche.award_count == 1 else final_round
                tranche.parts = [TranchePart(last_round, max(1, tranche.amount), sample)]

    def describe_stalled_audits(self) -> str | None:
        """Return the remedy for the oldest audit that has stalled repeatedly, if there is one."""
        stalled = [item.sampled_tranche for item in self.accounts.values() if item.stall_count > 1]
        if not stalled:
            return None
        tranche = min(stalled, key=lambda item: item.samples[0].round_number)
        number = tranche.samples[0].round_number
        last_round = max([number, *(part.round_number for part in tranche.parts[:1])])
        return (
            f"the audits of {len(stalled)} keys are stalled; the oldest replays round {number}. If "
            "its starting model is lost, run `hearthline pool rebuild --round N` for the round "
            f"before, or else set last_waived_round={last_round}"
        )

    def build_refund_inputs(self, max_amount: int) -> RefundInputs:
        """Return the inputs of the refunds that are due, up to `max_amount`."""
        return self.refunds.build_inputs(self._awaits_audit, max_amount)

    def issue_refunds(
        self, round_number: int, sample_seed: Seed, inputs: RefundInputs
    ) -> list[Transfer]:
        """Make the refunds of `inputs` pending, and return one transfer per key."""
        refunds = self.refunds.issue_refunds(round_number, inputs)
        amounts: Counter[PublicKey] = Counter()
        for refund, draws in _attach_draws(refunds, sample_seed, "refunds"):
            self._add_award(round_number, refund, draws, SAMPLE_COUNT)  # it is for several updates
            amounts[refund.target.shard.worker] += refund.amount
        self.pending_amount += amounts.total()
        return [
            Transfer(key, 0, 0, TransferReason.REFUND, round_number, amount)
            for key, amount in amounts.items()
        ]

    def list_samples(self) -> list[AuditTarget]:
        """Return every update that an audit may still replay."""
        samples = [claim.sample for item in self.refunds.periods for claim in item.claims.values()]
        for account in self.accounts.values():
            for tranche in account.tranches:
                samples += tranche.samples
                samples += (part.sample for part in tranche.parts if part.sample)
        return samples

    def _awaits_audit(self, key: PublicKey, last_round: int) -> bool:
        """Return whether `key` has an unaudited award up to `last_round` that can be audited."""
        if (account := self.accounts.get(key)) is None or account.stall_count > 1:
            return False
        tranche = account.in_audit or account.unaudited
        return tranche is not None and tranche.first_round <= last_round

    def _add_award(
        self, round_number: int, award: Award, draws: Sequence[int], award_count: int
    ) -> None:
        """Add to the key's unaudited tranche, by weighted reservoir sampling."""
        target, amount = award.target, award.amount
        if (account := self.accounts.get(target.shard.worker)) is None:
            account = self.accounts[target.shard.worker] = PendingAccount()
        if (tranche := account.unaudited) is None:
            tranche = account.unaudited = Tranche(0, round_number, 0, [target] * SAMPLE_COUNT)
        tranche.add_part(target, amount, draws[SAMPLE_COUNT])
        tranche.amount += amount
        tranche.award_count += award_count
        for index, draw in enumerate(draws[:SAMPLE_COUNT]):
            if draw % tranche.amount < amount:
                tranche.samples[index] = target

    def _release_audited(self, key: PublicKey, round_number: int) -> int:
        """Close the passed audit of `key`, and return the amount that vests."""
        account = self.accounts[key]
        tranche, previous_amount = account.next_tranche, account.amount
        has_unreplayed_award = tranche.award_count > 1 or account.is_held_sampled
        account.in_audit = account.held = None
        account.reset_audit()
        if has_unreplayed_award and len(tranche.samples) > 1:
            account.held = Tranche(
                tranche.amount // 2,
                round_number,
                tranche.award_count,
                tranche.samples[1:],
                tranche.parts,
            )
        if not account.amount:
            del self.accounts[key]
        return previous_amount - account.amount


def get_auditor_count(parameters: Parameters, amount: int, collateral: int) -> int:
    """Return the matching replays that vest `amount`, if a failure also forfeits `collateral`."""
    has_collateral = collateral * MAX_COLLATERAL_RATIO >= amount
    return parameters.audit_size if has_collateral else parameters.first_audit_size


def _attach_draws(
    awards: Sequence[Award], seed: Seed, *labels: str
) -> Iterator[tuple[Award, Sequence[int]]]:
    draws = draw_integers(seed, SAMPLE_COUNT * len(awards), DRAW_LIMIT, *labels)
    columns = draws.reshape(-1, SAMPLE_COUNT).T.tolist()
    columns.append(draw_integers(seed, len(awards), DRAW_LIMIT, "parts", *labels).tolist())
    return zip(awards, zip(*columns, strict=True), strict=True)


def _build_vesting(target: AuditTarget, amount: int) -> Transfer:
    reason = TransferReason.AUDIT_PASSED
    return Transfer(target.shard.worker, amount, 0, reason, target.round_number)
