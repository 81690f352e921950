"""What differs in protocol version 5, whose records and entries decode into the live structs."""

VERSION = 5
