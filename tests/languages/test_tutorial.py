"""The tutorial, in the languages that `make test` has no toolchain for."""

import pathlib
import subprocess
import sys
import unittest

from harness import BUILD

TUTORIAL = pathlib.Path(__file__).parents[1] / "tenant/tutorial.py"


class Tutorial(unittest.TestCase):
    def follow(self, language):
        done = subprocess.run([sys.executable, TUTORIAL, BUILD, language], capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_rust(self):
        self.follow("rust")

    def test_go(self):
        self.follow("go")

    def test_javascript(self):
        self.follow("js")
