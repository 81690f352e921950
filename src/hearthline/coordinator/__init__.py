"""The coordinator role: replicated log, ledger and HTTP API."""
