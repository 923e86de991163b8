"""The certificate authorities that the client trusts."""

from __future__ import annotations

import re
import ssl
from contextlib import suppress

_CERTIFICATE = re.compile("-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.DOTALL)


def create_tls_context(ca_pem: str | None) -> ssl.SSLContext:
    """Trust the certificates in ca_pem, or else the system's.

    As in the command line, other text and unreadable certificates are skipped, and an intermediate
    certificate may be the trust anchor.
    """
    if ca_pem is None:
        return ssl.create_default_context()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    for certificate in _CERTIFICATE.findall(ca_pem):
        with suppress(ValueError, ssl.SSLError):
            context.load_verify_locations(cadata=ssl.PEM_cert_to_DER_cert(certificate))
    if context.cert_store_stats()["x509"] == 0:
        raise ValueError("the CA file holds no PEM certificate")
    return context
