from datetime import UTC, datetime, timedelta
from ipaddress import ip_address

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.client.sessions import create_session
from hearthline.local.health import check_health
from hearthline.operations.storage_tokens import write_storage_files
from hearthline.pool.config import TlsConfig, read_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.keys import encode_key
from hearthline.protocol.errors import HearthlineError
from hearthline.service import create_application, serve_application
from tests.support.fixtures import extract_fixture


def write_certificate(directory, age_days):
    """Write a self-signed certificate that became valid `age_days` ago, for two days."""
    key_pem = encode_key(SigningKey.generate())
    key = serialization.load_pem_private_key(key_pem, None)
    name, start = x509.Name.from_rfc4514_string("CN=node"), datetime.now(UTC) - timedelta(age_days)
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, start, start + timedelta(2))
    certificate = builder.add_extension(addresses, critical=False).sign(key, None)
    path = directory / "node.pem"
    path.write_bytes(key_pem + certificate.public_bytes(serialization.Encoding.PEM))
    return TlsConfig(str(path), str(path), str(path))


@pytest.mark.parametrize(("age_days", "message"), [(3, "expired"), (-1, "is not valid before")])
async def test_server_refuses_a_certificate_outside_its_validity(tmp_path, age_days, message):
    tls = write_certificate(tmp_path, age_days)
    with pytest.raises(HearthlineError, match=rf"node\.pem {message}"):
        async with serve_application(create_application("storage"), "127.0.0.1:0", tls):
            pass


async def test_health_names_a_certificate_that_expired_after_startup(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthline.service.application.check_validity_period", lambda _: None)
    tls = write_certificate(tmp_path, age_days=3)
    async with (
        serve_application(create_application("storage"), "127.0.0.1:0", tls) as port,
        create_session(tls.ca_file) as session,
    ):
        (state,) = (await check_health(session, [f"https://127.0.0.1:{port}"])).values()
    assert "expired" in state and "SSL_CERT_FILE" not in state


async def test_missing_authority_file_is_named(tmp_path):
    with pytest.raises(HearthlineError, match=r"ca_file .*ca\.pem"):
        create_session(tmp_path / "ca.pem")


def test_storage_files_include_the_authority_but_no_private_key(tmp_path):
    pool = PoolDirectory(extract_fixture("pool-0.1.0", tmp_path) / "pool")
    write_certificate(pool.path, age_days=1)
    tls = TlsConfig("certificate.pem", "key.pem", "node.pem")
    write_config(pool.config_path, replace(read_config(pool.config_path), tls=tls))
    write_storage_files(pool, "storage-0", tmp_path / "host")
    content = (tmp_path / "host/node.pem").read_text()
    assert "BEGIN CERTIFICATE" in content and "PRIVATE KEY" not in content
