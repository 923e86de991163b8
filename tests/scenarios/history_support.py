"""Functions that the reproductions of this directory share."""

import sys
import traceback
import uuid


class SetupError(Exception):
    """A step failed that is no part of the behaviour under test."""


def create_key_header():
    return {"Idempotency-Key": uuid.uuid4().hex}


def require_status(reply, *expected_statuses):
    """Returns the body of `reply`, a (status, body) pair, or raises SetupError."""
    status, body = reply
    if status not in expected_statuses:
        raise SetupError(
            f"status={status} is not in expected_statuses={expected_statuses}: body={body!r:.300}"
        )
    return body


def run_reproduction(has_violation):
    """Exits with 1 if `has_violation(is_control)` is true, with 0 if it is false, and with 2 if it raises."""
    try:
        is_violated = has_violation("--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("VIOLATION" if is_violated else "OK")
    sys.exit(int(is_violated))
