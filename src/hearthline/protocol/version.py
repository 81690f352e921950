"""The versions of the rules and messages. Any change to either needs a new one."""

import functools

import msgspec

PROTOCOL_VERSION = 3
MIN_PROTOCOL_VERSION = 2  # the oldest that the state machine applies


class ProtocolRules(msgspec.Struct, frozen=True, kw_only=True):
    """One flag for each rule that version 3 has and version 2 lacks."""

    commits_declarations: bool  # a commit names its row gains, which storage nodes hold


@functools.cache
def get_rules(protocol_version: int) -> ProtocolRules:
    """Return the rules of a round with `protocol_version`."""
    return ProtocolRules(**dict.fromkeys(ProtocolRules.__struct_fields__, protocol_version >= 3))
