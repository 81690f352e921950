"""The black-box check decodes only the canonical form of an update file."""

import numpy as np
import pytest

from benchmarks.independent import wire
from hearthline.protocol.arithmetic.packed_updates import pack_update

VALUES, ROW_GAINS = np.arange(-50, 50, dtype=np.int16), np.arange(8, dtype=np.int32)
SPEC = {"layout": [{"shape": [len(VALUES)]}]}
PACKED = pack_update(VALUES, ROW_GAINS)  # the header, 8 widths, 512 low bytes and 8 planes
PLAIN = wire.encode_tensors("update", {"update": VALUES, "row_gains": ROW_GAINS})
WIDTHS_OFFSET, LOW_OFFSET, PLANES_OFFSET = 8, 16, 528


def replace_byte(data, offset, value):
    return data[:offset] + bytes([value]) + data[offset + 1 :]


def widen_first_group(width):
    """Return a packed file with the same values, whose first group repeats its sign plane."""
    data, plane = replace_byte(PACKED, WIDTHS_OFFSET, width), PACKED[PLANES_OFFSET:][:8]
    return data[:PLANES_OFFSET] + plane * (width - 1) + data[PLANES_OFFSET:]


@pytest.mark.parametrize("data", [PACKED, PLAIN], ids=["packed", "plain"])
def test_canonical_file_is_decoded(data):
    assert np.array_equal(wire.decode_update(SPEC, data), VALUES)


INVALID_FILES = {
    "width 0": (replace_byte(PACKED, WIDTHS_OFFSET, 0), "width 0"),
    "width 2 instead of 1": (widen_first_group(2), "width 2"),
    "width 9": (widen_first_group(9), "width 9"),
    "padding": (replace_byte(PACKED, LOW_OFFSET + len(VALUES), 1), "padding"),
    "trailing byte": (PACKED + b"\0", "row_gains"),
    "no row gains": (PACKED[: -ROW_GAINS.nbytes], "row_gains"),
    "truncated": (PACKED[:PLANES_OFFSET], "reshape"),
    "tensor order": (
        wire.encode_tensors("update", {"row_gains": ROW_GAINS, "update": VALUES}),
        "canonical",
    ),
    "value count": (
        wire.encode_tensors("update", {"update": VALUES[2:], "row_gains": ROW_GAINS}),
        "canonical",
    ),
}


@pytest.mark.parametrize(("data", "message"), INVALID_FILES.values(), ids=INVALID_FILES)
def test_other_file_is_refused(data, message):
    with pytest.raises(ValueError, match=message):
        wire.decode_update(SPEC, data)
