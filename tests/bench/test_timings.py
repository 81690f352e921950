import json
import logging
import lzma
from types import SimpleNamespace

from hearthline.bench.outputs import LOGS_FILE, TIMINGS_FILE, write_log_tails
from hearthline.service.logs import TIMINGS_VARIABLE, JsonFormatter, log_timing


def test_timings_are_logged_on_request_and_kept_apart_from_messages(tmp_path, caplog, monkeypatch):
    caplog.set_level(logging.INFO)
    log_timing(1, "join", {"received": 4})
    monkeypatch.setenv(TIMINGS_VARIABLE, "1")
    log_timing(2, "join", {"received": 5}, task_id=7)
    (line,) = (JsonFormatter("storage-0").format(record) for record in caplog.records)
    (tmp_path / "storage-0").write_text(f"{line}\nmessage\n{line[:-9]}")

    write_log_tails(SimpleNamespace(names=["storage-0"], get_log_path=tmp_path.joinpath), tmp_path)

    timing = json.loads(lzma.decompress((tmp_path / TIMINGS_FILE).read_bytes()))
    assert (timing["round_number"], timing["times_ms"]) == (2, {"received": 5})
    messages = lzma.decompress((tmp_path / LOGS_FILE).read_bytes()).decode()
    assert messages == f"\n==> storage-0 <==\nmessage\n{line[:-9]}"
