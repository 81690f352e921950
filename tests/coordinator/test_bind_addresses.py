"""A change of the coordinator list keeps the bind addresses of each machine's pool.toml."""

from msgspec.structs import replace

from hearthline.pool.config import build_local_config, read_config, write_config
from hearthline.pool.config_editing import write_coordinators
from hearthline.pool.coordinator_list import CoordinatorList


def test_added_coordinator_leaves_the_local_listen_address(tmp_path):
    config, path = build_local_config(4), tmp_path / "pool.toml"
    first, second, third, _ = logged_nodes = config.coordinators
    proxied = replace(first, listen="127.0.0.1:1")
    write_config(path, replace(config, coordinators=(proxied, second, third)))
    write_coordinators(path, CoordinatorList(1, logged_nodes))
    addresses = {node.name: node.listen for node in read_config(path).coordinators}
    assert addresses[proxied.name] == proxied.listen
    assert len(addresses) == 4
