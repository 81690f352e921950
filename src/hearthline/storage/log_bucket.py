"""The log archive in a bucket, under the prefix `<pool ID>/log-archive/`."""

import obstore

from hearthline.pool.log_archive import LOG_ARCHIVE_DIRECTORY, ObjectName, parse_object_name
from hearthline.storage.bucket import Bucket, convert_errors


class LogBucket(Bucket):
    """The archive's objects of one pool. With an empty pool ID, it can list the bucket's pools."""

    async def list_pool_ids(self) -> list[str]:
        """Return the top-level prefixes."""
        with convert_errors():
            return list((await self._store.list_with_delimiter_async())["common_prefixes"])

    async def list_archive_objects(self) -> list[ObjectName]:
        """Return every stored version of every slot."""
        with convert_errors():
            items = await obstore.list(self._store, LOG_ARCHIVE_DIRECTORY).collect_async()
        names = (parse_object_name(item["path"].rpartition("/")[2]) for item in items)
        return [name for name in names if name]

    async def read_archive_object(self, name: ObjectName) -> bytes:
        """Return the object `name`."""
        with convert_errors():
            response = await self._store.get_async(f"{LOG_ARCHIVE_DIRECTORY}/{name}")
            return bytes(await response.bytes_async())

    async def write_archive_object(self, name: ObjectName, data: bytes) -> None:
        """Store `data` under `name`."""
        with convert_errors():
            await self._store.put_async(f"{LOG_ARCHIVE_DIRECTORY}/{name}", data)

    async def delete_archive_object(self, name: ObjectName) -> None:
        """Delete the object `name` permanently."""
        with convert_errors():
            await self._delete_object(f"{LOG_ARCHIVE_DIRECTORY}/{name}")
