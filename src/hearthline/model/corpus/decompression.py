"""Reads concatenated xz and bzip2 streams.

`lzma.open` and `bz2.open` silently end at padding or corruption between two streams.
"""

import bz2
import io
import lzma
from pathlib import Path
from typing import Any

DecompressorClass = type[bz2.BZ2Decompressor] | type[lzma.LZMADecompressor]


class _StreamReader(io.RawIOBase):
    def __init__(self, decompressor_class: DecompressorClass, file: io.BufferedReader) -> None:
        self._decompressor, self._file = decompressor_class(), file

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._decompressor.eof:
                data = self._decompressor.unused_data
                while not (data := data.lstrip(b"\0")):
                    if not (data := self._file.read1()):
                        return 0
                self._decompressor = type(self._decompressor)()
            elif self._decompressor.needs_input and not (data := self._file.read1()):
                raise EOFError("Compressed file ended before the end of its stream")
            if output := self._decompressor.decompress(data, len(buffer)):
                buffer[: len(output)] = output
                return len(output)


def open_streams(decompressor_class: DecompressorClass, path: Path) -> io.BufferedIOBase:
    """Open the streams in `path` as one file. Zeros may separate them; other bytes raise."""
    return io.BufferedReader(_StreamReader(decompressor_class, path.open("rb")))
