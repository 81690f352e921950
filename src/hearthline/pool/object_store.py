"""The `[object_store]` table of pool.toml."""

from typing import Annotated

import msgspec
from msgspec import Meta


class ObjectStoreConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An S3-compatible bucket, to which storage nodes move the updates of final rounds."""

    bucket: Annotated[str, Meta(description="Name of an existing bucket.", pattern=r"^[\w.-]+\Z")]
    endpoint: Annotated[
        str,
        Meta(description="URL of the server; empty for Amazon S3.", pattern=r"^(https?://\S+)?\Z"),
    ] = ""
    region: Annotated[str, Meta(description="Region of the bucket.", pattern=r"^\S*\Z")] = (
        "us-east-1"
    )
    # Saves storing an access key. It is off because the request for the role times out slowly on
    # other machines. Turn it on if the storage nodes have a cloud role (journal/object-store.md).
    use_instance_role: Annotated[
        bool,
        Meta(description="Use the machine's cloud role instead of AWS_ACCESS_KEY_ID."),
    ] = False
