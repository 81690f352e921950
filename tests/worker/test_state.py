"""A worker's record of its outcomes."""

import json

import pytest

from hearthline.worker.state import RoundOutcome, WorkerDirectory


@pytest.mark.parametrize("missing_size", [0, 1, 50])
def test_repeated_append_leaves_one_valid_line_per_round(tmp_path, missing_size):
    directory, path = WorkerDirectory(tmp_path), tmp_path / "outcomes.jsonl"
    fields = {"zero_reason": None, "explanation": "", "measurement": None, "receipts": ()}
    for number in (1, 2):
        outcome = RoundOutcome(round_number=number, sequence_count=8, reward=1, **fields)
        directory.record_outcome(outcome)
        path.write_bytes(path.read_bytes()[: -missing_size or None])
        directory.record_outcome(outcome)
    assert [json.loads(line)["round_number"] for line in path.read_text().splitlines()] == [1, 2]
