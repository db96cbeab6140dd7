"""tools/lint finds a planted mistake in each language, in a small project with this one's settings."""

import pathlib
import shutil
import subprocess
import tempfile
import unittest

ROOT = pathlib.Path(__file__).resolve().parents[2]
PROJECT = f"""
cmake_minimum_required(VERSION 3.25)
project(planted CXX)
include({ROOT}/cmake/Toolchain.cmake)
add_library(planted src/first.cpp src/second.cpp)
"""


class Planted(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.project = pathlib.Path(cls.enterClassContext(tempfile.TemporaryDirectory())).resolve()
        for folder in ("tools", "sdk/go", "sdk/rust"):
            shutil.copytree(ROOT / folder, cls.project / folder,
                            ignore=shutil.ignore_patterns("node_modules", "target", "__pycache__"))
        for name in (".clang-tidy", ".pylintrc", ".mypy.ini", ".rustfmt.toml", "tools/linters/node_modules"):
            (cls.project / name).symlink_to(ROOT / name)
        (cls.project / "CMakeLists.txt").write_text(PROJECT)
        (cls.project / "src").mkdir()
        (cls.project / "src/first.cpp").write_text("#include <cstdint>\n")
        (cls.project / "src/second.cpp").touch()
        for command in (["git", "init"], ["cmake", "-GNinja", "-Bbuild"]):
            subprocess.run(command, cwd=cls.project, check=True, capture_output=True)

    def lint(self, name, text):
        (self.project / name).write_text(text)
        return subprocess.run(["tools/lint", "src/first.cpp", name], cwd=self.project,
                              capture_output=True, text=True)

    def check(self, name, sound, *mistakes):
        """The sound text passes. A mistake is some of it, what replaces that, and the complaint."""
        done = self.lint(name, sound)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        self.assertIn("1 of clang-tidy", done.stdout)
        for old, new, complaint in mistakes:
            with self.subTest(complaint):
                done = self.lint(name, sound.replace(old, new))
                self.assertEqual(done.returncode, 1, done.stdout)
                self.assertIn(complaint, done.stdout)

    def test_a_null_dereference_in_the_second_source_of_a_batch(self):
        self.check("src/second.cpp", "int read(const int* at) { return at == nullptr ? 0 : *at; }\n",
                   ("==", "!=", "clang-analyzer-core.NullDereference"))

    def test_a_source_that_leans_on_its_neighbours_includes(self):
        self.check("src/second.cpp", "#include <cstdint>\nstd::int8_t small;\n",
                   ("#include <cstdint>", "", "compile-alone:"))

    def test_python(self):
        self.check("src/twice.py", "def twice(number: int) -> int:\n    return 2 * number\n",
                   ("def", "import os\ndef", "unused-import"), ("-> int", "-> str", "return-value"),
                   (" -> int", "", "no-untyped-def"))

    def test_shell(self):
        self.check("src/list.sh", '#!/bin/sh\nls "$1"\n', ('"', "", "SC2086"))

    def test_javascript(self):
        self.check("src/twice.js", "/** @param {number} n */\nexport const twice = (n) => 2 * n;\n",
                   ("export ", "", "no-unused-vars"), ("{number}", "{string}", "TS2363"),
                   ("@param {number} n", "", "TS7006"))

    def test_go(self):
        self.check("sdk/go/planted.go",
                   'package tercet\n\nimport "fmt"\n\nfunc planted() { fmt.Printf("%d", 1) }\n',
                   ("%d", "%s", "wrong type"), (", 1", ",1", "gofmt:"), (", 1", ", one", "undefined"))

    def test_rust(self):
        self.check("src/empty.rs", "pub fn is_blank(text: &str) -> bool {\n    text.is_empty()\n}\n",
                   (".is_empty()", ".len() == 0", "length comparison to zero"), ("    ", " ", "rustfmt:"))
