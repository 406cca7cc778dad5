"""What a test needs of its machine."""

import os

import pytest


def need(present, what):
    """Skips the test if the machine lacks something. In CI, where a skip would go unseen, it fails the test."""
    if not present:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(f"this test needs {what}")
