"""What a validator keeps on disk during a round."""

from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.validator import buffers, downloads
from hearthline.validator.measurer import MeasurementFile


def test_measurements_survive_a_restart_but_not_damage_or_another_round(tmp_path):
    path = tmp_path / "measurements.jsonl"
    file = MeasurementFile(path, "a" * 64)
    for index in range(3):
        file.append_row(str(index) * 64, (1000 + index, 0))
    path.write_bytes(path.read_bytes().replace(b"[1001,", b"[9001,")[:-10])

    assert file.load_rows() == {"0" * 64: (1000, 0)}
    file.append_row("5" * 64, (5,))
    assert file.load_rows().keys() == {"0" * 64, "5" * 64}
    assert MeasurementFile(path, "b" * 64).load_rows() == {}


class SingleUseStorage:
    """Refuses the first request, then serves each blob once."""

    def __init__(self, contents):
        self.blobs = {compute_digest(data): data for data in contents}
        self.has_refused = False

    async def fetch_blob(self, blob, is_relayed):
        if not self.has_refused:
            self.has_refused = True
            raise RefusedError(ErrorCode.UNAVAILABLE, "no holder answered")
        return self.blobs.pop(blob.digest)


async def test_updates_past_the_memory_limit_are_kept_on_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(buffers, "MEMORY_LIMIT", 25_000)
    contents = [bytes([index]) * 10_000 for index in range(4)]
    store = buffers.BufferStore(tmp_path)
    cache = downloads.Downloads(SingleUseStorage(contents), store)
    blobs = [BlobRef(compute_digest(data), len(data)) for data in contents]
    assert [bytes(await cache.fetch_update(blob)) for blob in blobs * 2] == contents * 2
    store.close()
