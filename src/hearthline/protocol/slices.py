"""Loops over all workers that an event loop can interleave with its other tasks.

A function named `*_in_slices` is a generator. It does nothing until it is iterated.
"""

from collections.abc import Iterable, Iterator
from itertools import islice
from typing import TypeVar

T = TypeVar("T")

ITEMS_PER_SLICE = 1000  # about 2 ms


def iterate_slices(items: Iterable[T]) -> Iterator[list[T]]:
    """Yield `items` in lists of at most `ITEMS_PER_SLICE`."""
    iterator = iter(items)
    while part := list(islice(iterator, ITEMS_PER_SLICE)):
        yield part
