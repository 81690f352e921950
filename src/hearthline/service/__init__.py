"""HTTP server plumbing that every role shares: refusals, health, metrics and logs."""

from hearthline.service.application import METRICS_REGISTRY, create_application, serve_application
from hearthline.service.connections import Priority
from hearthline.service.logs import configure_logging
from hearthline.service.requests import (
    decode_message,
    encode_response,
    is_operator,
    read_message,
    read_parameters,
)

__all__ = [
    "METRICS_REGISTRY",
    "Priority",
    "configure_logging",
    "create_application",
    "decode_message",
    "encode_response",
    "is_operator",
    "read_message",
    "read_parameters",
    "serve_application",
]
