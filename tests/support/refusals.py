"""Assertions on refusals."""

import pytest

from hearthline.protocol.errors import RefusedError


async def get_refusal_code(awaitable):
    """Return the error code with which `awaitable` must be refused."""
    with pytest.raises(RefusedError) as raised:
        await awaitable
    return raised.value.code
