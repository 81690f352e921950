"""Runs the command line of an `--exec` option."""

import os
import subprocess
from collections.abc import Mapping

from hearthline.protocol.errors import HearthlineError

_STDERR_DESCRIPTOR = 2


def run_user_command(
    command: str, variables: Mapping[str, object], captures_output: bool = False
) -> bytes:
    """Run `command` in the shell, with each of `variables` in HEARTHLINE_<NAME>; None is empty.

    No value becomes part of the shell's input. Standard output is returned if `captures_output`,
    and otherwise goes to standard error, so that it does not mix with the caller's JSON.
    """
    environment = os.environ | {
        f"HEARTHLINE_{name.upper()}": "" if value is None else str(value)
        for name, value in variables.items()
    }
    output = subprocess.PIPE if captures_output else _STDERR_DESCRIPTOR
    result = subprocess.run(command, shell=True, env=environment, stdout=output, check=False)
    if result.returncode:
        raise HearthlineError(f"the --exec command failed with exit code {result.returncode}")
    return result.stdout or b""
