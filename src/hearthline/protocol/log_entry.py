"""The base class of log entries."""

import msgspec


class LogEntry(msgspec.Struct, frozen=True, tag=True, gc=False, forbid_unknown_fields=True):
    """Entries are tagged with their class name. A replica halts on a field that it lacks."""
