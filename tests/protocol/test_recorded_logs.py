"""A failure here means that a rule changed: revert it, or raise PROTOCOL_VERSION."""

import pytest

from devtools.recorded_logs import SCENARIOS, read_log, replay_log

VERSIONS = [2, 3, 4]


@pytest.mark.parametrize("name", ["collusion", "operations", "plateau"])
def test_recorded_log_with_scoring_revision_2_gives_the_recorded_digests(name):
    log = read_log(3, f"{name}-revision-2")
    assert replay_log(log)[1] == log.digests


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("name", SCENARIOS)
def test_recorded_log_gives_the_recorded_digests(version, name):
    log = read_log(version, name)
    assert replay_log(log)[1] == log.digests


@pytest.mark.parametrize("version", VERSIONS)
def test_recorded_logs_cover_the_rare_paths(version):
    records = [record for name in SCENARIOS for record in replay_log(read_log(version, name))[0]]
    for field in (
        "jury_count",
        "extension_ms",
        "abandon_reason",
        "vested_amount",
        "forfeited_amount",
    ):
        assert any(getattr(record.header, field) for record in records), field
    assert any(result.slashed for record in records for result in record.body.validators)
    assert any(update.has_false_row for record in records for update in record.body.updates)
