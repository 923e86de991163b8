"""Expected failures with data of release 0.3.0. Only the last assertion of each may fail."""

from contextlib import contextmanager

import pytest
from conftest import RELEASE_VERSION

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.0", reason="one release shows these bugs")


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@contextmanager
def open_setup(request):
    """Yield the fixture `release`. An AssertionError in it or in the block becomes a RuntimeError."""
    try:
        yield request.getfixturevalue("release")
    except AssertionError as error:
        raise RuntimeError(f"the set-up failed: {error}") from error
