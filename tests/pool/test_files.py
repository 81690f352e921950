import errno
import os
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from hearthline.client.assets import link_base_files
from hearthline.pool.files import (
    fill_empty_directory,
    lock_directory,
    write_atomically,
    write_to_store,
)
from hearthline.pool.keys import load_or_create_key, pin_pool_id
from hearthline.protocol.errors import HearthlineError


def test_concurrent_callers_get_one_private_key(tmp_path):
    path = tmp_path / "node" / "key"
    with ThreadPoolExecutor(8) as executor:
        keys = set(map(bytes, executor.map(load_or_create_key, [path] * 8)))
    assert len(keys) == 1
    assert path.stat().st_mode & 0o777 == 0o600
    assert not any(path.parent.glob("*.partial"))


def test_invalid_key_file_is_not_replaced(tmp_path):
    (tmp_path / "key").write_text("abc")
    with pytest.raises(HearthlineError, match="64 hexadecimal digits"):
        load_or_create_key(tmp_path / "key")
    assert (tmp_path / "key").read_text() == "abc"


def test_new_key_file_contains_nothing_like_a_public_key(tmp_path):
    path = tmp_path / "key"
    key = load_or_create_key(path)
    assert "PRIVATE KEY" in path.read_text() and not re.search("[0-9a-f]{32}", path.read_text())
    path.write_bytes(path.read_text().replace("\n", "\r\n").encode("utf-8-sig"))
    assert load_or_create_key(path) == key
    path.write_text(f"{bytes(key).hex()}\n")  # the format of release 0.1.0
    assert load_or_create_key(path) == key


def test_key_directory_refuses_a_second_pool(tmp_path):
    for _ in range(2):
        pin_pool_id(tmp_path, "a" * 64)
    with pytest.raises(HearthlineError, match="belongs to pool a"):
        pin_pool_id(tmp_path, "b" * 64)


def test_directory_lock_is_exclusive_until_released(tmp_path):
    for _ in range(2):
        with lock_directory(tmp_path), pytest.raises(HearthlineError, match="another node"):
            lock_directory(tmp_path).__enter__()


def test_nonempty_directory_is_refused_and_kept(tmp_path):
    (tmp_path / "notes").write_text("x")
    with pytest.raises(HearthlineError, match="not an empty"), fill_empty_directory(tmp_path):
        pass
    assert [path.name for path in tmp_path.iterdir()] == ["notes"]


def test_interrupt_removes_the_new_directory(tmp_path):
    with pytest.raises(KeyboardInterrupt), fill_empty_directory(tmp_path / "new"):
        (tmp_path / "new" / "a" / "b").mkdir(parents=True)
        raise KeyboardInterrupt
    assert not any(tmp_path.iterdir())


def inject_error(monkeypatch, function_name, error_number):
    def raise_error(*arguments, **options):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(function_name, raise_error)


def test_worker_files_need_no_links(tmp_path, monkeypatch):
    inject_error(monkeypatch, "os.symlink", errno.EOPNOTSUPP)
    inject_error(monkeypatch, "os.link", errno.EOPNOTSUPP)
    assert load_or_create_key(tmp_path / "key") == load_or_create_key(tmp_path / "key")
    model_directory = link_base_files({"config.json": write_to_store(b"{}", tmp_path)}, tmp_path)
    assert (model_directory / "config.json").read_bytes() == b"{}"


@pytest.mark.parametrize(
    ("function_name", "error_number"),
    [
        ("fcntl.flock", errno.ENOLCK),
        ("os.fsync", errno.EIO),
        ("pathlib.Path.write_bytes", errno.ENOSPC),
    ],
)
def test_file_system_error_names_the_path(tmp_path, monkeypatch, function_name, error_number):
    inject_error(monkeypatch, function_name, error_number)
    with pytest.raises(OSError, match=re.escape(str(tmp_path))), lock_directory(tmp_path):
        write_atomically(tmp_path / "file", b"")
