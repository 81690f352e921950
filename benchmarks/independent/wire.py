"""The wire formats, implemented from docs/http-api.md without importing hearthline."""

import base64
import io
import itertools
import json
import math

import numpy as np
import safetensors.numpy
from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

PHASES = ("commit", "reveal", "score", "merge", "final")
PACKED_BLOCK_LENGTH = 2**16
PACKED_UPDATE_HEADER = b"HLPACK01"


def encode_json(value):
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode()


def encode_tagged(domain, *fields):
    return encode_json([f"hearthline/1/{domain}", *fields])


def compute_digest(data):
    return blake3(data).hexdigest()


def hash_tagged(domain, *fields):
    return compute_digest(encode_tagged(domain, *fields))


def expand_seed(seed, byte_count, *labels):
    return blake3(encode_tagged("expand", seed, *labels)).digest(byte_count)


def draw_shard_rows(shard_seed, sequence_count, row_count):
    return np.frombuffer(expand_seed(shard_seed, 8 * sequence_count, "shard"), "<u8") % row_count


def solve_ticket(opening, key):
    limit = 2 ** (256 - opening["ticket_bits"])
    for nonce in itertools.count():
        if int(hash_tagged("ticket", opening["public_seed"], key, nonce), 16) < limit:
            return nonce


class Identity:
    """A worker key that derives from `seed`, `behavior` and `index`, or `signing_key`."""

    def __init__(self, seed, behavior, index=0, signing_key=None):
        self.behavior, self.index = behavior, index
        self.signing_key = signing_key or SigningKey(expand_seed(seed, 32, behavior, index))
        self.key = bytes(self.signing_key.verify_key).hex()

    def sign_body(self, domain, pool_id, body):
        signature = self.signing_key.sign(encode_tagged(domain, pool_id, body)).signature
        return {"body": body, "key": self.key, "signature": signature.hex()}


def is_signed_by(key, domain, pool_id, message):
    payload = encode_tagged(domain, pool_id, message["body"])
    try:
        VerifyKey(bytes.fromhex(key)).verify(payload, bytes.fromhex(message["signature"]))
    except BadSignatureError:
        return False
    return True


def encode_tensors(kind, tensors):
    """Return the canonical safetensors file of `tensors`, a mapping in file order."""
    dtype_names = {"uint8": "U8", "int16": "I16", "int32": "I32", "float32": "F32"}
    header, payload = {"__metadata__": {"hearthline": f"{kind}/1"}}, b""
    for name, array in tensors.items():
        header[name] = {
            "dtype": dtype_names[array.dtype.name],
            "shape": array.shape,
            "data_offsets": [len(payload), len(payload) + array.nbytes],
        }
        payload += array.tobytes()
    text = encode_json(header)
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text + payload


def decode_model(spec, data):
    tensors = safetensors.numpy.load(data)
    return np.concatenate([tensors[tensor["name"]].ravel() for tensor in spec["layout"]])


def decode_update(spec, data):
    """Return the values of an update file. Raise ValueError unless it has its canonical form."""
    value_count = sum(math.prod(tensor["shape"]) for tensor in spec["layout"])
    if data.startswith(PACKED_UPDATE_HEADER):
        return unpack_update(value_count, data)
    tensors = safetensors.numpy.load(data)
    values, row_gains = tensors["update"].astype("<i2"), tensors["row_gains"].astype("<i4").ravel()
    canonical = encode_tensors("update", {"update": values, "row_gains": row_gains})
    if values.shape != (value_count,) or data != canonical:
        raise ValueError(f"the update is not the canonical file of {value_count} values")
    return values


def unpack_update(value_count, data):
    file, groups = io.BytesIO(data[len(PACKED_UPDATE_HEADER) :]), []
    for start in range(0, value_count, 262_144):
        length = -(-min(262_144, value_count - start) // 512) * 512
        widths, low_bytes = file.read(length // 64), np.frombuffer(file.read(length), "u1")
        for width, low in zip(widths, low_bytes.reshape(length // 64, 64), strict=True):
            planes = np.frombuffer(file.read(8 * width), "u1").reshape(width, 1, 8)
            if not 1 <= width <= 8 or (width > 1 and np.array_equal(*planes[-2:])):
                raise ValueError(f"width {width} is not the least from 1 to 8 that fits its group")
            bits = np.unpackbits(planes, axis=1, bitorder="little").reshape(width, 64)
            weights = 256 << np.arange(width)
            groups.append(low + weights[:-1] @ bits[:-1] - weights[-1] * bits[-1])
    values, remaining_size = np.concatenate(groups), len(file.read())
    if values[value_count:].any() or not remaining_size or remaining_size % 4:
        raise ValueError("the packed update has padding that is not zero, or no whole row_gains")
    return values[:value_count].astype(np.int16)


def decode_tensor(data, name):
    return safetensors.numpy.load(data)[name]


def decode_mean(data, value_count):
    """Decode a response to `/v1/means/N?may_pack=true`, which is packed if it is shorter."""
    if b'"hearthline":"mean/' in data[:64]:
        return decode_tensor(data, "mean")
    file, blocks = io.BytesIO(data), []
    for start in range(0, value_count, PACKED_BLOCK_LENGTH):
        quarter_length = (min(PACKED_BLOCK_LENGTH, value_count - start) + 3) // 4
        outlier_count = int.from_bytes(file.read(4), "little")
        indexes = np.frombuffer(file.read(2 * outlier_count), "<u2")
        outliers = np.frombuffer(file.read(2 * outlier_count), "<i2")
        rows = np.frombuffer(file.read(5 * quarter_length), "u1").reshape(5, -1).astype(np.int16)
        block = np.concatenate([rows[i] + 256 * (rows[4] // 4**i % 4) for i in range(4)])
        block[block >= 512] -= 1024
        block[indexes] = outliers
        blocks.append(block)
    return np.concatenate(blocks)[:value_count]


def decode_batch(batch):
    return decode_tensor(base64.b64decode(batch["tokens"]), "tokens")


def split_vector(spec, vector):
    ends = np.cumsum([np.prod(tensor["shape"]) for tensor in spec["layout"]])
    parts = zip(spec["layout"], np.split(vector, ends[:-1]), strict=True)
    return {tensor["name"]: part.reshape(tensor["shape"]) for tensor, part in parts}


def compute_merkle_root(leaf_data, index, leaf_count, proof):
    node, siblings = blake3(b"\0" + leaf_data).digest(), [bytes.fromhex(item) for item in proof]
    while leaf_count > 1:
        if index ^ 1 < leaf_count:
            sibling = siblings.pop(0)
            node = blake3(b"\1" + (sibling + node if index % 2 else node + sibling)).digest()
        index, leaf_count = index // 2, (leaf_count + 1) // 2
    return node.hex()
