import socket

import msgspec
import pytest

from hearthline.pool import config_editing
from hearthline.pool.config import (
    TlsConfig,
    build_local_config,
    find_free_ports,
    read_config,
    write_config,
)
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from scripts.generate_parameter_tables import PAGE_PATH, format_page


@pytest.fixture
def path(tmp_path):
    write_config(tmp_path / "pool.toml", build_local_config(3, 2))
    return tmp_path / "pool.toml"


@pytest.mark.parametrize("coordinator_count", [1, 5])
def test_written_config_reads_back_equal(tmp_path, coordinator_count):
    parameters = Parameters(reference_workers=("a" * 64, "b" * 64), step_candidates=(7,))
    config = build_local_config(coordinator_count, 2, parameters)
    write_config(tmp_path / "pool.toml", config)
    assert read_config(tmp_path / "pool.toml") == config


def test_every_setting_has_a_comment(path):
    lines = path.read_text().splitlines()
    uncommented = [
        line
        for index, line in enumerate(lines)
        if " = " in line and not line.startswith("#") and not lines[index - 1].startswith("#")
    ]
    assert uncommented == ["format_version = 2"]


def test_documented_parameters_are_current():
    page = PAGE_PATH.read_text()
    assert format_page(page) == page, "run scripts/generate_parameter_tables.py"


def test_byte_order_mark_and_crlf_change_nothing(path):
    expected = read_config(path)
    path.write_bytes(path.read_text().replace("\n", "\r\n").encode("utf-8-sig"))
    assert read_config(path) == expected


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("\njury_size", "\njurysize", "rename it to `jury_size`"),
        ("\njury_size =", '\njury_size = "9" #', "got `str` - at `parameters.jury_size`"),
        ("\nquorum_size =", "\nquorum_size = 60 #", "exceeds committee_size"),
        ("format_version = 2", "format_version = 3", "format_version"),
        ("format_version = 2", "jury_size = 9", "move it to the table"),
        ('"storage-1"', '"storage-0"', "2 nodes have name 'storage-0'"),
        ('"storage-1"', '"../x"', r"storage\[1\].name"),
        ('\nurl = "http://', '\nurl = "', "expected http://HOST:PORT"),
        ('listen = "127.0.0.1:', 'listen = "', "expected HOST:PORT"),
        ("\nsupervisor_url", "\n# supervisor_url", "supervisor_url of coordinator-0"),
        ("\n[parameters]", "\n[parameters", "not valid TOML.*line"),
    ],
)
def test_invalid_config_names_the_file_and_the_cause(path, old, new, message):
    path.write_text(path.read_text().replace(old, new, 1))
    with pytest.raises(HearthlineError, match=f"pool.toml.*{message}"):
        read_config(path)


def test_tls_paths_are_relative_to_the_file(path):
    write_config(path, msgspec.structs.replace(read_config(path), tls=TlsConfig("a.pem", "/b.pem")))
    assert read_config(path).tls == TlsConfig(str(path.parent / "a.pem"), "/b.pem")


def test_edits_keep_comments_and_other_settings(path):
    path.write_text(path.read_text().replace("\njury_size", "\n# agreed in March\njury_size"))
    original = read_config(path)
    node = config_editing.build_storage_config("added", "https://storage.example:7500/")
    assignments = ["jury_size = 9", "scoring.mode=exact", "step_candidates=[1, 2]"]
    config_editing.add_node(path, node)
    config_editing.add_node(path, node)
    config_editing.remove_node(path, "storage", "storage-0")
    config_editing.write_parameters(path, assignments)
    parameters = config_editing.override_parameters(original.parameters, assignments)
    assert (parameters.jury_size, parameters.step_candidates) == (9, (1, 2))
    assert (node.url, node.listen) == ("https://storage.example:7500", "*:7500")
    assert read_config(path) == msgspec.structs.replace(
        original,
        storage=(original.storage[1], node),
        parameters=parameters,
        removed_storage=original.storage[:1],
    )
    assert "# agreed in March" in path.read_text()


@pytest.mark.parametrize("assignment", ["jury_size=0", "jury_size", "jury=3", "a.b=1"])
def test_invalid_edit_leaves_the_file_unchanged(path, assignment):
    original = path.read_bytes()
    with pytest.raises(HearthlineError):
        config_editing.write_parameters(path, ["grace_ms=5", assignment])
    assert path.read_bytes() == original


@pytest.mark.parametrize("name", ["learning_rate", "training.learning_rate"])
def test_training_setting_is_assigned_with_or_without_its_table(path, name):
    config_editing.write_parameters(path, [f"{name}=0.0001"])
    assert read_config(path).parameters.training.learning_rate == 0.0001


def test_name_in_two_tables_is_refused_as_ambiguous():
    with pytest.raises(HearthlineError, match=r"scoring\.mode or training\.mode"):
        config_editing.override_parameters(Parameters(), ["mode=open"])


def test_free_ports_are_not_returned_twice_and_accept_a_server():
    ports = [port for _ in range(50) for port in find_free_ports(10)]
    assert len(set(ports)) == len(ports)
    socket.create_server(("127.0.0.1", ports[0])).close()


@pytest.mark.parametrize("host", ["10.0.0.1", "127.example", "[2001:db8::1]"])
def test_cleartext_url_beyond_loopback_needs_allow_cleartext(path, host):
    node = config_editing.build_storage_config("added", f"http://{host}:7500")
    with pytest.raises(HearthlineError, match="clear text"):
        config_editing.add_node(path, node)
    path.write_text(path.read_text().replace("allow_cleartext = false", "allow_cleartext = true"))
    config_editing.add_node(path, node)
    assert read_config(path).remote_urls == [node.url]


@pytest.mark.parametrize(
    ("url", "expected_listen", "expected_peer_url"),
    [
        ("https://a.example:8000", "*:8000", "https://a.example:8002"),
        ("https://a.example/pool", "*:443", "https://a.example:7402"),
        ("http://[::1]", "[::1]:80", "https://[::1]:7402"),
    ],
)
def test_addresses_follow_from_a_url_with_or_without_a_port(
    url, expected_listen, expected_peer_url
):
    node = config_editing.build_coordinator_config("name", url, is_replicated=True)
    assert (node.url, node.listen, node.etcd_peer_url) == (url, expected_listen, expected_peer_url)


def test_removed_storage_node_keeps_its_addresses_until_its_name_is_added_again(tmp_path):
    write_config(path := tmp_path / "pool.toml", initial_config := build_local_config())
    for port, process_count in ((7500, 2), (7600, 1)):
        node = config_editing.build_storage_config("extra", f"http://127.0.0.1:{port}")
        node = msgspec.structs.replace(node, process_count=process_count, token_version=port)
        config_editing.add_node(path, node)
        assert "removed_storage" not in path.read_text()
        config_editing.remove_node(path, "storage", "extra")
        config = read_config(path)
        assert config.storage_nodes == initial_config.storage_nodes
        assert config.get_storage_config("extra") == node
        for process in node.list_processes()[1:]:
            assert config.get_storage_config(process.name) == process
