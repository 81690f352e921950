"""Retention in a versioned bucket of a real S3 server."""

from pathlib import Path

from botocore.session import Session

from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.storage.bucket import Bucket
from hearthline.storage.bucket_versions import ObjectVersions
from tests.support.object_store import CREDENTIALS, run_seaweedfs


def list_version_keys(client, bucket_name):
    listing = client.list_object_versions(Bucket=bucket_name, Prefix="example/")
    items = [*listing.get("Versions", ()), *listing.get("DeleteMarkers", ())]
    return {item["Key"] for item in items if not item["Key"].endswith("/")}


async def test_retention_deletes_every_version_of_only_the_expired_round(tmp_path, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    async with run_seaweedfs(tmp_path / "seaweedfs") as (_, config):
        client = Session().create_client("s3", config.region, endpoint_url=config.endpoint)
        bucket = Bucket(config, "example")
        await bucket.upload_blob(Path(__file__), "unversioned", 1)
        for status, round_number in (("Enabled", 1), ("Suspended", 2)):
            client.put_bucket_versioning(
                Bucket=config.bucket, VersioningConfiguration={"Status": status}
            )
            for uploaded_round_number in (round_number, round_number, 2, 10):
                await bucket.upload_blob(Path(__file__), "a", uploaded_round_number)
            await bucket.delete_round(round_number)
        expected_keys = {"example/blobs/a/10", "example/rounds/10/a"}
        assert list_version_keys(client, config.bucket) == expected_keys
        assert (await bucket.find_object("a"))[0] == "blobs/a/10"


def test_client_trusts_ssl_cert_file_and_ignores_aws_profile(tmp_path, monkeypatch):
    authority_file = str(write_credentials(bytes(32), {"127.0.0.1"}, tmp_path).authority_file)
    for name, value in (CREDENTIALS | {"AWS_PROFILE": "absent"}).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("SSL_CERT_FILE", authority_file)
    versions = ObjectVersions(ObjectStoreConfig("bucket", "https://127.0.0.1:1"), "example", 1, 1)
    assert versions._get_client()._endpoint.http_session._verify == authority_file
