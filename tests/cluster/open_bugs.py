"""Marks the test of a bug that is still open. docs/known-issues.md lists these.

Such a test is expected to fail, so its suite passes while the bug is there, and fails once the bug is gone and the mark is not.
Only `demand` may fail in it. Any other failure means that the scene was not set, and fails the suite.
"""

import functools
import unittest


class BugShown(AssertionError):
    """The system did not do what it promises."""


def demand(condition, otherwise):
    """States the promise that the bug breaks. `otherwise` says what happened, with its figure."""
    if not condition:
        print(f"open bug: {otherwise}", flush=True)
        raise BugShown(otherwise)


def open_bug(test):
    def fail_with(error):
        raise error

    @functools.wraps(test)
    def marked(self):
        try:
            test(self)
        except BugShown:
            raise
        except Exception as error:
            # The mark would excuse this too. It does not excuse a failure in cleaning up.
            self.addCleanup(fail_with, error)
            raise

    return unittest.expectedFailure(marked)
