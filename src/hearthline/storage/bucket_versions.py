"""Permanent deletion in a versioned bucket. obstore can neither list nor delete versions."""

import os
import threading
from typing import Any

from hearthline.pool.object_store import ObjectStoreConfig


class ObjectVersions:
    """The versions of the objects under `prefix`. Its methods block, and are thread-safe."""

    def __init__(
        self, config: ObjectStoreConfig, prefix: str, timeout_s: float, connection_count: int
    ) -> None:
        self._config = config
        self._prefix = prefix
        self._timeout_s = timeout_s
        self._connection_count = connection_count
        self._client: Any = None
        self._client_lock = threading.Lock()

    def delete_versions(self, key: str) -> None:
        """Delete every version and delete marker of `key`."""
        client, bucket, full_key = self._get_client(), self._config.bucket, f"{self._prefix}/{key}"
        paginator = client.get_paginator("list_object_versions")
        listing = paginator.paginate(Bucket=bucket, Prefix=full_key).build_full_result()
        items = [*listing.get("Versions", ()), *listing.get("DeleteMarkers", ())]
        # With the current version last, an interrupted deletion is found again.
        for item in sorted(items, key=lambda item: item["IsLatest"]):
            if item["Key"] == full_key:
                client.delete_object(Bucket=bucket, Key=full_key, VersionId=item["VersionId"])

    def _get_client(self) -> Any:
        with self._client_lock:
            if self._client is None:
                self._client = self._create_client()
            return self._client

    def _create_client(self) -> Any:
        from botocore.config import Config  # slow to import, and most buckets have no versions
        from botocore.session import Session

        endpoint = self._config.endpoint or None
        options = Config(
            signature_version="s3v4",
            s3={"addressing_style": "path" if endpoint else "auto"},
            ignore_configured_endpoint_urls=True,
            connect_timeout=self._timeout_s,
            read_timeout=self._timeout_s,
            retries={"mode": "standard", "total_max_attempts": 1},  # the caller repeats its pass
            max_pool_connections=self._connection_count,
        )
        # Like obstore, it ignores AWS_PROFILE and trusts the authorities in SSL_CERT_FILE.
        return Session({"profile": (None, None, None, None)}).create_client(
            "s3",
            self._config.region or None,
            verify=os.environ.get("SSL_CERT_FILE") or None,
            endpoint_url=endpoint,
            config=options,
        )
