"""A fork is not released while a job of its own may repeat the original's calls."""

from test_restore_choices import ChoiceTest


class ForkJobs(ChoiceTest):
    def test_a_fork_that_rests_amid_a_job_is_released_only_when_that_has_ended(self):
        self.assertEqual(self.fork_a_payroll(), ["1", "2"])
        self.cluster.run("calls", "shop", "--release")
        self.assertFalse(self.cluster.guest("shop")["awaits_review"])

    def test_so_is_its_continuation(self):
        self.assertEqual(self.fork_a_payroll(is_continued=True), ["1", "2"])

    def test_so_is_one_whose_overdue_step_makes_no_call(self):
        self.assertEqual(self.fork_a_payroll("--env=DAWDLES=1"), ["1", "2"])

    def test_so_is_one_whose_fastest_seat_makes_a_call_long_before_the_others(self):
        self.assertEqual(self.fork_a_payroll(late_hosts=("h1", "h2")), ["1", "2"])
