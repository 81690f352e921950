"""Mutual TLS between coordinators, under a certificate authority derived from the pool secret."""

import ipaddress
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID

from hearthline.pool.files import write_atomically
from hearthline.protocol.crypto import derive_seed

_AUTHORITY_NAME = x509.Name.from_rfc4514_string("O=Hearthline pool")
_MEMBER_NAME = x509.Name.from_rfc4514_string("O=Hearthline coordinator")


@dataclass(frozen=True)
class Credentials:
    """The PEM files of one coordinator."""

    authority_file: Path
    certificate_file: Path
    key_file: Path

    def create_context(self, purpose: ssl.Purpose) -> ssl.SSLContext:
        """Return a context that presents this certificate and requires one from the same pool."""
        context = ssl.create_default_context(purpose, cafile=self.authority_file)
        context.load_cert_chain(self.certificate_file, self.key_file)
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context


def write_credentials(secret: bytes, hosts: set[str], directory: Path) -> Credentials:
    """Issue a certificate for `hosts` with a new key, and write it to `directory`."""
    # A positive 255-bit integer is always below the order of P-256.
    scalar = (int(derive_seed(secret, "replication-authority"), 16) >> 1) + 1
    authority_key = ec.derive_private_key(scalar, ec.SECP256R1())
    authority_public_key = authority_key.public_key()
    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    authority = (
        _start_certificate(_AUTHORITY_NAME, authority_public_key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_certificates, critical=True)
        .sign(authority_key, hashes.SHA256())
    )
    key = ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_public_key)
    certificate = (
        _start_certificate(_MEMBER_NAME, key.public_key())
        .add_extension(x509.SubjectAlternativeName(map(_parse_host, hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(issuer, critical=False)
        .sign(authority_key, hashes.SHA256())
    )
    files = Credentials(directory / "ca.pem", directory / "certificate.pem", directory / "key.pem")
    write_atomically(files.authority_file, authority.public_bytes(Encoding.PEM))
    write_atomically(files.certificate_file, certificate.public_bytes(Encoding.PEM))
    key_pem = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    write_atomically(files.key_file, key_pem, mode=0o600)
    return files


def _start_certificate(name: x509.Name, key: ec.EllipticCurvePublicKey) -> x509.CertificateBuilder:
    # The validity period is unbounded so that a wall clock step cannot disconnect a member.
    return x509.CertificateBuilder(
        issuer_name=_AUTHORITY_NAME,
        subject_name=name,
        public_key=key,
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime(1960, 1, 1, tzinfo=UTC),
        not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
    ).add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
