"""Deletes the uploaded files of a data segment whose addition the operator has cancelled."""

from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage.archive import Archiver
from hearthline.storage.context import NodeContext
from hearthline.storage.restore import list_public_blobs
from hearthline.storage.store import PERMANENT


async def discard_file(context: NodeContext, archiver: Archiver | None, digest: Digest) -> bool:
    """Delete the permanent blob `digest` here and in the bucket. Return whether it was here."""
    if any(blob.digest == digest for blob in await list_public_blobs(context)):
        raise RefusedError(ErrorCode.MALFORMED, f"a job or a logged segment has blob {digest}")
    was_stored = await context.store.remove_blob(digest, PERMANENT)
    context.store.forget_public_file(digest)
    if archiver is not None:
        await archiver.delete_permanent_blob(digest)
    return was_stored
