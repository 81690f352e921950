"""Which hosts an archive writer uses when some are slow or unreachable."""

import asyncio

import pytest

from hearthline.client.log_archive import ArchiveClient, ArchiveListing, ArchiveWriter
from hearthline.client.storage_transport import StorageTransport
from hearthline.pool.log_archive import STATE_SLOT, ObjectName
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import StorageNode

HEAD = ObjectName(STATE_SLOT, "1")


class FakeArchive(ArchiveClient):
    def __init__(self, host_count):
        nodes = [
            StorageNode(f"node-{index}", f"http://host-{index}") for index in range(host_count)
        ]
        super().__init__(StorageTransport(nodes, None, None), b"secret")
        self.versions = {node.name: {} for node in nodes}
        self.unreachable_names, self.stalled_names, self.full_names = set(), set(), set()

    def list_holders(self, name):
        return {node for node, item in self.versions.items() if item.get(name.slot) == name.version}

    async def list_objects(self, node_name, omits_rounds=False):
        if node_name in self.unreachable_names:
            raise ConnectionRefusedError
        return ArchiveListing(node_name, dict(self.versions[node_name]), 0)

    async def read_object(self, node_name, name):
        return self.cipher.encrypt_object(name, b"")

    async def write_object(self, node_name, name, data, *, is_urgent=False):
        if node_name in self.full_names:
            raise RefusedError(ErrorCode.STORAGE_FULL, "the disk is full")
        if node_name in self.stalled_names:
            await asyncio.Event().wait()
        self.versions[node_name][name.slot] = name.version


async def create_archive(host_count):
    writer = ArchiveWriter(archive := FakeArchive(host_count), 3)
    await writer.list_holders()
    await writer.store_object(HEAD, b"")
    return archive, writer


async def test_spare_host_replaces_a_stalled_holder():
    archive, writer = await create_archive(4)
    archive.stalled_names = {min(archive.list_holders(HEAD))}
    async with asyncio.timeout(60):
        await writer.store_object(name := ObjectName(STATE_SLOT, "2"), b"")
    assert archive.list_holders(name) == archive.versions.keys() - archive.stalled_names


async def test_holders_are_found_again_after_all_hosts_were_unreachable():
    archive, writer = await create_archive(10)
    archive.unreachable_names = set(archive.versions)
    with pytest.raises(RefusedError):
        await writer.list_holders()
    archive.unreachable_names = set()
    await writer.list_holders()
    assert writer.count_copies(HEAD) == 3


async def test_later_hosts_replace_more_failed_hosts_than_there_are_spares():
    archive, writer = await create_archive(10)
    archive.unreachable_names = archive.list_holders(HEAD)
    await asyncio.gather(writer.list_holders(), return_exceptions=True)
    await writer.list_holders()
    await writer.store_object(name := ObjectName(STATE_SLOT, "2"), b"")
    assert len(archive.list_holders(name) - archive.unreachable_names) == 3


@pytest.mark.parametrize("host_count", [3, 4])
async def test_unwritable_holder_does_not_block_the_repair_of_another(host_count):
    archive, writer = await create_archive(host_count)
    names = [HEAD, *(ObjectName(f"round-{number}") for number in range(5))]
    for name in names:
        await writer.store_object(name, b"")
    full_name, emptied_name, _ = sorted(archive.list_holders(HEAD))
    archive.full_names = {full_name}
    archive.versions |= {full_name: {}, emptied_name: {}}
    await writer.list_holders()
    await writer.repair_copies(lambda: True)
    for name in names:
        assert archive.list_holders(name) == archive.versions.keys() - {full_name}
