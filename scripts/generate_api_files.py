"""Write docs/openapi.json and docs/test-vectors.json. Run this after changing a message."""

import json
from pathlib import Path

import msgspec
import numpy as np
from nacl.signing import SigningKey

from hearthline.coordinator.node import ENDPOINTS
from hearthline.coordinator.openapi import build_openapi
from hearthline.protocol import messages
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import compute_digest, encode_tagged, get_public_key, sign_message
from hearthline.protocol.genesis import ModelSpec, TensorSpec
from hearthline.protocol.ledger.accounts import build_settlement
from hearthline.protocol.rounds.admission import solve_ticket
from hearthline.protocol.sampling import compute_shard

DOCS_DIRECTORY = Path(__file__).parent.parent / "docs"
POOL_ID, MODEL_DIGEST, SHARD_SEED, SALT = (digit * 64 for digit in "1234")
SHARD_NONCE = 2**53 - 5
SIGNING_KEY = SigningKey(bytes(range(32)))
PUBLIC_KEY = get_public_key(SIGNING_KEY)


def build_update_vector() -> dict:
    spec = ModelSpec("vector", {}, 1, 1, (), (TensorSpec("weight", (4,)),), 0, 3, 1, 2, 1, 0.001)
    values, proof = [1, -2, 32767, -32768], [[0, 1, 2], [253, 254, 255]]
    data = encode_update(spec, np.array(values, np.int16), np.array(proof, np.uint8))
    return {
        "values": values,
        "proof": proof,
        "file_hex": data.hex(),
        "digest": compute_digest(data),
    }


def build_test_vectors() -> dict:
    update = build_update_vector()
    reveal = messages.Reveal(7, update["digest"], len(update["file_hex"]) // 2, SALT)
    commitment = messages.compute_commitment(POOL_ID, MODEL_DIGEST, PUBLIC_KEY, reveal)
    nonce = solve_ticket(SHARD_SEED, PUBLIC_KEY, 10)
    bodies = [
        messages.Commit(7, commitment, 2, SHARD_NONCE, nonce),
        reveal,
        messages.Receipt("commit", 7, PUBLIC_KEY, commitment, 41),
        messages.Report(7, 3, messages.encode_rows([(1, -2), (3, 4)]), 8192),
        messages.SumClaim(7, 4, "5" * 64, 1024, 0),
        messages.PayoutAddress('caf\u00e9 "a/b" <\\>\n\x1f', 1),
        messages.LeaveRequest(7),
        messages.CoordinatorUrls(("https://host0:7400", "https://host1:7400")),
    ]
    payments = [(PUBLIC_KEY, "account", 5), ("a" * 64, None, 7), ("b" * 64, "other", 11)]
    return {
        "format_version": 1,
        "pool_id": POOL_ID,
        "private_key_seed": bytes(SIGNING_KEY).hex(),
        "public_key": PUBLIC_KEY,
        "shard_seed": SHARD_SEED,
        "shard": {
            "nonce": SHARD_NONCE,
            "training_sequence_count": 100_003,
            "indexes": compute_shard(SHARD_SEED, PUBLIC_KEY, SHARD_NONCE, 6, 100_003).tolist(),
        },
        "ticket": {"bits": 10, "nonce": nonce},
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
