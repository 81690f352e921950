import numpy as np
import pytest

from hearthline.protocol.arithmetic.packing import pack_block, unpack_blocks
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.errors import RefusedError


@pytest.mark.parametrize("last_length", [0, 1, 4, 7])
def test_every_value_and_a_block_of_only_outliers_are_restored(last_length):
    blocks = [
        np.random.default_rng(0).permutation(BLOCK_LENGTH).astype(np.int16),
        np.full(BLOCK_LENGTH, 512, np.int16),
        np.full(last_length, -512, np.int16),
    ]
    expected = np.concatenate(blocks)
    actual = unpack_blocks(len(expected), b"".join(map(pack_block, blocks)))
    assert np.array_equal(np.concatenate(list(actual)), expected)


def test_truncated_data_and_invalid_counts_and_indexes_are_refused():
    data = pack_block(np.array([1, 2, 3, 999], np.int16))
    for invalid in (b"", data[:-1], b"\xff" * 4 + data[4:], data[:4] + b"\x04" + data[5:]):
        with pytest.raises(RefusedError, match="malformed"):
            list(unpack_blocks(4, invalid))
