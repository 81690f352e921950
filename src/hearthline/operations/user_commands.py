"""Runs the command line of an `--exec` option."""

import os
import subprocess
import sys
from collections.abc import Mapping
from typing import IO

from hearthline.protocol.errors import HearthlineError

_STDERR_DESCRIPTOR = 2
# By default, a shell reports only the exit code of its last program.
_BASH_COMMAND = ("bash", "-e", "-E", "-o", "pipefail", "-c")
# Even then, it ignores a failed substitution in an argument, as in `echo "id-$(pay)"`.
_TRAPS = "trap 'exit 1' USR1; trap '((BASH_SUBSHELL == 0)) || kill -USR1 $$' ERR; "
_IS_WINDOWS = sys.platform == "win32"


def run_user_command(
    command: str, variables: Mapping[str, object], output_file: IO[bytes] | None = None
) -> None:
    """Run `command` in the shell, with each of `variables` in HEARTHLINE_<NAME>; None is empty.

    It fails if any of its programs fails, also within a pipeline. No value becomes part of the
    shell's input. Standard output goes to `output_file`, which the command keeps open even if it
    redirects its output, or else to standard error, so that it does not mix with the caller's JSON.
    """
    environment = os.environ | {
        f"HEARTHLINE_{name.upper()}": "" if value is None else str(value)
        for name, value in variables.items()
    }
    exit_code = subprocess.call(
        command if _IS_WINDOWS else [*_BASH_COMMAND, _TRAPS + command],
        shell=_IS_WINDOWS,
        env=environment,
        stdout=output_file or _STDERR_DESCRIPTOR,
        pass_fds=[output_file.fileno()] if output_file else [],
    )
    if exit_code:
        raise HearthlineError(f"the --exec command failed with exit code {exit_code}")
