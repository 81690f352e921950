"""The log entries that release 0.5.0 wrote between rounds keep their effect."""

import msgspec

from devtools.recorded_logs import read_fixture
from hearthline.compat.replay import load_state
from hearthline.protocol.genesis import decode_genesis
from tests.support.stored_histories import read_history


class StoredBatch(msgspec.Struct):
    time_ms: int
    entries: list[bytes]
    max_round_number: int | None
    stored_count: int  # of its accepted payout addresses and settlements

    def apply_to(self, replay, genesis):
        entries = list(map(msgspec.Raw, self.entries))
        return replay.apply_version_5_batch(genesis, self.time_ms, entries, self.max_round_number)


class StoredSequence(msgspec.Struct):
    """Random entries after the checkpoint of `history`, with their results in release 0.5.0."""

    history: tuple[int, str]
    batches: list[StoredBatch]
    expected_checkpoint: bytes
    resume_batch: StoredBatch
    drawn_keys: tuple[str, ...]  # of the round that `resume_batch` opened, if any


def test_every_checkpoint_position_gives_the_same_state():
    sequences = read_fixture("operator-entries-0.5.0", list[StoredSequence])
    assert 0 < sum(bool(item.drawn_keys) for item in sequences) < len(sequences)
    histories = {key: read_history(*key) for key in {item.history for item in sequences}}
    for sequence in sequences:
        history = histories[sequence.history]
        genesis, (_, replay) = decode_genesis(history.genesis_json), load_state(history.checkpoint)
        for batch in sequence.batches:
            assert len(batch.apply_to(replay, genesis)) == batch.stored_count
        assert replay.pool == load_state(sequence.expected_checkpoint)[0]
        sequence.resume_batch.apply_to(replay, genesis)
        assert replay.drawn_keys == sequence.drawn_keys
        assert replay.has_opened_round == bool(sequence.drawn_keys)
