"""The order in which pending accounts and deferred claims are audited."""

import itertools
from collections import Counter
from collections.abc import Callable, Mapping, Set

from hearthline.protocol.committees.audits import (
    SETTLEMENT_DRAW_FACTOR,
    compute_audits_per_round,
    compute_settlement_margin,
)
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.backlog import count_first_audits
from hearthline.protocol.ledger.pending import (
    AccountId,
    AccountIndex,
    PendingAccount,
    get_key,
)
from hearthline.protocol.ledger.refunds import FLOOD_SCORE
from hearthline.protocol.ledger.suspects import compute_suspect_quota
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.sampling import compute_shuffle

# For a key that has had no audit. An active key's priority grows with the cube of its age, so it
# waits 40% as long. With more, new keys that fail delay the others more (journal/audit-order.md).
FIRST_AUDIT_PRIORITY_FACTOR = 16
_DISPUTE_BUDGET_DIVISOR = 4  # colluders can dispute every sample that they are drawn for


def list_audit_queue(
    ledger: VestingLedger, opening: RoundOpening, proven_keys: Set[PublicKey] = frozenset()
) -> list[AccountId]:
    """Return disputed samples, then unfinished audits, then the rest by amount times squared age.

    The age lets a small amount of a departed key overtake the growing amounts of active ones.
    An amount for whose audit a refund waits counts with its key's shortfall.
    Postponed audits wait while there are others. Each one also lowers the priority of other updates
    of its round, whose model may be lost. Suspect claims of unproven keys cost nothing to make, so
    only as many keep their rank as `suspect_credit` covers. The others get spare audits.
    Until they show a flood, those that dilute a round are in random order, and a few go first.
    """
    accounts, number = ledger.accounts | ledger.claims, opening.round_number
    postponed = (account for account in accounts.values() if account.retry_round > number)
    postponed_counts = Counter(account.audit_target.round_number for account in postponed)
    audited_keys = {*proven_keys, *ledger.failed_keys}
    period = ledger.refunds.find_waiting_period()

    def get_priority(account_id: AccountId) -> tuple[bool, int]:
        account = accounts[account_id]
        tranche = account.next_tranche
        amount = tranche.amount
        if period and tranche.first_round <= period.last_round:
            amount += claim.shortfall if (claim := period.claims.get(get_key(account_id))) else 0
        priority = max(1, amount) * (number - tranche.first_round) ** 2
        if not (account.held or get_key(account_id) in audited_keys):
            priority *= FIRST_AUDIT_PRIORITY_FACTOR
        postponed_count = postponed_counts.get(tranche.samples[0].round_number, 0)
        return account.in_audit is not None, priority >> 2 * postponed_count

    blocked_ids = _find_blocked_accounts(ledger)
    ids = [item for item in accounts if item not in blocked_ids]
    due_ids = [item for item in ids if accounts[item].retry_round <= number]
    ranking = sorted(due_ids or ids, key=get_priority, reverse=True)
    disputed_ids = [item for item in ranking if accounts[item].dispute]
    disputed_ids.sort(key=lambda item: _rank_dispute(accounts[item]), reverse=True)
    margin = SETTLEMENT_DRAW_FACTOR * compute_settlement_margin(opening.parameters)
    count = compute_audits_per_round(opening.parameters, len(opening.validators), margin)
    first_ids = dict.fromkeys(disputed_ids[: max(1, count // _DISPUTE_BUDGET_DIVISOR)])
    main_ids: list[AccountId] = []
    suspect_ids: list[AccountId] = []
    pending_keys = AccountIndex(ledger.accounts)  # whose claims follow the audit of their account
    suspect_quota = compute_suspect_quota(opening, ledger.suspect_credit, ledger.false_claim_count)
    probed_keys = set() if ledger.refunds.has_flood else ledger.refunds.list_suspect_keys()

    def is_probe(account_id: AccountId) -> bool:
        account, key = accounts[account_id], get_key(account_id)
        is_waiting = account.is_suspect and not (account.in_audit or account.dispute)
        return is_waiting and key in probed_keys and not (key in proven_keys or key in pending_keys)

    if probed_keys:
        probe_ids = _shuffle_probes(ranking, is_probe, opening)
        probe_count = min(max(1, count_first_audits(opening) // 2), FLOOD_SCORE)
        first_ids |= dict.fromkeys(probe_ids[:probe_count])
        suspect_quota -= len(probe_ids[:probe_count])
    for account_id in [item for item in ranking if item not in first_ids]:
        account = accounts[account_id]
        is_suspect = account.is_suspect and get_key(account_id) not in proven_keys
        if is_suspect and (account.in_audit or get_key(account_id) not in pending_keys):
            is_suspect, suspect_quota = suspect_quota <= 0, suspect_quota - 1
        (suspect_ids if is_suspect and not account.in_audit else main_ids).append(account_id)
    return [*first_ids, *_interleave_queue(accounts, main_ids, number), *suspect_ids]


def _shuffle_probes(
    ranking: list[AccountId], is_probe: Callable[[AccountId], bool], opening: RoundOpening
) -> list[AccountId]:
    """Permute the probes within `ranking`, and return them in their new order.

    By priority, a few cheaters with large claims would come first, and look like a flood.
    """
    indexes = [index for index, item in enumerate(ranking) if is_probe(item)]
    order = compute_shuffle(opening.public_seed, len(indexes), "probes")
    probe_ids = [ranking[indexes[item]] for item in order]
    for index, account_id in zip(indexes, probe_ids, strict=True):
        ranking[index] = account_id
    return probe_ids


def _rank_dispute(claim: PendingAccount) -> tuple[bool, int, bool]:
    """A false update has more accusers than colluders can give an honest one."""
    assert claim.dispute is not None
    return claim.dispute.is_refuted, len(claim.dispute.accusations), claim.in_audit is not None


def _find_blocked_accounts(ledger: VestingLedger) -> set[AccountId]:
    """Return the shared accounts with a refund whose sample awaits another audit."""
    accounts = ledger.accounts
    other_ids = (*(item for item in accounts if "/" in item), *ledger.claims)
    return {
        key
        for account_id in other_ids
        if (key := get_key(account_id)) in accounts
        for tranche in ledger.get_account(account_id).tranches
        if any(item.samples[0] == tranche.samples[0] for item in accounts[key].tranches)
    }


def _interleave_queue(
    accounts: Mapping[AccountId, PendingAccount], queue: list[AccountId], round_number: int
) -> list[AccountId]:
    """Give every second new audit to an account with an award of the last round.

    Keys that have left can then at most double the wait of those that stay.
    """
    started_ids: list[AccountId] = []
    groups: tuple[list[AccountId], list[AccountId]] = ([], [])
    for account_id in queue:
        account = accounts[account_id]
        is_active = account.next_tranche.parts[-1].round_number == round_number - 1
        group = started_ids if account.in_audit else groups[(round_number + is_active) % 2]
        group.append(account_id)
    return [*started_ids, *filter(None, itertools.chain(*itertools.zip_longest(*groups)))]
