"""Malformed variants of a JSON message."""

import json

import msgspec

INVALID_VALUES = [
    *(None, True, -1, 2**53 + 1, 2**64, 10**400, 1.5, float("nan"), [], {}, [[[]]]),
    *("", "\x00", "\ud800", "\u00e9", "A" * 64, "0" * 64, "0" * 64 + "\n", "x" * 2000, "../secret"),
]


def mutate_value(value, rng):
    if not (isinstance(value, dict | list) and value) or rng.random() < 0.1:
        return rng.choice(INVALID_VALUES)
    key = rng.choice(list(value) if isinstance(value, dict) else range(len(value)))
    value[key] = mutate_value(value[key], rng)
    if rng.random() < 0.1:
        del value[key]
    return value


def generate_bodies(message, rng):
    data = msgspec.json.encode(message)
    yield from (b"", b"[" * 4000, b'{"unknown":' + b"[" * 3000, b"\xff\xfe" + data, data + data)
    for _ in range(80):
        index = rng.randrange(len(data))
        yield data[:index]
        yield data[:index] + rng.randbytes(rng.randrange(4)) + data[index + 1 :]
        yield json.dumps(mutate_value(json.loads(data), rng)).encode()
