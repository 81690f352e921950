"""Small TLS reads make reveals late on a busy machine (K7)."""

import asyncio
import socket
import ssl

import pytest

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.local.event_loop import create_server_loop

BODY_SIZE = 2**16


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the TLS buffer has two records")
def test_server_reads_the_buffered_records_of_a_connection_at_once(tmp_path):
    files = write_credentials(bytes(32), {"127.0.0.1"}, tmp_path / "tls")
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(files.certificate_file, files.key_file)
    client_context = ssl.create_default_context(cafile=files.authority_file)
    server_socket, client_socket = socket.socketpair()
    read_sizes = asyncio.Queue()

    class RecordingProtocol(asyncio.Protocol):
        def data_received(self, data):
            read_sizes.put_nowait(len(data))

    async def measure_first_read():
        loop = asyncio.get_running_loop()
        (transport, _), client = await asyncio.gather(
            loop.connect_accepted_socket(RecordingProtocol, server_socket, ssl=server_context),
            asyncio.to_thread(
                client_context.wrap_socket, client_socket, server_hostname="127.0.0.1"
            ),
        )
        with client:
            client.sendall(bytes(BODY_SIZE))  # the event loop reads nothing meanwhile
            size = await read_sizes.get()
            transport.abort()
        return size

    with asyncio.Runner(loop_factory=create_server_loop) as runner:
        assert runner.run(measure_first_read()) == BODY_SIZE
