"""How a test says that it shows an open bug."""

import pytest


class BugShown(Exception):
    """The product broke its promise. Any other exception means that the test never got as far as asking."""


class WrongReason(Exception):
    """A simulated case failed, and not by its bug. No machine can cause that."""


def promised(kept, otherwise):
    """The assertion that an open bug breaks. Everything else in a test uses `assert`."""
    if not kept:
        raise BugShown(otherwise)


def known(bug, seconds, strict=False):
    """`bug` is the id in journal/bugs, or a few words if it has none. `seconds` is about how long the test takes, so
    that long ones start first.

    `strict` is for a simulated test, which shows its bug every time, on a quiet machine or a busy one.
    """
    def mark(test):
        if strict:
            test = pytest.mark.simulated(test)
        return pytest.mark.xfail(reason=bug, raises=BugShown, strict=strict)(pytest.mark.takes(seconds)(test))

    return mark
