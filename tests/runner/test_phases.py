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
# Each leaves the number of those that were running as it ended.
CROWD = "".join(f"""
add_test(crowd{number} sh -c "touch {number}.on; sleep 2; ls *.on | wc -l >>counts; rm {number}.on")
""" for number in range(8))
# The first test makes it seem that a hypervisor has taken half of the CPU.
THEFT = """
add_test(theft sh -c "echo cpu 100 0 0 0 0 0 0 100 >new; mv new stat")
set_tests_properties(theft PROPERTIES LABELS fuzz)
"""
LONG = """
add_test(long sh -c "sleep 1; touch over")
set_tests_properties(long PROPERTIES LABELS compute)
add_test(after_long test -e over)
set_tests_properties(after_long PROPERTIES LABELS quiet)
"""
REPORTING = """
add_test(unit.clean true)
add_test(unit.reports sh -c [[path=${ASAN_OPTIONS#log_path=}; echo leak >"${path%%:*}.1"]])
add_test(cluster.too_slow false)
"""


class Phases(unittest.TestCase):
    def run_tests(self, plain, sanitized="", flags=()):
        self.folder = folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        for build, tests in (("build", plain), ("build-asan", sanitized)):
            (folder / build).mkdir()
            (folder / build / "CTestTestfile.cmake").write_text(tests)
        (folder / "build/stat").write_text("cpu 0 0 0 0 0 0 0 0\n")
        done = subprocess.run([TOOL, "build", "--cores=16", "--statistics=build/stat", *flags, "--sanitized", "build-asan"],
                              cwd=folder, capture_output=True, text=True)
        self.assertNotIn("Traceback", done.stderr)
        return done.returncode, done.stdout.splitlines()

    def test_they_run_in_order_and_each_test_keeps_its_properties(self):
        status, lines = self.run_tests(SOUND)
        self.assertEqual((status, lines[-1]), (0, "4 passed, 0 failed, 2 skipped"))

    def test_quiet_tests_wait_for_all_the_others(self):
        status, lines = self.run_tests(SOUND + LONG)
        self.assertEqual((status, lines[-1]), (0, "6 passed, 0 failed, 2 skipped"))

    def most_at_once(self, tests, *flags):
        self.assertEqual(self.run_tests(tests, flags=flags)[0], 0)
        return max(map(int, (self.folder / "build/counts").read_text().split()))

    def test_each_cluster_has_four_cores(self):
        self.assertLessEqual(self.most_at_once(CROWD), 4)

    def test_half_as_many_start_while_cpu_is_stolen(self):
        self.assertLessEqual(self.most_at_once(THEFT + CROWD[:len(CROWD) // 2]), 2)

    def test_a_run_that_is_late_starts_more_whatever_is_stolen(self):
        meeting = "".join(f"""
add_test(meet{number} sh -c "touch {number}.here; until test `ls *.here | wc -l` = 8; do sleep 0.1; done")
set_tests_properties(meet{number} PROPERTIES TIMEOUT 60)
""" for number in range(8))
        self.assertEqual(self.run_tests(THEFT + meeting, flags=["--hurry-after=0"])[0], 0)

    def test_a_failure_is_listed_with_the_cpu_that_was_stolen(self):
        _, lines = self.run_tests(THEFT.replace("mv new stat", "mv new stat; false"))
        self.assertIn("FAILED: theft, while 50% of the CPU was stolen", lines)

    def test_each_run_of_a_repeated_test_counts(self):
        status, lines = self.run_tests('add_test(once mkdir made)', flags=["--runs=3"])
        self.assertEqual((status, lines[-1]), (1, "1 passed, 2 failed, 0 skipped"))

    def test_a_failure_stops_no_later_phase_and_is_listed_with_its_command(self):
        status, lines = self.run_tests(SOUND + BROKEN)
        self.assertEqual((status, lines[-1]), (1, "4 passed, 3 failed, 2 skipped"))
        for name in ("early", "unbuilt", "mended_bug"):
            self.assertIn(f"    ctest --test-dir build --output-on-failure -R '^{name}$'", lines)

    def test_a_sanitizers_report_fails_the_test_that_caused_it(self):
        status, lines = self.run_tests(SOUND, REPORTING)
        self.assertEqual((status, lines[-1]), (1, "5 passed, 1 failed, 2 skipped"))
        self.assertIn("FAILED: asan/unit.reports, while 0% of the CPU was stolen", lines)
