"""Exit statuses and request helpers for the reproductions in this directory."""

import os
import sys
import time
import traceback

IS_CONTROL = "--control" in sys.argv


def require_reply(cluster, method, path, body=None, timeout_s=40, **keywords):
    """Repeats the request with one idempotency key after 503 or 504, and returns the body of its 2xx reply."""
    deadline, headers = time.time() + timeout_s, {"Idempotency-Key": os.urandom(8).hex()}
    while True:
        status, reply = cluster.send_request(method, path, body, headers=headers, **keywords)
        if status < 300:
            return reply
        if status not in (503, 504) or time.time() > deadline:
            raise RuntimeError(f"{method} {path}: status={status} reply={reply}")
        time.sleep(0.2)


def run_reproduction(find_violations):
    """Exits with 1 if `find_violations` yields a violation, with 2 if it raises, and otherwise with 0."""
    try:
        violations = list(find_violations())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("BUG:", violation)
    sys.exit(1 if violations else 0)
