"""The highest round that a node has seen, which exposes coordinators that have lost their log."""

import functools
from contextlib import suppress
from pathlib import Path

from hearthline.pool.files import remove_temporary_files, write_atomically
from hearthline.storage.context import NodeContext

_FILE_NAME = "round-number"


def read_round_number(node_directory: Path) -> int:
    """Return the highest round that the node has seen; 0 without an intact file."""
    with suppress(OSError, ValueError):
        return int((node_directory / _FILE_NAME).read_bytes())
    return 0


class RoundFile:
    """Keeps `round_number` across restarts. Blobs do not show it: an empty round stores none."""

    def __init__(self, context: NodeContext) -> None:
        self.round_number = read_round_number(context.store.directory)
        self.first_round_number: int | None = None  # that this process has seen
        self._context = context
        self._path = context.store.directory / _FILE_NAME
        with suppress(OSError):
            remove_temporary_files(self._path.parent)

    async def record_rounds(self) -> None:
        """Write each higher round number, until cancelled."""
        context = self._context
        if self.first_round_number is None:
            self.first_round_number = context.status.round_number
        while True:
            await context.wait_for_status(lambda status: status.round_number > self.round_number)
            number = context.status.round_number
            write_file = functools.partial(write_atomically, self._path, b"%d\n" % number)
            await context.store.disk.run_operation(write_file, is_slow=True)
            self.round_number = number
