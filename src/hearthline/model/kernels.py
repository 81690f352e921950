"""Matrix products, and threads that leave every bit of a result unchanged."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial, reduce

import torch
from torch import Tensor

_MIN_ONEDNN_SIZE = 250_000  # multiplications; below this, the call overhead exceeds the gain
_BLOCK_ROW_COUNT = 512
_MIN_PARALLEL_SIZE = 2**29  # multiplications; smaller products are faster on one thread
_MIN_BLOCK_SIZE = 2**18  # weights; with fewer, scheduling a block costs more than it saves

# torch's public route to oneDNN copies both operands, which makes it up to 2.5 times slower.
# Without this private operator, products use the default library, and round differently.
_ONEDNN_LINEAR = getattr(getattr(torch.ops.mkldnn, "_linear_pointwise", None), "default", None)

_BlockMapper = Callable[..., Iterator[Tensor]]
_block_mapper = ContextVar[_BlockMapper | None]("block_mapper", default=None)


def set_thread_count(thread_count: int) -> None:
    """Set how many threads this process uses for model passes."""
    torch.set_num_threads(thread_count)


@contextmanager
def limit_thread_count(max_thread_count: int) -> Iterator[None]:
    """Use at most `max_thread_count` threads inside the block."""
    thread_count = torch.get_num_threads()
    torch.set_num_threads(min(thread_count, max_thread_count))
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)


def _initialize_serial_thread() -> None:
    torch.get_num_threads()  # a thread's first call overwrites its count with the process's
    torch.set_num_threads(1)


@contextmanager
def use_reproducible_kernels() -> Iterator[None]:
    """Make the results of the block independent of the thread count.

    torch divides an operation by its thread count, which changes the rounding. Here, every
    operation runs on one thread, and the threads share the fixed blocks of large weights instead.
    """
    thread_count = torch.get_num_threads()
    executor = ThreadPoolExecutor(thread_count, initializer=_initialize_serial_thread)
    token = _block_mapper.set(executor.map if thread_count > 1 else map)
    try:
        with limit_thread_count(1), executor:
            yield
    finally:
        _block_mapper.reset(token)


def multiply_transposed(left: Tensor, right: Tensor) -> Tensor:
    """Return `left @ right.T`, without a gradient."""
    is_large = left.shape[0] * right.numel() >= _MIN_ONEDNN_SIZE
    if _ONEDNN_LINEAR is not None and is_large and left.is_cpu and left.dtype is torch.float32:
        product: Tensor = _ONEDNN_LINEAR(left, right, None, "none", [], "")
        return product
    return torch.nn.functional.linear(left, right)


def _select_block_mapper(rows: Tensor, weight: Tensor) -> _BlockMapper | None:
    mapper = _block_mapper.get()
    return map if mapper and rows.shape[0] * weight.numel() < _MIN_PARALLEL_SIZE else mapper


def _count_block_rows(weight: Tensor) -> int:
    return max(_BLOCK_ROW_COUNT, _MIN_BLOCK_SIZE // weight.shape[1])


def apply_weight(rows: Tensor, weight: Tensor) -> Tensor:
    """Return `rows @ weight.T` for a frozen `weight`."""
    map_blocks, row_count = _select_block_mapper(rows, weight), _count_block_rows(weight)
    if map_blocks is None or weight.shape[0] <= row_count:
        return multiply_transposed(rows, weight)
    products = map_blocks(
        partial(multiply_transposed, rows.detach()), torch.split(weight, row_count)
    )
    outputs = rows.new_empty(rows.shape[0], weight.shape[0])
    for block, product in zip(torch.split(outputs, row_count, 1), products, strict=True):
        block.copy_(product)
    return outputs


def apply_transposed_weight(rows: Tensor, weight: Tensor) -> Tensor:
    """Return `rows @ weight` for a frozen `weight`."""
    map_blocks, row_count = _select_block_mapper(rows, weight), _count_block_rows(weight)
    if map_blocks is None or weight.shape[0] <= row_count:
        return multiply_transposed(rows, weight.T)
    blocks = (torch.split(rows.detach(), row_count, 1), torch.split(weight.T, row_count, 1))
    return reduce(Tensor.add_, map_blocks(multiply_transposed, *blocks))
