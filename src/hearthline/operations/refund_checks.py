"""Checks that each refund is the key's share of what false updates had taken from it."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field

from hearthline.compat import v5
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.compat.v5 import refunds as frozen
from hearthline.compat.v5.ledger import upgrade_refunds
from hearthline.operations.claim_checks import ClaimHistory
from hearthline.operations.tranche_checks import TrancheBounds
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.refunds import RefundLedger
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundBody, RoundOpening
from hearthline.protocol.scoring.rewards import list_pay_inputs
from hearthline.protocol.shards import Shard

_SEED = "0" * 64  # the secret one selects only samples


@dataclass
class RefundHistory:
    """Repeats the refund ledger's arithmetic, and bounds when the audits of a period end."""

    # None while it is unknown.
    ledger: RefundLedger | frozen.RefundLedger | None = field(default_factory=frozen.RefundLedger)
    shortfalls: Counter[PublicKey] = field(default_factory=Counter)  # that no refund has covered
    refundable_amount: int = 0
    has_prepaid_amounts: bool = False

    def check_opening(
        self,
        opening: RoundOpening,
        pending_amounts: Mapping[PublicKey, int],
        tranches: Mapping[PublicKey, TrancheBounds],
        *,
        follows_restore: bool,
    ) -> Iterator[str]:
        """Continue under the version of `opening`, and check its `max_suspect_percent`."""
        if isinstance(ledger := self.ledger, frozen.RefundLedger):
            if follows_restore:
                ledger.mark_restored()
            if opening.protocol_version == v5.VERSION:
                return
            self.refundable_amount += ledger.sum_claim_refunds()
            separate_amounts = {key: item.separate_amounts for key, item in tranches.items()}
            ledger = self.ledger = upgrade_refunds(ledger, pending_amounts, separate_amounts)
        if ledger is not None:
            if follows_restore:
                ledger.add_lost_payments({})
            expected = ledger.compute_max_suspect_percent(opening.parameters.round_reward)
            yield from compare_values(
                "max_suspect_percent", opening.get_max_suspect_percent(), expected
            )

    def sum_claim_refunds(self) -> int:
        """Return the refunds for which version 5 kept room besides the forfeits."""
        ledger = self.ledger
        return ledger.sum_claim_refunds() if isinstance(ledger, frozen.RefundLedger) else 0

    def add_round(
        self,
        body: RoundBody,
        shortfalls: Sequence[int],
        tranches: Mapping[PublicKey, TrancheBounds],
        claims: ClaimHistory,
        separate_passes: Set[Transfer],
        remaining_budget: int | None,
        *,
        is_budget_exact: bool,
    ) -> Iterator[str]:
        """Apply a round that was not abandoned. `tranches` and `claims` include its audits."""
        number, inputs, ledger = body.opening.round_number, body.refund_inputs, self.ledger
        if any(amount < 0 for amount in inputs.prepaid_amounts.values()):
            yield "prepaid_amounts has a negative amount"
        is_restored = not isinstance(ledger, RefundLedger) or any(
            x.is_restored for x in ledger.periods
        )
        if inputs.prepaid_amounts and not is_restored:
            yield "prepaid_amounts is not empty, although no restore has kept a period"
        self.has_prepaid_amounts |= any(inputs.prepaid_amounts.values())
        if ledger is not None and inputs.prepaid_amounts:
            ledger.prepaid_amounts = dict(inputs.prepaid_amounts)
        if isinstance(ledger, frozen.RefundLedger):
            ledger.add_round(body)
            yield from _check_periods(ledger, body, tranches, claims)
            yield from _check_amounts(ledger, body, remaining_budget, is_exact=is_budget_exact)
            yield from _compare_refunds(body, ledger.issue_refunds(number, inputs).items())
        elif ledger is not None:
            _add_updates(ledger, body, shortfalls, separate_passes)
            yield from _check_periods(ledger, body, tranches, claims)
            refunds = ledger.issue_refunds(number, _SEED, inputs)
            yield from _compare_refunds(body, ((x.target.shard.worker, x.amount) for x in refunds))
        if body.opening.protocol_version > v5.VERSION and (
            inputs.max_amount or inputs.claim_amount
        ):
            yield "the refunds have a max_amount or claim_amount, which only version 5 has"
        for update, shortfall in zip(body.updates, shortfalls, strict=True):
            if shortfall and (update.reward or update.deferred_reward):
                self.shortfalls[update.commit.key] += shortfall
        yield from self._check_bounds(body)

    def _check_bounds(self, body: RoundBody) -> Iterator[str]:
        inputs = body.refund_inputs
        self.refundable_amount += inputs.claim_amount + sum(inputs.expired_amounts)
        for transfer in body.transfers:
            key, shortfall = transfer.key, self.shortfalls.pop(transfer.key, 0)
            if transfer.refunded > shortfall:
                yield f"{key} is refunded {transfer.refunded}, but dilution cost it {shortfall}"
            if transfer.refunded > self.refundable_amount:
                yield f"the refund of {key} exceeds the remaining forfeits"
            self.refundable_amount += transfer.forfeited + transfer.dropped - transfer.refunded
            if shortfall and transfer.reason is not TransferReason.AUDIT_FAILED:
                self.shortfalls[key] = shortfall - transfer.refunded


def _add_updates(
    ledger: RefundLedger, body: RoundBody, shortfalls: Sequence[int], separate_passes: Set[Transfer]
) -> None:
    opening, inputs = body.opening, body.refund_inputs
    awards: tuple[list[Award], list[Award]] = ([], [])  # the second are suspect
    rows = zip(body.updates, list_pay_inputs(body.updates), shortfalls, strict=True)
    for update, pay, shortfall in rows if opening.procedure.mode != "open" else ():
        if amount := update.reward + update.deferred_reward:
            target = AuditTarget(0, Shard(update.commit.key, "", 0), b"")
            awards[pay.is_suspect].append(Award(target, amount, shortfall))
    percent = opening.get_max_suspect_percent()
    list(ledger.add_awards_in_slices(opening.round_number, _SEED, *awards, percent))
    for transfer in body.transfers:
        if transfer.reason is TransferReason.AUDIT_FAILED:
            ledger.forfeit_claims(transfer.key, transfer.forfeited + transfer.dropped)
        elif transfer.reason is not TransferReason.OPEN_TRAINING:
            ledger.vest_claims(transfer, is_separate=transfer in separate_passes)
    for key, amount in zip(inputs.expired_keys, inputs.expired_amounts, strict=False):
        ledger.forfeit_claims(key, amount)
    for key, _, _ in inputs.waived_claims:
        ledger.drop_suspect_claims(key)


def _check_periods(
    ledger: RefundLedger | frozen.RefundLedger,
    body: RoundBody,
    tranches: Mapping[PublicKey, TrancheBounds],
    claims: ClaimHistory,
) -> Iterator[str]:
    number, inputs = body.opening.round_number, body.refund_inputs
    due = ledger.build_inputs(
        claims.may_have_claim,
        lambda key, last: key in tranches and tranches[key].may_await_audit(last),
    )
    allowed = ledger.build_inputs(
        claims.must_have_claim,
        lambda key, last: key in tranches and tranches[key].must_await_audit(last, number),
    )
    if not set(due.period_indexes) <= set(inputs.period_indexes) <= set(allowed.period_indexes):
        yield "the refunded periods are not those whose audits have ended"
    least, actual, most = (set(item.claim_period_indexes) for item in (due, inputs, allowed))
    if not least <= actual <= most:
        yield "the repriced periods are not those whose claims have ended"


def _check_amounts(
    ledger: frozen.RefundLedger, body: RoundBody, remaining_budget: int | None, *, is_exact: bool
) -> Iterator[str]:
    """Lost rounds may have spent a part of `remaining_budget`, unless it `is_exact`."""
    inputs = body.refund_inputs
    if remaining_budget is not None and not is_exact:
        remaining_budget = min(remaining_budget, inputs.max_amount + inputs.claim_amount)
    indexes = set(inputs.claim_period_indexes).intersection(range(len(ledger.claim_periods)))
    max_amount, claim_amount = ledger.limit_amounts(indexes, remaining_budget)
    yield from compare_values("the refunds' max_amount", inputs.max_amount, max_amount)
    yield from compare_values("the refunds' claim_amount", inputs.claim_amount, claim_amount)


def _compare_refunds(body: RoundBody, expected: Iterable[tuple[PublicKey, int]]) -> Iterator[str]:
    differences: Counter[PublicKey] = Counter()
    for transfer in body.transfers:
        differences[transfer.key] += transfer.refunded
    for key, amount in expected:
        differences[key] -= amount
    for key, difference in differences.items():
        if difference:
            yield f"the refund of {key} differs by {difference} from its share of the forfeits"
