"""The differences between the rules of versions 2, 3 and 4."""

import functools

import msgspec

PROTOCOL_VERSION = 4


class _Version3Rules(msgspec.Struct, frozen=True, kw_only=True):
    """One flag for each rule that version 3 has and version 2 lacks."""

    awaits_silent_storage: bool  # the seal waits for a node that went down after the send-by time
    extends_short_windows: bool  # for a storage outage that is not timed out yet
    commits_declarations: bool  # a commit names its row gains, which storage nodes hold
    locks_on_prefix: bool  # a leaf does not wait for the backups that its quorum does not need
    omits_outages_from_grace: bool  # a wave's duration, which grace repeats, omits long silences
    has_range_merge: bool  # storage joins range sums, and only finality waits for the seal
    slashes_only_exact_errors: bool  # floating-point conflicts get a review, and suspend nobody
    has_gradient_row_checks: bool  # a row check costs a gradient, which the evidence plan covers
    has_baseline: bool  # the reference updates of the same round limit the weights
    refunds_diluted_awards: bool  # forfeits go to the keys whose awards they had diluted
    samples_held_amounts: bool  # a held amount takes part in the draw of its key's next audit
    keeps_audit_tolerances: bool  # an audit has the `audit_tolerance` of the audited round
    defers_stalled_audits: bool  # an audit that nobody answers is retried with a backoff
    prioritizes_first_audits: bool  # a key without held pay is audited sooner
    pays_partial_shards_by_median: bool  # of the full shards' credits
    renews_only_vested_slots: bool  # in a full round
    counts_lost_payouts: bool  # exports of rounds that a restore lost count as spent
    hashes_leaf_once: bool  # the input digests of a leaf's reports share the hash of its updates


class ProtocolRules(_Version3Rules, frozen=True, kw_only=True):
    """Adds one flag for each rule that version 4 has and version 3 lacks."""

    confirms_deadlines: bool  # storage nodes end a window, and only the seal discloses the step
    limits_overdue_delay: bool  # single answers cannot postpone `is_overdue` indefinitely
    keeps_retirements: bool  # a retired key's deposit is refused, also before its stake is free
    refuses_repeated_settlements: bool  # so that only one command reports a settlement as new
    records_lost_exports: bool  # before the next round is final, so that it cannot spend them again
    waives_by_round: bool  # a waiver vests no later round's pay, and nothing in an abandoned round
    limits_audit_backoff: bool  # a stalled audit is deferred for at most `MAX_RETRY_DELAY` rounds
    gathers_repeated_sums: bool  # on one node, which can then join them without its peers
    bounds_leaves: bool  # a wave has further leaves for a committee whose report would be too large
    checks_addresses_before_logging: bool  # the state machine runs no regular expression
    caps_credit_by_reference: bool  # `max_credit` is a multiple of `reference_credit`
    counts_accepted_updates: bool  # only they fill a round, and a passed audit regains a slot
    uses_all_references: bool  # for the baseline, and not only those of the first wave
    completes_in_round_audits: bool  # they have their own budget, and a small pool awaits them
    records_penalized_answers: bool  # so that `verify` can compare them with the agreed ones
    records_deposit_keys: bool  # so that a deposit ID of another key is refused
    checks_rows_of_all_updates: bool  # each member does, and the capacity leaves room for that
    relaxes_limits_by_baseline: bool  # updates like the round's reference updates are paid
    fixes_auditor_order: bool  # when an audit starts, so that `verify` can check its signers
    admits_with_backlog: bool  # keys that have left close no slot, and get half of the audits
    audits_awards_separately: bool  # while the budget has room, no award vests on a sample
    replays_accepted_updates: bool  # a round awaits their replays if its budget covers them
    mixes_segments: bool  # held-out batches are drawn in the proportions of the training data


@functools.cache
def get_rules(protocol_version: int) -> ProtocolRules:
    """Return the rules of a round with `protocol_version`."""
    flags = dict.fromkeys(ProtocolRules.__struct_fields__, protocol_version >= 4)
    flags |= dict.fromkeys(_Version3Rules.__struct_fields__, protocol_version >= 3)
    return ProtocolRules(**flags)
