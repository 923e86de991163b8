"""Which errors make the client try another node."""

import pytest

from deltastore import InsufficientStorageError, LockedError, OutcomeUnknownError, TransportError
from deltastore._transport import Transport


def test_full_disk_is_final_only_at_the_last_node():
    transport = Transport(["https://a1.test", "https://a2.test"], "token", None, 1, 30)
    full_flags = iter([True, False, True, True])

    def attempt_save():
        if next(full_flags):
            raise InsufficientStorageError("the disk is full")
        return "saved"

    assert transport.run_attempts(attempt_save) == "saved"
    with pytest.raises(InsufficientStorageError):
        transport.run_attempts(attempt_save)
    assert list(full_flags) == []


@pytest.mark.parametrize("failure", [OutcomeUnknownError("504", "k"), TransportError("timeout")])
def test_retry_is_never_forced(monkeypatch, failure):
    transport = Transport(["https://a1.test"], "token", None, 1, 30)
    failures = []

    def send_to_locked_file(method, target, *_):
        if failures:
            raise failures.pop()
        if "force=true" not in target:
            raise LockedError("locked")
        return {}

    def save_file():
        return transport.request_save("PUT", "/f?", lambda: None, {"Idempotency-Key": "k"}, False)

    monkeypatch.setattr(transport, "send_for_json", send_to_locked_file)
    failures.append(failure)
    # The first attempt may have passed the check before the lock was taken.
    with pytest.raises(OutcomeUnknownError) as unknown:
        save_file()
    assert isinstance(unknown.value.__cause__, LockedError)
    with pytest.raises(LockedError):
        save_file()


def test_silent_nodes_do_not_end_the_retries_before_the_last_node():
    transport = Transport([f"https://a{index}.test" for index in range(3)], "token", None, 1, 0)
    silent_flags = iter([True, True, False, True, True, True])

    def attempt_read():
        if next(silent_flags):
            raise TimeoutError
        return "content"

    assert transport.run_attempts(attempt_read) == "content"
    with pytest.raises(TransportError):
        transport.run_attempts(attempt_read)
    assert list(silent_flags) == []
