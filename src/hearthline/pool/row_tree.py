"""A binary hash tree over the rows of a training file, stored level by level from the leaves up.

Node N of the file is the BLAKE3 hash, keyed with the training file's digest, of N as 8
little-endian bytes followed by its row or by its one or two children.

Nodes have 16 bytes, which keeps a shard's proof smaller than its rows. That is enough: the key
depends on all rows, so a collision cannot be planted in the data, and the node index makes each
node a separate target of a second-preimage search.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

from blake3 import blake3

from hearthline.pool.files import create_temporary_file, move_to_store
from hearthline.protocol.arithmetic.tensors import Buffer, build_tokens_header
from hearthline.protocol.genesis import DataSegment, RowTree
from hearthline.protocol.tokens import Tokens

NODE_SIZE = 16

_READ_SIZE = 2**20


def _hash_node(key: bytes, node_index: int, content: bytes) -> bytes:
    return blake3(node_index.to_bytes(8, "little") + content, key=key).digest(NODE_SIZE)


def _list_child_levels(row_count: int) -> Iterator[range]:
    """Yield the node indexes of each level below the root."""
    level = range(row_count)
    while len(level) > 1:
        yield level
        level = range(level.stop, level.stop + (len(level) + 1) // 2)


def write_row_tree(directory: Path, segment: DataSegment, sequence_length: int) -> RowTree:
    """Store the tree of `segment` in `directory`, which has its training file under its digest."""
    key, row_count = bytes.fromhex(segment.training.digest), segment.training_sequence_count
    with create_temporary_file(directory) as path:
        with (
            (directory / segment.training.digest).open("rb", _READ_SIZE) as rows,
            path.open("wb", _READ_SIZE) as output,
            path.open("rb", _READ_SIZE) as children,
        ):
            rows.seek(len(build_tokens_header(row_count, sequence_length)[0]))
            for index in range(row_count):
                output.write(_hash_node(key, index, rows.read(4 * sequence_length)))
            for level in _list_child_levels(row_count):
                output.flush()
                for index, first_child in enumerate(level[::2], level.stop):
                    size = NODE_SIZE * min(2, level.stop - first_child)
                    output.write(_hash_node(key, index, children.read(size)))
            output.flush()
            root = children.read()
        return RowTree(move_to_store(path, directory), root.hex())


def list_proof_nodes(row_count: int, row_indexes: Sequence[int]) -> list[int]:
    """Return the indexes of the nodes that `compute_root` needs besides the rows."""
    node_indexes, known = [], set(row_indexes)
    for level in _list_child_levels(row_count):
        siblings = {offset ^ 1 for offset in known} - known - {len(level)}
        node_indexes += [level[offset] for offset in sorted(siblings)]
        known = {offset // 2 for offset in known}
    return node_indexes


def compute_root(
    segment: DataSegment, row_indexes: Sequence[int], rows: Tokens, proof: Buffer
) -> str:
    """Return the root implied by `rows`, at distinct `row_indexes`, and the nodes in `proof`."""
    key, row_count = bytes.fromhex(segment.training.digest), segment.training_sequence_count
    nodes = {
        index: bytes(proof[NODE_SIZE * position : NODE_SIZE * (position + 1)])
        for position, index in enumerate(list_proof_nodes(row_count, row_indexes))
    }
    for index, row in zip(row_indexes, rows, strict=True):
        nodes[index] = _hash_node(key, index, row.tobytes())
    known = set(row_indexes)
    for level in _list_child_levels(row_count):
        known = {offset // 2 for offset in known}
        for offset in known:
            content = b"".join(nodes[index] for index in level[2 * offset : 2 * offset + 2])
            nodes[level.stop + offset] = _hash_node(key, level.stop + offset, content)
    return nodes[max(nodes)].hex()
