"""HTTP requests with retries over the nodes of one site."""

from __future__ import annotations

import http.client
import ipaddress
import json
import random
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from typing import Any, TypeVar
from urllib.parse import SplitResult, quote, urlencode, urlsplit

from . import errors
from ._certificates import create_tls_context
from ._forks import HEADER_NAME as FORK_HEADER_NAME
from ._forks import Forks
from ._proxy import build_tunnel_headers, find_proxy
from .records import Json

Result = TypeVar("Result")

NETWORK_ERRORS = (OSError, http.client.HTTPException)
_UNKNOWN_OUTCOME_ERRORS = (errors.OutcomeUnknownError, errors.TransportError)
_TRANSIENT_ERRORS = (
    errors.InsufficientSitesError,
    errors.OverloadedError,
    errors.UnavailableError,
    *_UNKNOWN_OUTCOME_ERRORS,
)
_BACKOFF_MIN_S = 0.02
_BACKOFF_MAX_S = 1.0
# After the last byte of a save, the node sends the content to another site at least this fast.
_WAN_BYTES_PER_S_MIN = 256 << 10
_SLICE_BYTES = 64 << 10


class _ConnectError(errors.TransportError):
    """The request was not sent."""


def build_target(resource: str, path: str | None = None, /, **query: Any) -> str:
    """Return a request target. A list repeats its parameter, and None omits it."""
    target = f"/v1/{resource}" if path is None else f"/v1/{resource}/{quote(path)}"
    parameters = {name: value for name, value in query.items() if value is not None}
    return f"{target}?{urlencode(parameters, doseq=True)}"


def _slice_body(body: bytes | Iterable[bytes]) -> Iterator[bytes]:
    """Yield body in short slices, because a socket's timeout limits a whole call of sendall."""
    for chunk in [body] if isinstance(body, bytes) else body:
        for offset in range(0, len(chunk), _SLICE_BYTES):
            yield chunk[offset : offset + _SLICE_BYTES]


def _parse_url(text: str) -> SplitResult:
    url = urlsplit(text.strip().rstrip("/"))
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError(f"url={text!r} is not a base URL such as https://node1.example.com:7400")
    is_loopback = url.hostname == "localhost"
    with suppress(ValueError):
        is_loopback = ipaddress.ip_address(url.hostname).is_loopback
    if url.scheme == "http" and not is_loopback:
        raise ValueError(f"url={text!r} would send the token unencrypted; use https")
    return url


class Transport:
    """Each request has a connection of its own, so threads may share an instance."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_pem: str | None,
        timeout_s: float,
        retry_timeout_s: float,
    ) -> None:
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token contains a character that is not printable ASCII")
        self._urls = [_parse_url(url) for url in urls]
        self._proxies = {url: find_proxy(url) for url in self._urls}
        self._url_index = 0
        self._forks = Forks()
        self._headers = {"Authorization": f"Bearer {token}", "Connection": "close"}
        uses_tls = any(url.scheme == "https" for url in self._urls)
        self._tls_context = create_tls_context(ca_pem) if uses_tls else None
        self._timeout_s = timeout_s
        self._retry_timeout_s = retry_timeout_s

    def _create_connection(self, url: SplitResult) -> http.client.HTTPConnection:
        timeout_s, context = self._timeout_s, self._tls_context
        if url.scheme == "http":
            return http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        if (proxy := self._proxies[url]) is None:
            return http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=context)
        connection = http.client.HTTPSConnection(
            proxy.hostname or "", proxy.port or 80, timeout=timeout_s, context=context
        )
        connection.set_tunnel(url.netloc, None, {"Host": url.netloc, **build_tunnel_headers(proxy)})
        return connection

    def _connect(self, url: SplitResult) -> http.client.HTTPConnection:
        connection = self._create_connection(url)
        try:
            connection.connect()
        except NETWORK_ERRORS as error:
            connection.close()
            route = " through HTTPS_PROXY" if self._proxies[url] else ""
            raise _ConnectError(f"cannot connect to url={url.geturl()}{route}: {error}") from error
        return connection

    def send_once(
        self,
        method: str,
        target: str,
        body: bytes | Iterable[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        work_bytes: int = 0,
    ) -> http.client.HTTPResponse:
        """Return the successful response of the current node; the caller closes it.

        The node gets the time to transfer body and work_bytes to another site.
        """
        url, all_headers = self._urls[self._url_index], {**self._headers, **(headers or {})}
        all_headers.update(self._forks.build_headers())
        if isinstance(body, bytes):
            all_headers["Content-Length"] = str(len(body))
        body = None if body is None else _slice_body(body)
        connection = self._connect(url)
        try:
            # A node that refuses a request may reply, and close, before it has read the body.
            with suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, url.path + target, body, all_headers)
            work_bytes += int(all_headers.get("Content-Length", 0))
            connection.sock.settimeout(self._timeout_s + work_bytes / _WAN_BYTES_PER_S_MIN)
            # The response keeps the socket open through its own file object.
            with closing(connection.sock) as sock:
                response = connection.getresponse()
                sock.settimeout(self._timeout_s)
            if response.status >= 300:
                with response:
                    error = errors.parse_error(
                        response.status, response.read(), response.getheader("Retry-After", "")
                    )
                raise self._forks.add_remedy(error)
            self._forks.record_id(response.getheader(FORK_HEADER_NAME, ""))
            return response
        except BaseException:
            connection.close()
            raise

    def send_for_json(
        self,
        method: str,
        target: str,
        body: bytes | Iterable[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        work_bytes: int = 0,
    ) -> Json:
        with self.send_once(method, target, body, headers, work_bytes) as response:
            try:
                return dict(json.loads(response.read()))
            except (ValueError, TypeError) as error:
                raise errors.TransportError(f"the reply is not JSON: {error}") from error

    def _is_node_running(self) -> bool:
        try:
            self.send_once("GET", "/healthz").close()
        except (errors.DeltastoreError, *NETWORK_ERRORS):
            return False
        return True

    def run_attempts(
        self,
        attempt: Callable[[], Result],
        key: str | None = None,
        extend_timeout: Callable[[], bool] | None = None,
    ) -> Result:
        """Repeat attempt at one node after another. A key marks it as a save.

        After a timeout at a running node, extend_timeout returns whether later attempts wait longer.
        """
        deadline_s, backoff_s, is_unknown = None, _BACKOFF_MIN_S, False
        full_disk_count, untried_count = 0, len(self._urls)
        retry_times_s = [0.0] * len(self._urls)
        while True:
            url_index = self._url_index
            try:
                return attempt()
            except errors.DeltastoreError as cause:
                error = cause
            except NETWORK_ERRORS as cause:
                error = errors.TransportError(f"url={self._urls[url_index].geturl()}: {cause!r}")
                is_timeout = isinstance(cause, TimeoutError)
                if is_timeout and extend_timeout and self._is_node_running() and extend_timeout():
                    deadline_s, untried_count = None, max(untried_count, 2)
            was_sent = not isinstance(error, _ConnectError)
            is_unknown |= was_sent and isinstance(error, _UNKNOWN_OUTCOME_ERRORS)
            deadline_s = deadline_s or time.monotonic() + self._retry_timeout_s
            is_transient = isinstance(error, _TRANSIENT_ERRORS)
            if isinstance(error, errors.InsufficientStorageError):
                # Another node may have space to spool the body.
                full_disk_count += 1
                is_transient = full_disk_count < len(self._urls)
            # A few silent nodes must not use up the time in which another one would answer.
            untried_count -= 1
            has_other_node = untried_count > 0 and isinstance(error, errors.TransportError)
            if not is_transient or (time.monotonic() > deadline_s and not has_other_node):
                if key is None or not is_unknown:
                    raise error
                message = f"the save may have been stored; repeat it with idempotency_key={key!r}"
                raise errors.OutcomeUnknownError(f"{message} ({error})", key) from error
            # A Retry-After beyond the retry timeout would leave no time for another attempt.
            now_s, url_count = time.monotonic(), len(self._urls)
            retry_times_s[url_index] = now_s + min(error.retry_after_s, self._retry_timeout_s / 2)
            next_indexes = [(url_index + 1 + step) % url_count for step in range(url_count)]
            self._url_index = min(next_indexes, key=lambda index: max(retry_times_s[index], now_s))
            delay_s = retry_times_s[self._url_index] - now_s
            time.sleep(max(delay_s, backoff_s * random.uniform(0.5, 1.0)))
            backoff_s = min(2 * backoff_s, _BACKOFF_MAX_S)

    def request_json(
        self,
        method: str,
        target: str,
        create_body: Callable[[], bytes | Iterable[bytes] | None] = lambda: None,
        headers: Mapping[str, str] | None = None,
        work_bytes: int = 0,
    ) -> Json:
        return self.run_attempts(
            lambda: self.send_for_json(method, target, create_body(), headers, work_bytes),
            (headers or {}).get("Idempotency-Key"),
        )

    def request_save(
        self,
        method: str,
        target: str,
        create_body: Callable[[], bytes | Iterable[bytes] | None],
        headers: Mapping[str, str],
        force: bool,
        work_bytes: int = 0,
    ) -> Json:
        """Like request_json. Only force passes a lock, also in a retry."""
        if (key := headers["Idempotency-Key"]).isspace():
            raise ValueError(f"idempotency_key={key!r} is blank")
        suffix = "&force=true" if force else ""
        return self.request_json(method, target + suffix, create_body, headers, work_bytes)
