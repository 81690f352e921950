"""Hashes, seeds and signatures. Keys, digests and signatures are lowercase hex strings."""

import hmac
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, ClassVar, Generic, TypeVar

import msgspec
from blake3 import blake3
from nacl.exceptions import CryptoError
from nacl.signing import SigningKey, VerifyKey

_MAX_ROUNDS_PER_JOB = 2**40
_SIGNATURES_PER_TASK = 500
_SIGNATURE_THREAD_COUNT = 4  # more would wait for the GIL

Digest = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$", max_length=64)]
PublicKey = Digest
Seed = Digest
Signature = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{128}$", max_length=128)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class Signable(msgspec.Struct, frozen=True, gc=False):
    """A message that can be signed. Each subclass has its own domain tag."""

    domain: ClassVar[str]


BodyT = TypeVar("BodyT", bound=Signable)


class Signed(msgspec.Struct, Generic[BodyT], frozen=True, gc=False):
    """`body` with an Ed25519 signature by `key`."""

    body: BodyT
    key: PublicKey
    signature: Signature


def compute_digest(data: bytes | bytearray | memoryview) -> Digest:
    """Return the BLAKE3 digest of `data`."""
    return blake3(data).hexdigest()


def encode_tagged(domain: str, *fields: object) -> bytes:
    """Encode a versioned domain tag and `fields` as one JSON array without whitespace."""
    return msgspec.json.encode((f"hearthline/1/{domain}", *fields))


def hash_tagged(domain: str, *fields: object) -> Digest:
    """Hash `fields` unambiguously under `domain`."""
    return compute_digest(encode_tagged(domain, *fields))


def derive_seed(secret: bytes, purpose: str, round_number: int = 0) -> Seed:
    """Derive a seed that only holders of the pool `secret` can predict."""
    return hmac.new(secret, encode_tagged("seed", purpose, round_number), "sha256").hexdigest()


def derive_round_seed(secret: bytes, purpose: str, job_number: int, round_number: int) -> Seed:
    """Derive a seed that no other round of any of the pool's jobs has."""
    return derive_seed(secret, purpose, (job_number - 1) * _MAX_ROUNDS_PER_JOB + round_number)


def derive_signing_key(secret: bytes) -> SigningKey:
    """Return the key with which coordinators sign receipts and headers."""
    return SigningKey(bytes.fromhex(derive_seed(secret, "signing-key")))


def derive_storage_token(secret: bytes, node_name: str, token_version: int) -> str:
    """Return the bearer token of one storage node: the only secret on its disk."""
    return derive_seed(secret, f"storage-token/{node_name}", token_version)


def expand_seed(seed: Seed, byte_count: int, *labels: object) -> bytes:
    """Return `byte_count` pseudorandom bytes that are equal on every platform."""
    return blake3(encode_tagged("expand", seed, *labels)).digest(byte_count)


def get_public_key(signing_key: SigningKey) -> PublicKey:
    """Return the hex public key of `signing_key`."""
    return bytes(signing_key.verify_key).hex()


def sign_message(signing_key: SigningKey, pool_id: Digest, body: BodyT) -> Signed[BodyT]:
    """Sign `body` for the pool `pool_id`."""
    signature = signing_key.sign(encode_tagged(body.domain, pool_id, body)).signature
    return Signed(body, get_public_key(signing_key), signature.hex())


def is_signature_valid(pool_id: Digest, message: Signed[BodyT]) -> bool:
    """Return whether `message.key` signed `message.body` for the pool `pool_id`."""
    payload = encode_tagged(message.body.domain, pool_id, message.body)
    try:
        VerifyKey(bytes.fromhex(message.key)).verify(payload, bytes.fromhex(message.signature))
    except CryptoError:
        return False
    return True


def check_signatures(pool_id: Digest, messages: Sequence[Signed[Any]]) -> list[bool]:
    """Return `is_signature_valid` of each of `messages`, computed on several threads."""

    def check_slice(start: int) -> list[bool]:
        items = messages[start : start + _SIGNATURES_PER_TASK]
        return [is_signature_valid(pool_id, message) for message in items]

    with ThreadPoolExecutor(_SIGNATURE_THREAD_COUNT) as executor:
        results = executor.map(check_slice, range(0, len(messages), _SIGNATURES_PER_TASK))
        return [is_valid for result in results for is_valid in result]
