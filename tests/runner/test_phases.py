"""tools/run-tests, on the real CTest."""

import pathlib
import subprocess
import tempfile
import unittest

TOOL = pathlib.Path(__file__).resolve().parents[2] / "tools/run-tests"
SOUND = """
add_test(last test -e first -a -e second)
set_tests_properties(last PROPERTIES LABELS quiet)
add_test(second touch second)
add_test(first sh -c [[touch "$NAME"]])
set_tests_properties(first PROPERTIES LABELS compute ENVIRONMENT "OTHER=1;NAME=first")
add_test(open_bug sh -c "echo FAILED as ever; false")
set_tests_properties(open_bug PROPERTIES PASS_REGULAR_EXPRESSION "FAILED.*ever")
add_test(by_status sh -c "exit 77")
set_tests_properties(by_status PROPERTIES SKIP_RETURN_CODE 77)
add_test(by_output echo skipped)
set_tests_properties(by_output PROPERTIES SKIP_REGULAR_EXPRESSION skipped)
"""
BROKEN = """
add_test(early false)
set_tests_properties(early PROPERTIES LABELS compute)
add_test(unbuilt ./absent)
add_test(mended_bug true)
set_tests_properties(mended_bug PROPERTIES PASS_REGULAR_EXPRESSION FAILED)
"""
TOGETHER = """
add_test(long sh -c "touch begun; until test -e met; do sleep 0.1; done; sleep 1; chrt -p $$ | grep IDLE >over")
set_tests_properties(long PROPERTIES LABELS compute TIMEOUT 60)
add_test(beside sh -c "until test -e begun; do sleep 0.1; done; touch met")
set_tests_properties(beside PROPERTIES TIMEOUT 60)
add_test(after_long test -s over)
set_tests_properties(after_long PROPERTIES LABELS quiet)
"""
REPORTING = """
add_test(unit.clean true)
add_test(unit.reports sh -c [[path=${ASAN_OPTIONS#log_path=}; echo leak >"${path%%:*}.1"]])
add_test(cluster.too_slow false)
"""


class Phases(unittest.TestCase):
    def run_tests(self, plain, sanitized=""):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        for build, tests in (("build", plain), ("build-asan", sanitized)):
            (folder / build).mkdir()
            (folder / build / "CTestTestfile.cmake").write_text(tests)
        done = subprocess.run([TOOL, "build", "--cores=8", "--sanitized", "build-asan"], cwd=folder,
                              capture_output=True, text=True)
        self.assertNotIn("Traceback", done.stderr)
        return done.returncode, done.stdout.splitlines()

    def test_they_run_in_order_and_each_test_keeps_its_properties(self):
        status, lines = self.run_tests(SOUND)
        self.assertEqual((status, lines[-1]), (0, "4 passed, 0 failed, 2 skipped"))

    def test_computing_yields_to_the_clusters_beside_it_and_ends_before_the_quiet_tests(self):
        status, lines = self.run_tests(SOUND + TOGETHER)
        self.assertEqual((status, lines[-1]), (0, "7 passed, 0 failed, 2 skipped"))

    def test_a_failure_stops_no_later_phase_and_is_listed_with_its_command(self):
        status, lines = self.run_tests(SOUND + BROKEN)
        self.assertEqual((status, lines[-1]), (1, "4 passed, 3 failed, 2 skipped"))
        for name in ("early", "unbuilt", "mended_bug"):
            self.assertIn(f"    ctest --test-dir build --output-on-failure -R '^{name}$'", lines)

    def test_a_sanitizers_report_fails_the_test_that_caused_it(self):
        status, lines = self.run_tests(SOUND, REPORTING)
        self.assertEqual((status, lines[-1]), (1, "5 passed, 1 failed, 2 skipped"))
        self.assertIn("FAILED: asan/unit.reports", lines)
