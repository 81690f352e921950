"""The cached length of a `ModelSpec`."""

import msgspec
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.protocol import genesis


def test_value_count_is_computed_once_and_is_neither_encoded_nor_copied(monkeypatch):
    spec = replace(world.SPEC)
    encoded, value_count = msgspec.json.encode(spec), spec.value_count
    assert msgspec.json.encode(spec) == encoded
    assert replace(spec, layout=2 * spec.layout).value_count == 2 * value_count
    monkeypatch.delattr(genesis, "math")
    assert spec.value_count == value_count
