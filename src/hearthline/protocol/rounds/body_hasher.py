"""Computes a round's `body_digest` in steps, without holding the body's JSON in memory."""

from collections.abc import Sequence

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from hearthline.protocol.crypto import Digest, encode_tagged
from hearthline.protocol.records import BODY_DOMAIN, RoundBody, UpdateResult

_MARKER = b"\0"  # which no JSON text contains
_MARKED_LIST = msgspec.Raw(b"[%s]" % _MARKER)
_LEAVES_PER_SLICE = 8


def _split_body(body: RoundBody) -> list[bytes]:
    """Return the hashed text before the updates, between them and the leaves, and after those."""
    evidence = replace(body.evidence, leaves=_MARKED_LIST)
    marked_body = replace(body, updates=_MARKED_LIST, evidence=evidence)
    return encode_tagged(BODY_DOMAIN, marked_body).split(_MARKER)


class BodyHasher:
    """Hashes a body that equals `body` in the fields before `updates`."""

    def __init__(self, body: RoundBody) -> None:
        self._prefix = _split_body(body)[0]
        self._hasher = blake3(self._prefix)
        self._buffer = bytearray()
        self._has_items = False  # of the list that is being hashed

    def add_updates(self, updates: Sequence[UpdateResult]) -> None:
        """Hash the next of the body's updates."""
        self._add_items(updates)

    def finish_digest(self, body: RoundBody) -> Digest:
        """Return `compute_body_digest(body)`, after all its updates have been added."""
        prefix, infix, suffix = _split_body(body)
        assert prefix == self._prefix
        self._hasher.update(infix)
        self._has_items, leaves = False, body.evidence.leaves
        for start in range(0, len(leaves), _LEAVES_PER_SLICE):
            self._add_items(leaves[start : start + _LEAVES_PER_SLICE])
        return self._hasher.update(suffix).hexdigest()

    def _add_items(self, items: Sequence[object]) -> None:
        if items:
            msgspec.json.Encoder().encode_into(items, self._buffer)
            self._buffer[0] = ord(",")
            self._hasher.update(memoryview(self._buffer)[0 if self._has_items else 1 : -1])
            self._has_items = True
