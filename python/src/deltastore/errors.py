"""One exception for each error code of the HTTP API, and two for the client's own failures."""

from __future__ import annotations

import json
import time
from collections.abc import Sequence
from email.utils import parsedate_to_datetime

from .records import Json, Lock, Version, parse_lock, parse_version


class DeltastoreError(Exception):
    """The base class. A save that raises any other than OutcomeUnknownError stored no version."""

    code = "unknown"
    # The delay that the Retry-After header of a gateway asks for.
    retry_after_s = 0.0


class InvalidPathError(DeltastoreError):
    code = "invalid_path"


class InvalidRequestError(DeltastoreError):
    code = "invalid_request"


class HashMismatchError(DeltastoreError):
    code = "hash_mismatch"


class UnauthenticatedError(DeltastoreError):
    code = "unauthenticated"


class ForbiddenError(DeltastoreError):
    code = "forbidden"


class NotFoundError(DeltastoreError):
    code = "not_found"


class MultipleHeadsError(DeltastoreError):
    code = "multiple_heads"

    def __init__(self, message: str, heads: Sequence[Version] = ()) -> None:
        super().__init__(message)
        self.heads = tuple(heads)


class LockedError(DeltastoreError):
    code = "locked"

    def __init__(self, message: str, locks: Sequence[Lock] = ()) -> None:
        super().__init__(message)
        self.locks = tuple(locks)


class PurgedError(DeltastoreError):
    """The content was erased on purpose, and cannot be read or saved again."""

    code = "purged"


class ContentLostError(DeltastoreError):
    """No site has the content of the version."""

    code = "content_lost"


class ForkedError(DeltastoreError):
    """This user has used a second cluster with the same past; the message names the remedy."""

    code = "forked"


class CursorExpiredError(DeltastoreError):
    code = "cursor_expired"


class TooLargeError(DeltastoreError):
    code = "too_large"


class UnknownParentError(DeltastoreError):
    code = "unknown_parent"


class InsufficientSitesError(DeltastoreError):
    code = "insufficient_sites"


class UnavailableError(DeltastoreError):
    code = "unavailable"


class ReceiptExpiredError(DeltastoreError):
    code = "receipt_expired"


class OverloadedError(DeltastoreError):
    code = "overloaded"


class OutcomeUnknownError(DeltastoreError):
    """The save may have been stored. Repeat it with idempotency_key until it succeeds."""

    code = "outcome_unknown"

    def __init__(self, message: str, idempotency_key: str | None = None) -> None:
        super().__init__(message)
        self.idempotency_key = idempotency_key


class InsufficientStorageError(DeltastoreError):
    code = "insufficient_storage"


class TransportError(DeltastoreError):
    """No node gave a complete reply."""

    code = "transport"


class FileChangedError(DeltastoreError):
    """The local file changed while it was read."""

    code = "file_changed"


_ERROR_CLASSES = {error_class.code: error_class for error_class in DeltastoreError.__subclasses__()}


def convert_reply(reply: Json) -> DeltastoreError:
    code, message = reply["error"], reply["message"]
    if code == MultipleHeadsError.code:
        return MultipleHeadsError(message, list(map(parse_version, reply.get("heads", []))))
    if code == LockedError.code:
        return LockedError(message, list(map(parse_lock, reply.get("locks", []))))
    return _ERROR_CLASSES.get(code, DeltastoreError)(message)


def parse_error(status: int, body: bytes, retry_after: str = "") -> DeltastoreError:
    """Return the exception for an error response. A node's own retry_after is a constant."""
    try:
        return convert_reply(json.loads(body))
    except (ValueError, KeyError, TypeError):
        error = _convert_bare_status(status)
        error.retry_after_s = _parse_retry_after(retry_after.strip())
        return error


def _parse_retry_after(text: str) -> float:
    """Return the delay of a number of seconds or an HTTP date, or else zero."""
    try:
        return (
            float(text) if text.isdigit() else parsedate_to_datetime(text).timestamp() - time.time()
        )
    except (ValueError, TypeError, OverflowError):
        return 0.0


def _convert_bare_status(status: int) -> DeltastoreError:
    """Return the exception for a response of a gateway, or of a node's HTTP parser."""
    if status in (413, 414, 431):
        return TooLargeError(f"{status=}: the body, message or path exceeds a limit of the server")
    if status in (408, 429):
        return OverloadedError(f"{status=}; retry later")
    # With a status of 500 or more, a gateway may have forwarded the request before it failed.
    error_class = TransportError if status >= 500 else DeltastoreError
    return error_class(f"{status=} without a deltastore error; check the URL")
