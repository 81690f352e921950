"""Checks and loads the TLS files that pool.toml names."""

import ssl
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from hearthline.protocol.errors import HearthlineError


def create_client_context(ca_file: str | Path) -> ssl.SSLContext:
    """Return a context that trusts only the authority in `ca_file`."""
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise HearthlineError(f"cannot load ca_file {ca_file}: {error}") from error


def check_validity_period(certificate_file: str) -> None:
    """Raise if every client would refuse the first certificate in `certificate_file` by date."""
    try:
        certificate = x509.load_pem_x509_certificate(Path(certificate_file).read_bytes())
    except ValueError as error:
        raise HearthlineError(f"invalid certificate_file {certificate_file}: {error}") from error
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if end < datetime.now(UTC):
        raise HearthlineError(f"certificate_file {certificate_file} expired at {end}; renew it")
    if datetime.now(UTC) < start:
        raise HearthlineError(
            f"certificate_file {certificate_file} is not valid before {start}; check the clock"
        )
