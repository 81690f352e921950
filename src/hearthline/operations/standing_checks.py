"""Checks each key's standing, and which updates are screened, against the earlier rounds."""

from collections.abc import Container, Iterator

from hearthline.compat import v5
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.compat.v5.standings import prove_waived_keys
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.records import RoundBody, RoundRecord
from hearthline.protocol.rounds.established import EstablishedWorkers
from hearthline.protocol.rounds.screening import ALWAYS_SCREENED, select_screened_indexes
from hearthline.protocol.scoring.decisions import Standing


def find_screening_problems(
    body: RoundBody, flagged_keys: Container[PublicKey], vetted_quota: int
) -> Iterator[str]:
    """Check that the screened updates are those that the round's seed selects."""
    keys = [update.commit.key for update in body.updates]
    standings = [update.standing for update in body.updates]
    expected = select_screened_indexes(body.seed, keys, standings, flagged_keys, vetted_quota)
    for index, update in enumerate(body.updates):
        name = f"update {index}: is_screened"
        yield from compare_values(name, update.is_screened, index in expected)


def check_standings(established: EstablishedWorkers, record: RoundRecord) -> Iterator[str]:
    """Check the round against `established`, and apply it to that.

    The operator may have vetted a key of `vetted_keys` before or after it got its slot.
    """
    body = record.body
    quota = sum(item.is_screened and item.standing not in ALWAYS_SCREENED for item in body.updates)
    yield from find_screening_problems(body, established.list_flagged_keys(), quota)
    established.vet_workers(body.vetted_keys)
    if tuple(established.named_keys) != body.vetted_keys:
        yield "vetted_keys names a key that was already vetted"
    named_keys = set(body.vetted_keys)
    for key, standing in body.list_standings().items():
        expected = established.get_standing(key, is_late=standing is Standing.LATE)
        was_unvetted = standing is Standing.UNVETTED and key in named_keys
        if standing is not Standing.REFERENCE and not was_unvetted:
            yield from compare_values(f"the standing of {key}", standing.value, expected.value)
    established.add_round(body, record.header)
    if body.opening.protocol_version == v5.VERSION:
        prove_waived_keys(established, body)
