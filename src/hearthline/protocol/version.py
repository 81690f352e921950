"""The version of the rules and messages. Any change to either needs a new one."""

PROTOCOL_VERSION = 2
