"""Checks and loads the TLS files that pool.toml names."""

import ssl
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from hearthline.protocol.errors import HearthlineError


def create_client_context(ca_file: str | Path) -> ssl.SSLContext:
    """Return a context that trusts only the authority in `ca_file`."""
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise HearthlineError(f"cannot load ca_file {ca_file}: {error}") from error


def _load_certificates(path: str) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(Path(path).read_bytes())
    except ValueError as error:
        raise HearthlineError(f"{path} must contain certificates in PEM: {error}") from error


def read_certificates_pem(path: str) -> bytes:
    """Return the certificates in the PEM file at `path`, and nothing else that it contains."""
    return b"".join(item.public_bytes(Encoding.PEM) for item in _load_certificates(path))


def check_validity_period(certificate_file: str) -> None:
    """Raise if every client would refuse the first certificate in `certificate_file` by date."""
    certificate = _load_certificates(certificate_file)[0]
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if end < datetime.now(UTC):
        raise HearthlineError(f"certificate_file {certificate_file} expired at {end}; renew it")
    if datetime.now(UTC) < start:
        raise HearthlineError(
            f"certificate_file {certificate_file} is not valid before {start}; check the clock"
        )
