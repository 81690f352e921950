"""Write docs/openapi.json and docs/test-vectors.json. Run this after changing a message."""

import json
from pathlib import Path

import msgspec
import numpy as np
from nacl.signing import SigningKey

from hearthline.client.wire import CurrentUrls
from hearthline.coordinator.node import ENDPOINTS
from hearthline.coordinator.openapi import build_openapi
from hearthline.protocol import messages
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.committees.messages import FeedRequest, Report, SumClaim, encode_rows
from hearthline.protocol.crypto import compute_digest, encode_tagged, get_public_key, sign_message
from hearthline.protocol.genesis import ModelSpec, TensorSpec
from hearthline.protocol.ledger.settlements import build_settlement
from hearthline.protocol.rounds.admission import solve_ticket
from hearthline.protocol.shards import Shard, compute_shard_indexes

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
POOL_ID, MODEL_DIGEST, SHARD_SEED, SALT, PUBLIC_SEED, SUBJECT = (digit * 64 for digit in "123456")
SIGNING_KEY = SigningKey(bytes(range(32)))
PUBLIC_KEY = get_public_key(SIGNING_KEY)


def build_update_vector() -> dict:
    spec = ModelSpec("vector", {}, 1, 1, (), (TensorSpec("weight", (4,)),), 0, 3, 1)
    values, row_gains = [1, -2, 32767, -32768], [3, -70_000]
    data = encode_update(spec, np.array(values, np.int16), np.array(row_gains, np.int32))
    return {
        "values": values,
        "row_gains": row_gains,
        "file_hex": data.hex(),
        "digest": compute_digest(data),
    }


def build_test_vectors() -> dict:
    update = build_update_vector()
    gains_digest = compute_digest(np.array(update["row_gains"], "<i4").tobytes())
    reveal = messages.Reveal(7, update["digest"], len(update["file_hex"]) // 2, SALT, gains_digest)
    commitment = messages.compute_commitment(POOL_ID, MODEL_DIGEST, PUBLIC_KEY, reveal)
    nonce = solve_ticket(PUBLIC_SEED, PUBLIC_KEY, 10)
    bodies = [
        messages.Reservation(7, nonce),
        messages.Slot(7, PUBLIC_KEY, SHARD_SEED),
        messages.Commit(7, commitment, 2, gains_digest),
        reveal,
        messages.Receipt("commit", 7, PUBLIC_KEY, commitment, 41),
        FeedRequest(7),
        Report(7, 3, SUBJECT, encode_rows([(1, -2), (3, 4)]), 8192),
        SumClaim(7, 4, SUBJECT, "7" * 64, 1024, 0, 200, 0, 0),
        messages.PayoutAddress('caf\u00e9 "a/b" <\\>\n\x1f', 1),
        messages.LeaveRequest(7),
        messages.CoordinatorUrls(("https://host0:7400", "https://host1:7400")),
        CurrentUrls(("https://host0:7400",), "nonce"),
        messages.HeaderStatement(7, "8" * 64),
    ]
    payments = [(PUBLIC_KEY, "account", 5), ("a" * 64, None, 7), ("b" * 64, "other", 11)]
    return {
        "format_version": 2,
        "pool_id": POOL_ID,
        "private_key_seed": bytes(SIGNING_KEY).hex(),
        "public_key": PUBLIC_KEY,
        "shard_seed": SHARD_SEED,
        "shard": {
            "training_sequence_count": 100_003,
            "indexes": compute_shard_indexes(Shard(PUBLIC_KEY, SHARD_SEED, 6), 100_003).tolist(),
        },
        "ticket": {"public_seed": PUBLIC_SEED, "bits": 10, "nonce": nonce},
        "update": update,
        "commitment": {"model_digest": MODEL_DIGEST, "reveal": reveal, "digest": commitment},
        "signatures": [
            {
                "domain": body.domain,
                "payload": encode_tagged(body.domain, POOL_ID, body).decode(),
                "message": sign_message(SIGNING_KEY, POOL_ID, body),
            }
            for body in bodies
        ],
        "settlement": build_settlement(POOL_ID, 1, 7, payments),
    }


def build_files() -> dict[Path, str]:
    documents = {
        "openapi.json": build_openapi(ENDPOINTS),
        "test-vectors.json": build_test_vectors(),
    }
    return {
        DOCS_DIRECTORY / name: json.dumps(msgspec.to_builtins(document), indent=1) + "\n"
        for name, document in documents.items()
    }


if __name__ == "__main__":
    for path, text in build_files().items():
        path.write_text(text)
