"""Recomputes the test vectors from the rules in docs/http-api.md, without Hearthline's code."""

import json
import re
import struct
from unittest.mock import MagicMock

import pytest
from blake3 import blake3
from nacl.signing import SigningKey
from safetensors.numpy import load as load_safetensors

from hearthline.protocol.errors import ErrorCode
from hearthline.storage.endpoints import StorageServer
from scripts.generate_api_files import DOCS_DIRECTORY, build_files

VECTORS = json.loads((DOCS_DIRECTORY / "test-vectors.json").read_text())
OPENAPI = json.loads((DOCS_DIRECTORY / "openapi.json").read_text())
POOL_ID, KEY, SHARD_SEED = VECTORS["pool_id"], VECTORS["public_key"], VECTORS["shard_seed"]


def encode_json(value):
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode()


def encode_tagged(domain, *fields):
    return encode_json([f"hearthline/1/{domain}", *fields])


def test_files_match_the_code():
    stale_names = [path.name for path, text in build_files().items() if path.read_text() != text]
    assert not stale_names, "run: python scripts/generate_api_files.py"


def test_signatures():
    signing_key = SigningKey(bytes.fromhex(VECTORS["private_key_seed"]))
    assert bytes(signing_key.verify_key).hex() == KEY
    for vector in VECTORS["signatures"]:
        payload = encode_tagged(vector["domain"], POOL_ID, vector["message"]["body"])
        assert payload.decode() == vector["payload"]
        assert signing_key.sign(payload).signature.hex() == vector["message"]["signature"]


def test_commitment_and_ticket():
    vector, ticket = VECTORS["commitment"], VECTORS["ticket"]
    payload = encode_tagged("commitment", POOL_ID, vector["model_digest"], KEY, vector["reveal"])
    assert blake3(payload).hexdigest() == vector["digest"]
    digest = blake3(
        encode_tagged("ticket", ticket["public_seed"], KEY, ticket["nonce"])
    ).hexdigest()
    assert int(digest, 16) >> (256 - ticket["bits"]) == 0


def test_shard():
    stream = blake3(encode_tagged("expand", SHARD_SEED, "shard")).digest(6 * 8)
    bound = VECTORS["shard"]["training_sequence_count"]
    assert [word % bound for word in struct.unpack("<6Q", stream)] == VECTORS["shard"]["indexes"]


def test_update_file():
    vector = VECTORS["update"]
    header = encode_json(
        {
            "__metadata__": {"hearthline": "update/1"},
            "update": {"dtype": "I16", "shape": [4], "data_offsets": [0, 8]},
            "row_gains": {"dtype": "I32", "shape": [2], "data_offsets": [8, 16]},
        }
    )
    header += b" " * (-len(header) % 8)
    payload = struct.pack("<4h2i", *vector["values"], *vector["row_gains"])
    data = struct.pack("<Q", len(header)) + header + payload
    assert (data.hex(), blake3(data).hexdigest()) == (vector["file_hex"], vector["digest"])
    assert load_safetensors(data)["update"].tolist() == vector["values"]


def test_settlement_proofs():
    settlement = VECTORS["settlement"]
    scope = (POOL_ID, settlement["first_round"], settlement["last_round"])
    for payment in settlement["payments"]:
        leaf = encode_tagged(
            "payment", *scope, payment["key"], payment["address"], payment["amount"]
        )
        node, siblings = blake3(b"\x00" + leaf).digest(), map(bytes.fromhex, payment["proof"])
        index, node_count = payment["index"], settlement["payment_count"]
        while node_count > 1:
            if index % 2:
                node = blake3(b"\x01" + next(siblings) + node).digest()
            elif index + 1 < node_count:
                node = blake3(b"\x01" + node + next(siblings)).digest()
            index, node_count = index // 2, (node_count + 1) // 2
        assert node.hex() == settlement["root"]


async def test_served_openapi_has_no_dangling_reference_or_path_parameter(cluster):
    document = await cluster.client.send_request("/openapi.json", dict)
    names = set(re.findall(r'"#/components/schemas/([^"]+)"', json.dumps(document)))
    assert names == set(document["components"]["schemas"])
    for path, operations in document["paths"].items():
        for operation in operations.values():
            declared = {item["name"] for item in operation["parameters"] if item["in"] == "path"}
            assert declared == set(re.findall(r"{(\w+)}", path))


@pytest.mark.filterwarnings("ignore:Bare functions")  # the handlers are mocks
def test_openapi_lists_every_public_storage_route():
    routes = StorageServer.create_application(MagicMock()).router.routes()
    assert {
        (route.method.lower(), route.resource.canonical)
        for route in routes
        if route.resource.canonical.startswith("/v1/") and route.method != "HEAD"
    } == {
        (method, path)
        for path, operations in OPENAPI["paths"].items()
        for method, operation in operations.items()
        if "storage" in operation["tags"]
    }


def test_every_error_code_is_documented_with_its_http_status():
    text = (DOCS_DIRECTORY / "http-api.md").read_text()
    assert [code for code in ErrorCode if f"| `{code}` | {code.http_status} |" not in text] == []
