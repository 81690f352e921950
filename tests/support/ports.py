"""Loopback URLs for nodes that use consecutive ports."""

import socket
from contextlib import suppress

from hearthline.pool.config import _reserve_port, find_free_ports


def find_free_url(port_count=1, scheme="http"):
    """Return a loopback URL whose port is the first of `port_count` free ones."""
    while True:
        (first_port,) = find_free_ports(1)
        with suppress(OSError):
            for port in range(first_port + 1, first_port + port_count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
                    _reserve_port(probe)
            return f"{scheme}://127.0.0.1:{first_port}"
