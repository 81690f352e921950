"""A stamp accepts the directory that its owner has left, and no copy of an earlier state."""

import shutil

import pytest

from hearthline.pool.directory_stamp import DirectoryStamp
from tests.support.liveness import wait_until


@pytest.fixture
def path(tmp_path):
    (path := tmp_path / "node" / "archive").mkdir(parents=True)
    DirectoryStamp(path).mark_valid()
    return path


def add_file(path):
    """Change the directory at `path` until its coarse change time has advanced."""
    previous_ns = path.stat().st_ctime_ns

    def has_advanced():
        (path / "object").unlink(missing_ok=True)
        (path / "object").touch()
        return path.stat().st_ctime_ns > previous_ns

    wait_until(has_advanced)


def test_stamp_is_valid_during_and_after_a_change(path):
    with DirectoryStamp(path).record_change():
        add_file(path)
        assert DirectoryStamp(path).is_valid
    assert DirectoryStamp(path).is_valid


def test_change_by_another_program_is_never_stamped(path):
    add_file(path)
    with DirectoryStamp(path).record_change():
        add_file(path)
    assert not DirectoryStamp(path).is_valid


def test_copy_has_no_valid_stamp(path, tmp_path):
    assert not DirectoryStamp(shutil.copytree(path.parent, tmp_path / "copy") / path.name).is_valid
