"""A real S3 server on loopback."""

import asyncio
import contextlib

from devtools.faults.object_store import CREDENTIALS, run_object_store

__all__ = ["CREDENTIALS", "run_seaweedfs"]


@contextlib.asynccontextmanager
async def run_seaweedfs(directory):
    """Yield the process and its bucket's configuration. `CREDENTIALS` must be in `os.environ`."""
    with contextlib.ExitStack() as stack:
        yield await asyncio.to_thread(stack.enter_context, run_object_store(directory))
