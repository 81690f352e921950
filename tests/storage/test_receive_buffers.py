"""Reveals that are sent while their node reads nothing."""

import socket
from unittest.mock import Mock

import msgspec
import pytest

from hearthline.client.wire import CommitRequest
from hearthline.storage.ingress import Ingress, is_buffer_full
from tests.support.storage_cluster import read_raw_response, run_cluster

NODE = "storage-0"


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_reveal_is_timely_although_its_node_reads_it_after_the_deadline(tmp_path, uses_tls):
    async with run_cluster(tmp_path, value_count=1_100_000, uses_tls=uses_tls) as cluster:
        (item,) = await cluster.open_reveal_window(
            reveal_window_ms=8000, storage_timeout_ms=600_000, drain_timeout_ms=600_000
        )
        reader, writer = await cluster.connect_to_node(NODE)
        commit, declarations = item.commit, item.data[-4 * item.commit.body.sequence_count :]
        body = msgspec.json.encode(
            CommitRequest(commit.body, commit.key, commit.signature, declarations)
        )
        head = b"POST /v1/commits HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n" % len(body)
        writer.write(head + body)
        assert "signature" in await read_raw_response(reader)

        cluster.processes.pause_node(NODE)
        writer.write(cluster.encode_upload_head("/v1/reveals", item.reveal, len(item.data)))
        writer.write(item.data)
        await cluster.wait_for_deadline(200)
        cluster.processes.resume_node(NODE)
        response = await read_raw_response(reader)
        writer.close()
        assert "signature" in response


@pytest.mark.parametrize(("bytes_per_s", "is_enlarged"), [(10**6, False), (3 * 10**8, True)])
async def test_buffer_takes_a_whole_copy_only_on_a_fast_link(bytes_per_s, is_enlarged):
    context, request = Mock(update_size=1_000_000), Mock()
    context.parameters.storage_bytes_per_s = bytes_per_s
    with socket.socket() as connection:
        request.transport.get_extra_info.return_value = connection
        initial_size = connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        Ingress(context, Mock()).enlarge_receive_buffer(request, is_copy=True)
        size = connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
        assert size >= 2 * context.update_size if is_enlarged else size == initial_size
        assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1


def test_buffer_is_full_once_unread_bytes_hold_back_the_sender():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.create_connection(listener.getsockname())
        receiver, _ = listener.accept()
    with sender, receiver:
        request = Mock()
        request.transport.get_extra_info.return_value = receiver
        sender.sendall(bytes(1000))
        assert not is_buffer_full(request)
        sender.setblocking(False)
        with pytest.raises(BlockingIOError):
            while True:
                sender.send(bytes(2**16))
        assert is_buffer_full(request)
