"""Pending awards, the choice of updates to audit, and what an audit vests or forfeits.

While the audit budget has room, each award has a separate account, and so its own replay.

Otherwise a key's awards share an account, and an audit replays one update, drawn secretly and in
proportion to its award. It therefore passes with a probability equal to the honest share of the
amount, so no mix of honest and dishonest updates can expect more than its honest awards. Half of a
passed amount is held, and takes part in the next audit's draw with an independent sample, which
makes every such mix a loss.

Deferred updates have *claims*: accounts whose amounts are reserved, but not yet spent. They are
separate or shared in the same way, and a pass releases them.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence, Set
from functools import partial

import msgspec

from hearthline.protocol.committees.audits import compute_settlement_margin
from hearthline.protocol.committees.records import (
    AuditRequest,
    AuditResult,
    AuditTarget,
)
from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.ledger.audit_samples import (
    SAMPLE_COUNT,
    Draws,
    attach_draws,
    build_credited_account,
    get_auditor_count,
)
from hearthline.protocol.ledger.pending import (
    CLAIM_SUFFIX,
    AccountId,
    AccountIndex,
    PendingAccount,
    build_claim_id,
    build_separate_id,
    get_key,
)
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.postings import Deferral, Postings, RoundPay, select_replayed_keys
from hearthline.protocol.ledger.refunds import RefundInputs, RefundLedger
from hearthline.protocol.ledger.suspects import FAILED_AUDIT_COST
from hearthline.protocol.ledger.tranches import Tranche
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.parameters import Parameters

RETRY_BACKOFF_FACTOR = 3  # an audit that has stalled n times is postponed for this ** n rounds
MAX_RETRY_DELAY = 27  # rounds


class VestingLedger(msgspec.Struct):
    """The accounts of all keys that have a pending amount."""

    accounts: dict[str, PendingAccount] = {}
    pending_amount: int = 0
    claims: dict[str, PendingAccount] = {}  # oldest first
    # By key: suspect claims that a waiver has left without an audit, until the key passes one.
    waived_amounts: dict[str, int] = {}
    deferred_amount: int = 0  # of `claims` and `waived_amounts`
    # Whose last audit has failed. A key is forgotten once it has neither an account nor a claim.
    failed_keys: list[PublicKey] = []
    refunds: RefundLedger = msgspec.field(default_factory=RefundLedger)
    past_tolerances: list[tuple[int, float]] = []  # (last round, `audit_tolerance`), oldest first
    suspect_credit: int = FAILED_AUDIT_COST  # limits the audits of suspect claims
    false_claim_count: int = 0  # see `count_false_claims`

    @property
    def needs_audits(self) -> bool:
        """Whether any amount awaits an audit."""
        return bool(self.pending_amount or self.claims)

    def get_account(self, account_id: AccountId) -> PendingAccount:
        """Return the account or the claim with `account_id`."""
        return self.accounts.get(account_id) or self.claims[account_id]

    def list_refuted_targets(self) -> list[AuditTarget]:
        """Return the refuted samples that no audit has settled."""
        claims = (item for item in self.claims.values() if item.dispute and item.dispute.is_refuted)
        return [claim.audit_target for claim in claims]

    def list_disputed_keys(self) -> set[PublicKey]:
        """Return the keys with a sample that no audit has settled."""
        return {get_key(item) for item, claim in self.claims.items() if claim.dispute}

    def drop_disputes(self, excluded_auditors: Set[PublicKey]) -> None:
        """Make a disputed claim an ordinary one if all its accusers have been shown to lie."""
        for claim in self.claims.values():
            if claim.dispute and not claim.in_audit:
                accusers = {report.key for report in claim.dispute.accusations}
                claim.dispute = None if accusers <= excluded_auditors else claim.dispute

    def add_lost_payments(self, amounts: Mapping[PublicKey, int]) -> None:
        """Count `amounts`, which were paid for lost rounds, toward refunds and claims.

        Those rounds may have refunded or released them already.
        """
        remaining = Counter(amounts)
        for claim_id, claim in self.claims.items():
            for tranche in claim.tranches:
                amount = min(tranche.amount, remaining[get_key(claim_id)])
                remaining[get_key(claim_id)] -= amount
                tranche.amount -= amount
                self.deferred_amount -= amount
        for key, waived_amount in self.waived_amounts.items():
            amount = min(waived_amount, remaining[key])
            remaining[key] -= amount
            self.waived_amounts[key] -= amount
            self.deferred_amount -= amount
        self.refunds.add_lost_payments(+remaining)

    def sum_amounts_by_key(self) -> dict[PublicKey, int]:
        """Return each key's pending amount."""
        amounts: Counter[PublicKey] = Counter()
        for account_id, account in self.accounts.items():
            amounts[get_key(account_id)] += account.amount
        return dict(amounts)

    def build_requests(
        self, ids: Sequence[AccountId], parameters: Parameters, seed: Seed
    ) -> Iterator[AuditRequest]:
        """Yield the next audit of each of `ids`. `seed`, which is never disclosed, draws them."""
        for account_id in ids:
            account = self.get_account(account_id)
            tranche, held = account.next_tranche, account.held
            collateral = held.amount if held and held is not tranche else 0
            if account.in_audit is None:
                draw = int(hash_tagged("held-sample", seed, account_id), 16)
                account.is_held_sampled = draw % max(1, collateral + tranche.amount) < collateral
            size = get_auditor_count(parameters, tranche.amount, collateral)
            size = compute_settlement_margin(parameters) if account.dispute else size
            target = account.audit_target
            tolerances = (
                item for last, item in self.past_tolerances if target.round_number <= last
            )
            yield AuditRequest(
                target, size, account.progress, next(tolerances, None), account.dispute
            )

    def start_audits(self, ids: Sequence[AccountId]) -> None:
        """Record that the requests of `ids` have been disclosed to auditors."""
        for account in map(self.get_account, ids):
            account.in_audit = account.next_tranche
            if account.in_audit is account.unaudited:
                account.unaudited = None
            elif account.in_audit is account.held:
                account.held = None

    def start_postings(self, pay: RoundPay) -> Postings:
        """Return the postings of `pay`, which leave this ledger unchanged."""
        return Postings(pay, self.accounts, self.claims, self.refunds)

    def settle_round(
        self,
        round_number: int,
        sample_seed: Seed,
        awards: Sequence[Award],
        audits: Sequence[AuditResult],
        unfinished_audits: Sequence[AuditRequest],
        *,
        separate_keys: Set[PublicKey] = frozenset(),
        deferrals: Sequence[Deferral] = (),
        max_suspect_percent: int = 100,
        max_suspect_credit: int = FAILED_AUDIT_COST,
        prepared: Postings | None = None,
    ) -> list[Transfer]:
        """Add a round's `awards` and `deferrals`, apply its `audits`, and return the transfers.

        `sample_seed` is never disclosed, so no key knows which of its updates will be replayed.
        `prepared` is a result of `start_postings` in this round; it is used if its pay is equal.
        """
        unfinished_ids = [self._find_account_id(item.target) for item in unfinished_audits]
        queued_audits = (audit for audit in audits if audit.target.round_number < round_number)
        credit = self.suspect_credit + sum(map(self._compute_credit, queued_audits))
        self.suspect_credit = min(max(0, credit), max_suspect_credit)
        replayed_keys = select_replayed_keys(round_number, audits)
        pay = RoundPay(
            round_number,
            sample_seed,
            awards,
            replayed_keys,
            separate_keys,
            deferrals,
            max_suspect_percent,
        )
        transfers = self._adopt_postings(
            prepared if prepared and prepared.pay == pay else self.start_postings(pay)
        )
        for account_id, request in zip(unfinished_ids, unfinished_audits, strict=True):
            account = self.get_account(account_id)
            account.progress = request.progress
            if request.is_stalled and account.retry_round <= round_number:
                account.stall_count += 1
                delay = RETRY_BACKOFF_FACTOR**account.stall_count
                delay = min(delay, MAX_RETRY_DELAY)
                account.retry_round = round_number + delay
        # Failures come first, so that they also forfeit what another audit of the key would vest.
        failed_keys = {audit.target.shard.worker for audit in audits if not audit.is_passed}
        removed_amounts = self._remove_accounts(failed_keys)
        for audit in sorted(audits, key=lambda audit: audit.is_passed):
            target, key = audit.target, audit.target.shard.worker
            if not audit.is_passed:
                amount, deferred_amount = removed_amounts.pop(key, (0, 0))
                self.refunds.forfeit_claims(key, amount + deferred_amount)
                reason, number = TransferReason.AUDIT_FAILED, target.round_number
                transfers.append(Transfer(key, 0, amount, reason, number, dropped=deferred_amount))
            elif target.round_number < round_number and key not in failed_keys:
                if (account_id := self._find_account_id(target)) in self.claims:
                    transfer = self._release_claim(account_id, round_number, sample_seed)
                else:
                    transfer = _build_vesting(target, self._vest_audited(account_id, round_number))
                is_separate = account_id not in (key, build_claim_id(key))
                self.refunds.vest_claims(transfer, is_separate=is_separate)
                transfers.append(transfer)
        if self.failed_keys or failed_keys:
            accounts, claims = AccountIndex(self.accounts), AccountIndex(self.claims, CLAIM_SUFFIX)
            keys = {key for key in self.failed_keys if key in accounts or key in claims}
            keys.difference_update(audit.target.shard.worker for audit in audits)
            self.failed_keys = sorted(keys | failed_keys)
        self.pending_amount += sum(t.released - t.vested - t.forfeited for t in transfers)
        return transfers

    def waive_audits(self, last_round: int) -> list[Transfer]:
        """Vest the pay of rounds up to `last_round` in each open audit of one of those rounds.

        Pay that shares a part with a later round vests with the audit of the later rounds.
        """
        transfers = []
        for account_id, account in list(self.accounts.items()) if last_round else ():
            if account.in_audit and (number := account.audit_target.round_number) <= last_round:
                previous_amount, tranche = account.amount, account.sampled_tranche
                later = tranche.select_later_rounds(last_round)
                if later is tranche:
                    continue
                if account.is_held_sampled:
                    account.held = later
                else:
                    account.in_audit = later
                account.reset_audit()
                if amount := previous_amount - account.amount:
                    reason = TransferReason.AUDIT_WAIVED
                    transfers.append(Transfer(get_key(account_id), amount, 0, reason, number))
                    self.refunds.vest_claims(transfers[-1], is_separate=False)
                    self.pending_amount -= amount
                if not account.amount:
                    del self.accounts[account_id]
        return transfers

    def close_claim_audit(self, claim_id: AccountId) -> Tranche:
        """Remove and return the audited part of a claim."""
        claim = self.claims[claim_id]
        tranche, claim.in_audit = claim.next_tranche, None
        claim.reset_audit()
        self.deferred_amount -= tranche.amount
        if claim.unaudited is None:
            del self.claims[claim_id]
        return tranche

    def describe_stalled_audits(self) -> str | None:
        """Return the remedy for the oldest audit that has stalled repeatedly, if there is one."""
        accounts = (*self.accounts.values(), *self.claims.values())
        stalled = [item.sampled_tranche for item in accounts if item.stall_count > 1]
        if not stalled:
            return None
        tranche = min(stalled, key=lambda item: item.samples[0].round_number)
        number = tranche.samples[0].round_number
        parts = (part for part in tranche.parts if part.sample.round_number <= number)
        last_round = max([number, *(part.round_number for part in parts)])
        return (
            f"the audits of {len(stalled)} keys are stalled; the oldest replays round {number}. If "
            "its starting model is lost, run `hearthline pool rebuild --round N` for the round "
            f"before, or else set last_waived_round={last_round}"
        )

    def count_departed_accounts(self, active_keys: Set[PublicKey]) -> int:
        """Return the number of accounts that belong to none of `active_keys`."""
        return sum(get_key(item) not in active_keys for item in self.accounts.keys() - active_keys)

    def build_refund_inputs(self) -> RefundInputs:
        """Return the inputs of the refunds that are due."""
        if not self.refunds.periods:
            return RefundInputs()
        has_claim = AccountIndex(self.claims, CLAIM_SUFFIX).awaits_audit
        awaits_audit = partial(AccountIndex(self.accounts).awaits_audit, max_stall_count=1)
        return self.refunds.build_inputs(has_claim, awaits_audit)

    def issue_refunds(
        self, round_number: int, sample_seed: Seed, inputs: RefundInputs
    ) -> list[Transfer]:
        """Make the refunds of `inputs` pending, and return one transfer per key."""
        refunds = self.refunds.issue_refunds(round_number, sample_seed, inputs)
        amounts: Counter[PublicKey] = Counter()
        for refund, draws in attach_draws(refunds, sample_seed, "refunds"):
            key = refund.target.shard.worker
            self._add_award(key, round_number, refund, draws, SAMPLE_COUNT)  # for several updates
            amounts[key] += refund.amount
        self.pending_amount += amounts.total()
        return [
            Transfer(key, 0, 0, TransferReason.REFUND, round_number, amount)
            for key, amount in amounts.items()
        ]

    def list_samples(self) -> list[AuditTarget]:
        """Return every update that an audit may still replay."""
        samples = self.refunds.list_samples()
        for account in (*self.accounts.values(), *self.claims.values()):
            for tranche in account.tranches:
                samples += tranche.samples
                key = tranche.samples[0].shard.worker
                samples += (part.sample.build_target(key) for part in tranche.parts)
        return samples

    def _find_account_id(self, target: AuditTarget) -> AccountId:
        """Return the account or claim whose audit replays `target`."""
        key, separate_id = target.shard.worker, build_separate_id(target)
        for claim_id in (build_claim_id(separate_id), build_claim_id(key)):
            claim = self.claims.get(claim_id)
            if claim and claim.in_audit and claim.audit_target == target:
                return claim_id
        return separate_id if separate_id in self.accounts else key

    def _compute_credit(self, audit: AuditResult) -> int:
        """Return what `audit` adds to `suspect_credit`."""
        claim = None if audit.is_passed else self.claims.get(self._find_account_id(audit.target))
        return -FAILED_AUDIT_COST if claim and claim.is_suspect else 1

    def _adopt_postings(self, postings: Postings) -> list[Transfer]:
        """Finish and apply `postings`. Return the transfers of the awards that vest at once."""
        list(postings.slices)
        self.accounts, self.claims = postings.accounts, postings.claims
        self.refunds.periods = postings.refunds.periods
        self.pending_amount += postings.pending_amount
        self.deferred_amount += postings.deferred_amount
        transfers = [_build_vesting(item.target, item.amount) for item in postings.replayed_awards]
        for transfer in transfers:
            self.refunds.vest_claims(transfer, is_separate=True)
        return transfers

    def _release_claim(self, claim_id: AccountId, round_number: int, seed: Seed) -> Transfer:
        """Pay a claim whose audit has passed. Of several updates, half awaits the second sample."""
        key, tranche = get_key(claim_id), self.close_claim_audit(claim_id)
        amount = tranche.amount
        if pending_amount := amount // 2 if tranche.award_count > 1 else 0:
            awards = [Award(tranche.samples[1], pending_amount)]
            award, draws = next(attach_draws(awards, seed, "release", key))
            self._add_award(key, round_number, award, draws, SAMPLE_COUNT)
        number, reason = tranche.samples[0].round_number, TransferReason.AUDIT_PASSED
        return Transfer(key, amount - pending_amount, 0, reason, number, released=amount)

    def _remove_accounts(self, keys: Set[PublicKey]) -> dict[PublicKey, tuple[int, int]]:
        """Remove every account and claim of `keys`. Return each key's pending and deferred sums."""
        amounts = {}
        if keys:
            accounts, claims = AccountIndex(self.accounts), AccountIndex(self.claims, CLAIM_SUFFIX)
            for key in keys:
                deferred_amount = sum(self.claims.pop(item).amount for item in claims.list_ids(key))
                deferred_amount += self.waived_amounts.pop(key, 0)
                self.deferred_amount -= deferred_amount
                amount = sum(self.accounts.pop(item).amount for item in accounts.list_ids(key))
                amounts[key] = (amount, deferred_amount)
        return amounts

    def _add_award(
        self,
        account_id: AccountId,
        round_number: int,
        award: Award,
        draws: Draws,
        award_count: int,
    ) -> None:
        account = self.accounts.get(account_id) or PendingAccount()
        account = build_credited_account(account, round_number, award, draws, award_count)
        self.accounts[account_id] = account

    def _vest_audited(self, account_id: AccountId, round_number: int) -> int:
        """Close the passed audit of `account_id`, and return the amount that vests."""
        account = self.accounts[account_id]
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
            del self.accounts[account_id]
        return previous_amount - account.amount


def _build_vesting(target: AuditTarget, amount: int) -> Transfer:
    reason = TransferReason.AUDIT_PASSED
    return Transfer(target.shard.worker, amount, 0, reason, target.round_number)
