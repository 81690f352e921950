import pytest
from blake3 import blake3

from hearthline.protocol.merkle import MerkleTree, hash_leaf, is_proof_valid


def build_leaves(count):
    return [hash_leaf(bytes([index])) for index in range(count)]


def test_root_of_three_leaves_matches_the_definition():
    first, second, third = (blake3(bytes([0, index])).digest() for index in range(3))
    expected = blake3(b"\x01" + blake3(b"\x01" + first + second).digest() + third)
    assert MerkleTree(build_leaves(3)).root == expected.hexdigest()


@pytest.mark.parametrize("count", [1, 2, 3, 5, 8, 13])
def test_proof_is_valid_only_for_its_leaf_and_index(count):
    leaves = build_leaves(count)
    tree = MerkleTree(leaves)
    for index, leaf in enumerate(leaves):
        proof = tree.get_proof(index)
        for claimed in range(-1, count + 1):
            assert is_proof_valid(tree.root, leaf, claimed, count, proof) == (claimed == index)
        assert not is_proof_valid(tree.root, hash_leaf(b"other"), index, count, proof)
        assert not is_proof_valid(tree.root, leaf, index, count, (*proof, leaf))
        assert not proof or not is_proof_valid(tree.root, leaf, index, count, proof[:-1])


def test_repeating_the_last_leaf_changes_the_root():
    leaves = build_leaves(3)
    assert MerkleTree(leaves).root != MerkleTree([*leaves, leaves[-1]]).root
