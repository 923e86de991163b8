"""The HTTP proxy that HTTPS_PROXY and NO_PROXY select."""

from __future__ import annotations

import base64
import ipaddress
from contextlib import suppress
from urllib.parse import SplitResult, unquote, urlsplit
from urllib.request import getproxies_environment


def _matches_host(entry: str, host: str) -> bool:
    """Return whether an entry of NO_PROXY names host. urllib does not know address ranges."""
    with suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(entry, strict=False)
    domain = entry.lower().removeprefix("*.").lstrip(".")
    return entry == "*" or f".{host}".endswith(f".{domain}")


def find_proxy(url: SplitResult) -> SplitResult | None:
    """Return the proxy for url. An http URL never has one, which would see the token."""
    variables = getproxies_environment()
    entries = variables.get("no", "").replace(",", " ").split()
    is_excluded = any(_matches_host(entry, url.hostname or "") for entry in entries)
    if url.scheme != "https" or is_excluded or not (text := variables.get("https", "").strip()):
        return None
    with suppress(ValueError):
        proxy = urlsplit(text if "://" in text else f"http://{text}")
        if proxy.scheme == "http" and proxy.hostname and proxy.port != 0:
            return proxy
    # The value may contain a password.
    raise ValueError("HTTPS_PROXY is not of the form http://[USER:PASSWORD@]HOST:PORT")


def build_tunnel_headers(proxy: SplitResult) -> dict[str, str]:
    if proxy.username is None:
        return {}
    credentials = unquote(f"{proxy.username}:{proxy.password or ''}").encode()
    return {"Proxy-Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
