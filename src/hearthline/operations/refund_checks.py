"""Checks that each refund is the key's share of what false updates had taken from it."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.operations.claim_checks import ClaimHistory
from hearthline.operations.tranche_checks import TrancheBounds
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.claim_periods import RoundShares
from hearthline.protocol.ledger.refunds import Award, RefundLedger
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.records import RoundBody
from hearthline.protocol.scoring.rewards import WorkerRewards
from hearthline.protocol.shards import Shard


@dataclass
class RefundHistory:
    """Repeats the refund ledger's arithmetic, and bounds when the audits of a period end."""

    ledger: RefundLedger | None = field(default_factory=RefundLedger)  # None while it is unknown
    shortfalls: Counter[PublicKey] = field(default_factory=Counter)  # that no refund has covered
    refundable_amount: int = 0

    def add_round(
        self,
        body: RoundBody,
        rewards: WorkerRewards,
        tranches: Mapping[PublicKey, TrancheBounds],
        claims: ClaimHistory,
        remaining_budget: int | None,
        *,
        is_budget_exact: bool,
    ) -> Iterator[str]:
        """Apply a round that was not abandoned. `tranches` and `claims` include its audits."""
        targets = [AuditTarget(0, Shard(item.commit.key, "", 0), b"") for item in body.updates]
        awards = [
            Award(target, update.reward, shortfall)
            for target, update, shortfall in zip(
                targets, body.updates, rewards.shortfalls, strict=True
            )
            if update.reward and body.opening.procedure.mode != "open"
        ]
        shares = rewards.build_shares(targets)
        if (ledger := self.ledger) is not None:
            _add_updates(ledger, body, awards, shares)
            yield from _check_periods(ledger, body, tranches, claims)
            yield from _check_amounts(ledger, body, remaining_budget, is_exact=is_budget_exact)
            yield from _recompute_refunds(ledger, body)
        shortfalls = [(item.target.shard.worker, item.shortfall) for item in awards]
        shortfalls += ((key, item.shortfall) for _, key, item in (shares.shares if shares else ()))
        for key, shortfall in shortfalls:
            if shortfall:
                self.shortfalls[key] += shortfall
        yield from self._check_bounds(body)

    def _check_bounds(self, body: RoundBody) -> Iterator[str]:
        self.refundable_amount += body.refund_inputs.claim_amount
        for transfer in body.transfers:
            key, shortfall = transfer.key, self.shortfalls.pop(transfer.key, 0)
            if transfer.refunded > shortfall:
                yield f"{key} is refunded {transfer.refunded}, but dilution cost it {shortfall}"
            if transfer.refunded > self.refundable_amount:
                yield f"the refund of {key} exceeds the remaining forfeits"
            self.refundable_amount += transfer.forfeited - transfer.refunded
            if shortfall and transfer.reason is not TransferReason.AUDIT_FAILED:
                self.shortfalls[key] = shortfall - transfer.refunded


def _add_updates(
    ledger: RefundLedger, body: RoundBody, awards: list[Award], shares: RoundShares | None
) -> None:
    number, inputs = body.opening.round_number, body.refund_inputs
    list(ledger.add_claims_in_slices(number, awards, [0] * len(awards)))
    if shares:
        list(ledger.add_shares_in_slices(number, shares, [0] * len(shares.shares)))
    for transfer in body.transfers:
        if transfer.reason is TransferReason.AUDIT_FAILED:
            ledger.forfeit_claims(transfer.key, transfer.forfeited)
    ledger.update_shares(body.transfers, inputs.expired_keys)
    if inputs.prepaid_amounts:
        ledger.prepaid_amounts = dict(inputs.prepaid_amounts)


def _check_periods(
    ledger: RefundLedger,
    body: RoundBody,
    tranches: Mapping[PublicKey, TrancheBounds],
    claims: ClaimHistory,
) -> Iterator[str]:
    number, inputs = body.opening.round_number, body.refund_inputs
    due = ledger.build_inputs(
        claims.may_have_claim,
        lambda key, last: key in tranches and tranches[key].may_await_audit(last),
        None,
    )
    allowed = ledger.build_inputs(
        claims.must_have_claim,
        lambda key, last: key in tranches and tranches[key].must_await_audit(last, number),
        None,
    )
    if not set(due.period_indexes) <= set(inputs.period_indexes) <= set(allowed.period_indexes):
        yield "the refunded periods are not those whose audits have ended"
    least, actual, most = (set(item.claim_period_indexes) for item in (due, inputs, allowed))
    if not least <= actual <= most:
        yield "the repriced periods are not those whose claims have ended"


def _check_amounts(
    ledger: RefundLedger, body: RoundBody, remaining_budget: int | None, *, is_exact: bool
) -> Iterator[str]:
    """Lost rounds may have spent a part of `remaining_budget`, unless it `is_exact`."""
    inputs = body.refund_inputs
    if remaining_budget is not None and not is_exact:
        remaining_budget = min(remaining_budget, inputs.max_amount + inputs.claim_amount)
    indexes = set(inputs.claim_period_indexes).intersection(range(len(ledger.claim_periods)))
    max_amount, claim_amount = ledger.limit_amounts(indexes, remaining_budget)
    yield from compare_values("the refunds' max_amount", inputs.max_amount, max_amount)
    yield from compare_values("the refunds' claim_amount", inputs.claim_amount, claim_amount)


def _recompute_refunds(ledger: RefundLedger, body: RoundBody) -> Iterator[str]:
    differences: Counter[PublicKey] = Counter()
    for transfer in body.transfers:
        differences[transfer.key] += transfer.refunded
    for refund in ledger.issue_refunds(body.opening.round_number, body.refund_inputs):
        differences[refund.target.shard.worker] -= refund.amount
    for key, difference in differences.items():
        if difference:
            yield f"the refund of {key} differs by {difference} from its share of the forfeits"
