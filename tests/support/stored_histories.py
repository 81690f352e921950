"""Simulated histories whose records and last checkpoint a release wrote."""

import msgspec

from devtools.pay_study import PayStudy
from devtools.recorded_logs import StoredHistory, read_fixture
from hearthline.compat.replay import load_state
from hearthline.operations.record_checks import LedgerHistory, StoredRecord, find_stored_problems
from hearthline.protocol.entries import SetPaused, SetProtocolVersion
from hearthline.protocol.genesis import Job
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.version import PROTOCOL_VERSION
from tests.support.fixtures import FIXTURE_DIRECTORY
from tests.support.simulation import create_pool

HISTORIES = sorted(
    (int(path.parent.name[-1]), path.name.partition(".")[0])
    for path in FIXTURE_DIRECTORY.glob("records-*/*")
)


def read_history(version, name):
    return read_fixture(f"records-{version}/{name}", StoredHistory)


def list_history_problems(genesis_json, records, later_jobs=()):
    """Return what `verify` finds in the JSON `records`, which begin with round 1."""
    ledger, problems, previous = LedgerHistory(), [], None
    jobs = [None, *(msgspec.json.decode(data, type=Job) for data in later_jobs)]
    for stored in map(StoredRecord, records):
        job = jobs[stored.view.header.job_number - 1]
        problems += find_stored_problems(genesis_json, stored, previous, job)
        problems += ledger.add_round(stored)
        previous = stored
    return problems


def continue_history(history):
    """Return a study of the pool of `history`, which is upgraded and resumed in its next batch."""
    state, _ = load_state(history.checkpoint)
    pool = create_pool(len(state.stakes))
    pool.genesis_json = history.genesis_json
    pool.machine = StateMachine(history.genesis_json, history.secret, state)
    pool.propose_entry(SetProtocolVersion(PROTOCOL_VERSION))
    pool.propose_entry(SetPaused(False))
    return PayStudy(pool)
