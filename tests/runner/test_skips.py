"""tools/report-skips, on what the real CTest writes."""

import pathlib
import subprocess
import tempfile
import unittest

TOOL = pathlib.Path(__file__).resolve().parents[2] / "tools/report-skips"
SUITES = """
add_test(runs true)
add_test(by_status sh -c "echo 'Skipped: no folder.'; exit 77")
set_tests_properties(by_status PROPERTIES SKIP_RETURN_CODE 77)
add_test(by_output echo "test_it ... skipped 'no source'")
set_tests_properties(by_output PROPERTIES SKIP_REGULAR_EXPRESSION skipped)
"""


def report(suites, *flags):
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "CTestTestfile.cmake").write_text(SUITES, encoding="utf-8")
        subprocess.run(["ctest", "-R", suites, "--output-junit", "tests.xml"], cwd=folder,
                       capture_output=True, check=True)
        return subprocess.run([TOOL, f"{folder}/tests.xml", *flags], capture_output=True, text=True,
                              check=False)


class Skips(unittest.TestCase):
    def test_each_is_named_with_its_reason(self):
        done = report(".")
        self.assertEqual(done.returncode, 0)
        for words in ("2 of 3 suites were SKIPPED", "by_status: no folder.", "by_output: no source"):
            self.assertIn(words, done.stdout)

    def test_nothing_is_said_if_all_ran(self):
        done = report("runs", "--only")
        self.assertEqual((done.returncode, done.stdout), (0, ""))

    def test_one_that_is_not_allowed_fails_the_run(self):
        self.assertEqual(report(".", "--only", "by_status", "by_output").returncode, 0)
        self.assertIn("by_output must not", report(".", "--only", "by_status").stderr)
        self.assertEqual(report(".", "--only").returncode, 1)
