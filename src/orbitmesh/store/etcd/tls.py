"""Mutual TLS for etcd. Every host derives the same certificate authority (CA) from a shared secret."""

import hmac
import ssl
from dataclasses import dataclass
from datetime import UTC, datetime
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from orbitmesh.errors import UsageError

_CA_KEY_LABEL = b"orbitmesh etcd certificate authority v1"
_CA_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "orbitmesh etcd CA")])
_HOST_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "orbitmesh host")])
# Validity must not depend on a host's clock. A new cluster key revokes all certificates.
_VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
_VALID_UNTIL = datetime(9999, 12, 31, tzinfo=UTC)
_CA_KEY_USAGE = x509.KeyUsage(
    key_cert_sign=True,
    crl_sign=False,
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    encipher_only=False,
    decipher_only=False,
)


@dataclass(frozen=True)
class TlsFiles:
    """PEM files: the trusted CA, and this host's certificate and private key."""

    ca: Path
    certificate: Path
    key: Path

    def create_client_context(self) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(cafile=self.ca)
        except OSError as error:
            raise UsageError(f"--store-ca is {self.ca}: {error}; give a PEM certificate file") from error
        try:
            # Without a password, OpenSSL prompts on the terminal for an encrypted key.
            context.load_cert_chain(self.certificate, self.key, password="")
        except OSError as error:
            raise UsageError(
                f"--store-certificate is {self.certificate} and --store-key is {self.key}: {error}; "
                "give a PEM certificate and its unencrypted key"
            ) from error
        return context


def get_host_files(directory: Path) -> TlsFiles:
    return TlsFiles(directory / "ca.pem", directory / "certificate.pem", directory / "key.pem")


def write_host_credentials(secret: bytes, address: str, directory: Path) -> TlsFiles:
    """Write a new key, its server and client certificate for the IP address, and the CA's certificate."""
    ca_key = Ed25519PrivateKey.from_private_bytes(hmac.digest(secret, _CA_KEY_LABEL, "sha256"))
    ca_certificate = (
        _create_builder(_CA_NAME, ca_key, serial_number=1)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_CA_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(ca_key.public_key()), critical=False)
        .sign(ca_key, None)
    )
    host_key = Ed25519PrivateKey.generate()
    names = [x509.IPAddress(ip_address(address))]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    host_certificate = (
        _create_builder(_HOST_NAME, host_key, x509.random_serial_number())
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key()), critical=False
        )
        .sign(ca_key, None)
    )
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    files = get_host_files(directory)
    files.ca.write_bytes(ca_certificate.public_bytes(Encoding.PEM))
    files.certificate.write_bytes(host_certificate.public_bytes(Encoding.PEM))
    files.key.touch(mode=0o600)
    files.key.write_bytes(host_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return files


def _create_builder(
    subject: x509.Name, key: Ed25519PrivateKey, serial_number: int
) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .issuer_name(_CA_NAME)
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(serial_number)
        .not_valid_before(_VALID_FROM)
        .not_valid_after(_VALID_UNTIL)
    )
