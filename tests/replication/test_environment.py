from hearthline.coordinator.replication.etcd_process import find_binary


def test_etcd_gets_the_variable_that_lets_it_start_on_arm64(tmp_path, monkeypatch):
    path = tmp_path / "etcd"
    path.write_text('#!/bin/sh\ntest "$ETCD_UNSUPPORTED_ARCH" && echo etcd Version: 3.4.16\n')
    path.chmod(0o700)
    monkeypatch.setenv("ETCD_UNSUPPORTED_ARCH", "arm64")
    assert find_binary(str(path)) == str(path)
