"""Gives each text of JSONTestSuite to guests in Go and JavaScript, and compares them with Go and Node.

Usage: json_suite.py CHECKOUT
"""

import pathlib
import sys
import unittest

from test_json import JsonComparison

TEXTS = [path.read_bytes() for path in sorted(pathlib.Path(sys.argv[1]).glob("test_*/*.json"))]


class JsonTestSuite(JsonComparison):
    def test_go(self):
        self.compare("go", TEXTS)

    def test_javascript(self):
        self.compare("js", TEXTS)


if __name__ == "__main__":
    if not TEXTS:
        print(f"Skipped: there is no checkout at {sys.argv[1]}.")
        sys.exit(77)
    unittest.main(argv=sys.argv[:1])
