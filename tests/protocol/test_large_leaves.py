"""Every report fits into a request, however many updates one committee has."""

import msgspec

from devtools.simulation import world
from hearthline.coordinator.submission_api import MAX_REPORT_SIZE
from hearthline.protocol.committees.entries import CloseWave
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.messages import MAX_REPORT_VALUE, Report, encode_rows
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.support.committees import finish_round
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 7100)


def test_widest_report_of_each_leaf_fits_into_a_request():
    scoring = ScoringConfig(mode="exact", gradient_batch_count=2)
    pool = create_pool(
        3, scoring=scoring, evaluation_time_ms=1, reference_workers=tuple(WORKERS[::500])
    )
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    pool.start_round(WORKERS)
    record = finish_round(pool)
    assert record.header.reveal_count == len(WORKERS)
    for leaf in record.body.evidence.leaves:
        values = encode_rows([[MAX_REPORT_VALUE] * Leaf.column_count] * len(leaf.update_indexes))
        report = Report(2**53, 2**53, "0" * 64, values, 2**53)
        assert len(msgspec.json.encode([world.wrap_message(WORKERS[0], report)])) <= MAX_REPORT_SIZE
