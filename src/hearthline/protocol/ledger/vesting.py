"""Pending awards, the choice of updates to audit, and what an audit vests or forfeits.

While the audit budget has room, each award has a separate account, and so its own replay. So has
the award of an update without weight, while the ledger has room.

Otherwise a key's awards share an account, and an audit replays one update, drawn secretly and in
proportion to its award. It therefore passes with a probability equal to the honest share of the
amount, so no mix of honest and dishonest updates can expect more than its honest awards. Half of a
passed amount is held, and takes part in the next audit's draw with an independent sample, which
makes every such mix a loss.
"""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence, Set

import msgspec

from hearthline.protocol.committees.audits import compute_audits_per_round
from hearthline.protocol.committees.records import (
    AuditProgress,
    AuditRequest,
    AuditResult,
    AuditTarget,
)
from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.ledger.refunds import Award, RefundInputs, RefundLedger
from hearthline.protocol.ledger.tranches import DRAW_LIMIT, Tranche
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening, UpdateResult
from hearthline.protocol.sampling import draw_integers

SAMPLE_COUNT = 2  # one for the audit of an amount, and one for its held half
# An audit needs only `audit_size` auditors if a failure would forfeit a held amount of at least
# 1 / MAX_COLLATERAL_RATIO of the audited one, which far exceeds what colluding auditors can win.
MAX_COLLATERAL_RATIO = 4
# For a key without vested pay. An active key's priority grows with the cube of its age, so it waits
# 40% as long. With more, keys that always fail delay the others further (journal/audit-order.md).
FIRST_AUDIT_PRIORITY_FACTOR = 16
RETRY_BACKOFF_FACTOR = 3  # an audit that has stalled n times is deferred for this ** n rounds
MAX_RETRY_DELAY = 27  # rounds
MAX_AUDIT_BACKLOG_ROUNDS = 10  # with more pending audits, a key's awards share one
MAX_BACKLOG_ACCOUNT_COUNT = 50_000  # pending accounts beyond the capacity; bounds a checkpoint

AccountId = str  # KEY for a key's shared account, or KEY/ROUND for a separate one


class PendingAccount(msgspec.Struct, array_like=True, gc=False):
    """Pending amounts of one key, from the newest to the oldest, with one audit at a time."""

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

    def sum_amounts_by_key(self) -> dict[PublicKey, int]:
        """Return each key's pending amount."""
        amounts: Counter[PublicKey] = Counter()
        for account_id, account in self.accounts.items():
            amounts[_get_key(account_id)] += account.amount
        return dict(amounts)

    def list_audit_queue(
        self, round_number: int, vested_keys: Set[PublicKey] = frozenset()
    ) -> list[AccountId]:
        """Return the accounts in audit order: unfinished audits, then by amount times squared age.

        The age lets a small amount of a departed key overtake the growing amounts of active ones.
        Deferred audits wait while there are others. Each one also lowers the priority of other
        updates of its round, whose model may be lost.
        """
        accounts = self.accounts
        deferred = (account for account in accounts.values() if account.retry_round > round_number)
        deferred_counts = Counter(account.audit_target.round_number for account in deferred)

        def get_priority(account_id: AccountId) -> tuple[bool, int]:
            account = accounts[account_id]
            tranche = account.next_tranche
            priority = tranche.amount * (round_number - tranche.first_round) ** 2
            has_vested = _get_key(account_id) in vested_keys
            if not (account.held or has_vested):
                priority *= FIRST_AUDIT_PRIORITY_FACTOR
            deferred_count = deferred_counts.get(tranche.samples[0].round_number, 0)
            return account.in_audit is not None, priority >> 2 * deferred_count

        blocked_ids = self._find_blocked_accounts()
        ids = [item for item in accounts if item not in blocked_ids]
        due_ids = [item for item in ids if accounts[item].retry_round <= round_number]
        queue = sorted(due_ids or ids, key=get_priority, reverse=True)
        return self._interleave_queue(queue, round_number)

    def build_requests(
        self, ids: Sequence[AccountId], parameters: Parameters, seed: Seed
    ) -> Iterator[AuditRequest]:
        """Yield the next audit of each of `ids`. `seed`, which is never disclosed, draws them."""
        for account_id in ids:
            account = self.accounts[account_id]
            tranche, held = account.next_tranche, account.held
            collateral = held.amount if held and held is not tranche else 0
            if account.in_audit is None:
                draw = int(hash_tagged("held-sample", seed, account_id), 16)
                account.is_held_sampled = draw % (collateral + tranche.amount) < collateral
            size = get_auditor_count(parameters, tranche.amount, collateral)
            target = account.audit_target
            tolerances = (
                item for last, item in self.past_tolerances if target.round_number <= last
            )
            yield AuditRequest(target, size, account.progress, next(tolerances, None))

    def start_audits(self, ids: Sequence[AccountId]) -> None:
        """Record that the requests of `ids` have been disclosed to auditors."""
        for account in map(self.accounts.__getitem__, ids):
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
        *,
        separate_keys: Set[PublicKey] = frozenset(),
    ) -> list[Transfer]:
        """Add a round's `awards`, apply its `audits`, and return the transfers.

        `sample_seed` is never disclosed, so no key knows which of its updates will be replayed.
        """
        for request in unfinished_audits:
            account = self.accounts[self._find_account_id(request.target)]
            account.progress = request.progress
            if request.is_stalled and account.retry_round <= round_number:
                account.stall_count += 1
                delay = RETRY_BACKOFF_FACTOR**account.stall_count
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
            elif award.target.shard.worker in separate_keys:
                self._add_award(_build_separate_id(award.target), round_number, award, draws, 1)
            else:
                self._add_award(award.target.shard.worker, round_number, award, draws, 1)
        claim_draws = draw_integers(sample_seed, len(awards), DRAW_LIMIT, "claims").tolist()
        self.refunds.add_claims(round_number, awards, claim_draws)
        # Failures come first, so that they also forfeit what another audit of the key would vest.
        failed_keys = {audit.target.shard.worker for audit in audits if not audit.is_passed}
        forfeited_amounts = self._remove_accounts(failed_keys)
        for audit in sorted(audits, key=lambda audit: audit.is_passed):
            target, key = audit.target, audit.target.shard.worker
            if not audit.is_passed:
                amount = forfeited_amounts.pop(key, 0)
                self.refunds.forfeit_claims(key, amount)
                reason = TransferReason.AUDIT_FAILED
                transfers.append(Transfer(key, 0, amount, reason, target.round_number))
            elif target.round_number < round_number and key not in failed_keys:
                amount = self._release_audited(self._find_account_id(target), round_number)
                transfers.append(_build_vesting(target, amount))
        self.pending_amount -= sum(item.vested + item.forfeited for item in transfers)
        return transfers

    def waive_audits(self, last_round: int) -> list[Transfer]:
        """Vest the pay of rounds up to `last_round` in each open audit of one of those rounds."""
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
                key, amount = _get_key(account_id), previous_amount - account.amount
                transfers.append(Transfer(key, amount, 0, TransferReason.AUDIT_WAIVED, number))
                self.pending_amount -= amount
                if not account.amount:
                    del self.accounts[account_id]
        return transfers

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

    def count_departed_accounts(self, active_keys: Set[PublicKey]) -> int:
        """Return the number of accounts that belong to none of `active_keys`."""
        return sum(_get_key(account_id) not in active_keys for account_id in self.accounts)

    def build_refund_inputs(self, max_amount: int) -> RefundInputs:
        """Return the inputs of the refunds that are due, up to `max_amount`."""
        first_rounds = self._find_unaudited_rounds() if self.refunds.periods else {}
        return self.refunds.build_inputs(
            lambda key, last: key in first_rounds and first_rounds[key] <= last, max_amount
        )

    def issue_refunds(
        self, round_number: int, sample_seed: Seed, inputs: RefundInputs
    ) -> list[Transfer]:
        """Make the refunds of `inputs` pending, and return one transfer per key."""
        refunds = self.refunds.issue_refunds(round_number, inputs)
        amounts: Counter[PublicKey] = Counter()
        for refund, draws in _attach_draws(refunds, sample_seed, "refunds"):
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
        samples = [claim.sample for item in self.refunds.periods for claim in item.claims.values()]
        for account in self.accounts.values():
            for tranche in account.tranches:
                samples += tranche.samples
                samples += (part.sample for part in tranche.parts if part.sample)
        return samples

    def _find_account_id(self, target: AuditTarget) -> AccountId:
        """Return the account whose audit replays `target`."""
        separate_id = _build_separate_id(target)
        return separate_id if separate_id in self.accounts else target.shard.worker

    def _find_blocked_accounts(self) -> set[AccountId]:
        """Return the shared accounts with a refund whose sample still awaits its own audit."""
        accounts = self.accounts
        keys = {key for item in accounts if (key := _get_key(item)) != item and key in accounts}
        return {
            key
            for key in keys
            for tranche in accounts[key].tranches
            if _build_separate_id(tranche.samples[0]) in accounts
        }

    def _interleave_queue(self, queue: list[AccountId], round_number: int) -> list[AccountId]:
        """Give every second new audit to an account with an award of the last round.

        Keys that have left can then at most double the wait of those that stay.
        """
        started_ids: list[AccountId] = []
        groups: tuple[list[AccountId], list[AccountId]] = ([], [])
        for account_id in queue:
            account = self.accounts[account_id]
            is_active = account.next_tranche.parts[-1].round_number == round_number - 1
            group = started_ids if account.in_audit else groups[(round_number + is_active) % 2]
            group.append(account_id)
        return [*started_ids, *filter(None, itertools.chain(*itertools.zip_longest(*groups)))]

    def _remove_accounts(self, keys: Set[PublicKey]) -> Counter[PublicKey]:
        """Remove every account of `keys`, and return each key's amount."""
        amounts: Counter[PublicKey] = Counter()
        for account_id in [item for item in self.accounts if _get_key(item) in keys]:
            amounts[_get_key(account_id)] += self.accounts.pop(account_id).amount
        return amounts

    def _find_unaudited_rounds(self) -> dict[PublicKey, int]:
        """Return each key's first round with an unaudited award that can be audited."""
        first_rounds: dict[PublicKey, int] = {}
        for account_id, account in self.accounts.items():
            if (tranche := account.in_audit or account.unaudited) and account.stall_count <= 1:
                key, number = _get_key(account_id), tranche.first_round
                first_rounds[key] = min(number, first_rounds.get(key, number))
        return first_rounds

    def _add_award(
        self,
        account_id: AccountId,
        round_number: int,
        award: Award,
        draws: Sequence[int],
        award_count: int,
    ) -> None:
        """Add to the account's unaudited tranche, by weighted reservoir sampling."""
        target, amount = award.target, award.amount
        if (account := self.accounts.get(account_id)) is None:
            account = self.accounts[account_id] = PendingAccount()
        if (tranche := account.unaudited) is None:
            tranche = account.unaudited = Tranche(0, round_number, 0, [target] * SAMPLE_COUNT)
        tranche.add_part(target, amount, draws[SAMPLE_COUNT])
        tranche.amount += amount
        tranche.award_count += award_count
        for index, draw in enumerate(draws[:SAMPLE_COUNT]):
            if draw % tranche.amount < amount:
                tranche.samples[index] = target

    def _release_audited(self, account_id: AccountId, round_number: int) -> int:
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


def get_auditor_count(parameters: Parameters, amount: int, collateral: int) -> int:
    """Return the matching replays that vest `amount`, if a failure also forfeits `collateral`."""
    has_collateral = collateral * MAX_COLLATERAL_RATIO >= amount
    return parameters.audit_size if has_collateral else parameters.first_audit_size


def count_first_audits(opening: RoundOpening) -> int:
    """Return how many audits of accounts without held pay a round's budget covers."""
    parameters, validator_count = opening.parameters, len(opening.validators)
    return compute_audits_per_round(parameters, validator_count, parameters.first_audit_size)


def select_separate_keys(
    opening: RoundOpening, updates: Iterable[UpdateResult], account_count: int
) -> set[PublicKey]:
    """Return the keys of `updates` that get separate accounts beside `account_count` others.

    An update without weight has failed a test of its round, so no other update may vouch for it.
    """
    weights = {update.commit.key: update.weight for update in updates if update.reward}
    if account_count + len(weights) <= MAX_AUDIT_BACKLOG_ROUNDS * count_first_audits(opening):
        return set(weights)
    keys = {key for key, weight in weights.items() if not weight}
    return keys if account_count + len(keys) <= MAX_BACKLOG_ACCOUNT_COUNT else set()


def describe_backlog(opening: RoundOpening, departed_count: int) -> str | None:
    """Return the remedy if the `departed_count` accounts of absent keys are a long backlog."""
    round_count = departed_count // count_first_audits(opening)
    if round_count <= MAX_AUDIT_BACKLOG_ROUNDS:
        return None
    return (
        f"keys that have left await {departed_count} audits, which take at least {round_count} "
        "rounds. Add validators, or raise replays_per_validator"
    )


def _build_separate_id(target: AuditTarget) -> AccountId:
    return f"{target.shard.worker}/{target.round_number}"


def _get_key(account_id: AccountId) -> PublicKey:
    return account_id.partition("/")[0]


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
