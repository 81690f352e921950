"""Binary Merkle trees over BLAKE3. The unpaired last node of a level moves up unchanged."""

from collections.abc import Sequence

from hearthline.protocol.crypto import Digest, compute_digest

# Distinct prefixes keep an inner node from being presented as a leaf.
_LEAF_PREFIX = b"\x00"
_NODE_PREFIX = b"\x01"


def hash_leaf(data: bytes | bytearray | memoryview) -> Digest:
    """Return the leaf digest of `data`."""
    return compute_digest(_LEAF_PREFIX + data)


def _hash_children(left: Digest, right: Digest) -> Digest:
    return compute_digest(_NODE_PREFIX + bytes.fromhex(left + right))


class MerkleTree:
    """All levels of the tree over `leaves`, which are results of `hash_leaf`."""

    def __init__(self, leaves: Sequence[Digest]) -> None:
        self._levels = [list(leaves)]
        while len(level := self._levels[-1]) > 1:
            parents = list(map(_hash_children, level[::2], level[1::2]))
            self._levels.append(parents + level[2 * len(parents) :])

    @property
    def root(self) -> Digest:
        """The root digest; for a tree without leaves, the digest of zero bytes."""
        return self._levels[-1][0] if self._levels[0] else compute_digest(b"")

    def get_proof(self, index: int) -> tuple[Digest, ...]:
        """Return the siblings on the path from leaf `index` to the root."""
        return tuple(
            level[sibling_index]
            for height, level in enumerate(self._levels)
            if (sibling_index := (index >> height) ^ 1) < len(level)
        )


def is_proof_valid(
    root: Digest, leaf: Digest, index: int, leaf_count: int, proof: Sequence[Digest]
) -> bool:
    """Return whether `proof` puts `leaf` at `index` of `leaf_count` leaves under `root`."""
    if not 0 <= index < leaf_count:
        return False
    node, siblings = leaf, list(reversed(proof))
    while leaf_count > 1:
        if index ^ 1 < leaf_count:
            if not siblings:
                return False
            sibling = siblings.pop()
            node = _hash_children(sibling, node) if index % 2 else _hash_children(node, sibling)
        index, leaf_count = index // 2, (leaf_count + 1) // 2
    return node == root and not siblings
