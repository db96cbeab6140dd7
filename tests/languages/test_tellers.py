"""No payment is lost to a transaction that waits, to an upgrade or to garbage."""

import re
import signal
import time
from concurrent.futures import wait

from harness import BUILD, Outside, request, wait_until
from teller_scene import TellerScene


class HeldGets(Outside.Handler):
    def do_GET(self):
        self.headers["Content-Length"] = "0"
        self.do_POST()


class Tellers(TellerScene):
    def scan_while_the_clock_stands(self, guest):
        self.serve(guest)
        self.ask("/mark-all")

        def keep_busy():
            while not self.bank.answering.is_set():
                self.ask("/booked")

        def pause():
            self.pool.submit(self.ask, "/charge")
            wait_until("the bank is asked", lambda: self.charges)
            self.cluster.send(signal.SIGSTOP, "h1", "h2")
            time.sleep(1)
            self.cluster.send(signal.SIGCONT, "h1", "h2")
            self.ask("/booked")
            return re.search(r"marked: \w+|panic", self.cluster.run("logs", "shop").stdout)
        # An idle guest would skip the pause.
        client = self.pool.submit(keep_busy)
        outcome = wait_until("the scan has run", pause)[0]
        self.bank.answering.set()
        client.result()
        self.assertEqual(outcome, "marked: true")

    def test_a_scan_in_go_outlives_a_pause(self):
        self.scan_while_the_clock_stands("teller-go")

    def test_a_scan_in_javascript_outlives_a_pause(self):
        self.scan_while_the_clock_stands("teller")

    def test_nothing_leaves_from_an_open_go_transaction(self):
        self.serve("teller-go")
        self.bank.answering.set()
        self.assertEqual(self.ask("/flush-inside").status, 502)
        self.assertIn(b"a transaction must end before a call", self.ask("/call-inside").body)
        self.assertEqual((self.charges, self.ask("/booked").body), ([], b""))

    def test_a_go_transaction_that_waits_for_a_mutex_loses_nothing_to_an_upgrade(self):
        self.serve("teller-go", "--restart-on-crash")
        self.bank.RequestHandlerClass = HeldGets
        self.ask("/book")
        self.pool.submit(self.ask, "/look-under-a-mutex")
        wait_until("the bank is asked", lambda: self.charges)
        waiting = self.begin_waiting("/wait-inside-for-a-mutex")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "did not finish")
        later = [self.pool.submit(self.ask, "/book") for _ in range(2)]
        self.bank.answering.set()
        self.assertEqual([each.result().status for each in (waiting, *later)], [200] * 3)
        self.upgrade("--time-limit=60s")
        self.assertEqual(self.ask("/booked").body, b"++++")

    def test_an_upgrade_does_not_drop_the_result_of_a_charge_that_follows_a_reply(self):
        self.serve("teller-go")
        self.ask("/book")
        self.ask("/settle")
        wait_until("the bank is asked", lambda: self.charges)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "did not finish")
        self.bank.answering.set()
        self.upgrade("--time-limit=60s", "--discard-memory")
        self.assertEqual((len(self.charges), self.ask("/booked").body), (2, b"++"))

    def test_a_save_in_go_does_not_drop_the_result_of_a_charge(self):
        self.serve("teller-go", "--env=SAVES=1")
        self.ask("/book")
        self.ask("/settle")
        wait_until("the bank is asked", lambda: self.charges)
        self.assertRefused(self.upgrade("--time-limit=1s", "--discard-memory", check=False), "as it saved")
        self.bank.answering.set()
        wait_until("it is booked", lambda: self.ask("/booked").body == b"++")

    def test_an_upgrade_waits_for_a_go_call_that_waits_for_a_transaction(self):
        self.serve("teller-go")
        self.ask("/settle-beside")
        wait_until("the bank is asked", lambda: self.charges)
        upgrade = self.pool.submit(self.upgrade, "--time-limit=60s", "--discard-memory")
        wait_until("requests wait", lambda: wait([self.pool.submit(self.ask, "/booked")], 1).not_done)
        self.bank.answering.set()
        upgrade.result()
        self.assertEqual(self.ask("/booked").body, b"++")

    def test_an_upgrade_waits_for_a_promise_of_wait_until(self):
        self.serve("teller")
        self.ask("/later")
        self.assertRefused(self.upgrade("--time-limit=1s", "--discard-memory", check=False), "did not finish")
        self.ask("/book")
        self.upgrade("--discard-memory")
        self.assertEqual(self.ask("/booked").body, b"++")

    def test_a_file_is_no_word_that_memory_may_go(self):
        self.serve("teller-go")
        self.ask("/log")
        self.assertRefused(self.upgrade(check=False), "--discard-memory")
        self.upgrade("--restart-on-crash")

    def test_one_key_in_the_store_is_no_word_that_memory_may_go(self):
        self.serve("teller-go")
        self.ask("/book")
        self.ask("/remember")
        self.assertRefused(self.upgrade(check=False), "--discard-memory")
        self.assertEqual(self.ask("/remember").body, b"2")

    def upgrade_amid_unmarked_work(self, guest):
        self.serve(guest, "--restart-on-crash", "--env=CALLS=123456")
        self.bank.answering.set()
        self.ask("/book")
        self.ask("/unmarked")
        self.upgrade("--time-limit=1s", "--discard-memory")
        self.ask("/unmarked")
        self.assertRefused(self.upgrade("--env=V=3", "--time-limit=1s", check=False), "has yet to end")
        self.ask("/book")
        self.upgrade("--env=V=3", "--time-limit=60s")
        self.assertEqual(self.ask("/booked").body, b"+++")

    def test_an_upgrade_waits_for_unmarked_work_in_go(self):
        self.upgrade_amid_unmarked_work("teller-go")

    def test_an_upgrade_waits_for_unmarked_work_in_javascript(self):
        self.upgrade_amid_unmarked_work("teller")

    def test_an_upgrade_waits_for_after_func(self):
        self.serve("teller-go", "--restart-on-crash", "--env=BY_SERVE=1")
        self.ask("/book-after-a-while")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "has yet to end")
        self.ask("/book")
        self.upgrade("--time-limit=60s")
        self.assertEqual(self.ask("/booked").body, b"++")

    def upgrade_beside_a_ticker(self, guest):
        self.serve(guest, "--restart-on-crash", "--env=TICKS=1")
        self.ask("/book")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "ticker")
        self.assertEqual(self.ask("/book").status, 200)
        self.upgrade("--time-limit=1s", "--discard-memory")

    def test_an_upgrade_beside_a_ticker_in_go_needs_the_tenants_word(self):
        self.upgrade_beside_a_ticker("teller-go")

    def test_an_upgrade_beside_a_ticker_in_javascript_needs_the_tenants_word(self):
        self.upgrade_beside_a_ticker("teller")

    def test_an_interval_beside_a_save_and_an_abort_signal_hold_up_no_upgrade(self):
        self.serve("teller", "--restart-on-crash", "--env=SAVES=1", "--env=TICKS=1", "--env=CALLS=1")
        self.bank.answering.set()
        for path in ("/book", "/book", "/unmarked"):
            self.ask(path)
        self.upgrade()
        self.assertEqual(self.ask("/booked").body, b"+++")

    def test_the_timeouts_of_a_go_server_hold_up_no_upgrade(self):
        self.serve("teller-go", "--restart-on-crash")
        self.ask("/book")
        self.upgrade("--time-limit=1s")

    def test_go_takes_requests_beside_workers_that_a_timer_began_after_a_refused_upgrade(self):
        self.serve("teller-go", "--restart-on-crash", "--mips=100")
        self.ask("/churn-later")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "did not finish")
        wait_until("they have begun", lambda: "churning" in self.cluster.run("logs", "shop").stdout)
        self.assertEqual(self.ask("/book").status, 200)

    def test_a_lock_that_is_no_mutex_holds_though_overlap_is_given(self):
        self.serve("teller-go", "--overlap")
        self.ask("/book")
        first = self.pool.submit(self.ask, "/charge-once")
        wait_until("the bank is asked", lambda: self.charges)
        refused = self.upgrade("--overlap", "--time-limit=1s", check=False)
        self.assertRefused(refused, "did not finish")
        self.assertIn("--overlap is obsolete", refused.stderr)
        second = self.pool.submit(self.ask, "/charge-once")
        wait_until("both orders are taken", lambda: self.cluster.run("logs", "shop").stdout.count("ordered") == 2)
        self.bank.answering.set()
        wait([first, second])
        self.assertEqual(len(self.charges), 1)
        self.upgrade()

    def test_an_upgrade_awaits_work_that_is_queued_for_a_job_of_the_start(self):
        self.serve("teller-go", "--restart-on-crash", "--env=HAS_A_WORKER=1")
        self.ask("/book")
        self.upgrade()
        self.ask("/queue")
        self.assertRefused(self.upgrade("--env=V=3", check=False), "has yet to end")

    def test_charged_requests_that_await_a_stored_timer_are_answered_in_an_upgrade(self):
        self.serve("teller-go", "--overlap", "--env=GATHERS=1")
        self.ask("/booked")
        url = f"{self.cluster.nodes['g1']['url']}/g/shop/charge-and-gather"
        payments = [self.pool.submit(request, "POST", url) for _ in range(5)]
        wait_until("the bank is asked", lambda: len(self.charges) == 5)
        upgrade = self.pool.submit(self.upgrade, "--time-limit=60s")
        wait_until("requests wait", lambda: wait([self.pool.submit(self.ask, "/booked")], 1).not_done)
        self.bank.answering.set()
        self.assertEqual([payment.result().status for payment in payments], [200] * 5)
        upgrade.result()

    def roll_in_original_and_copy(self, *flags):
        self.cluster = self.start(hosts=7)
        self.cluster.run("deploy", "shop", BUILD / "languages/teller-go.wasm", "--listen", *flags)
        self.ask("/roll")
        self.cluster.run("backup", "shop", self.cluster.folder / "backup")
        warning = self.cluster.run("restore", "copy", self.cluster.folder / "backup").stderr
        return warning, {int(self.cluster.insist(name, "GET", "/roll").body) for name in ("shop", "copy")}

    def test_a_generator_that_was_seeded_once_draws_anew_after_a_restore(self):
        self.assertEqual(len(self.roll_in_original_and_copy("--restart-on-crash")[1]), 2)
        wait_until("no restart is due", lambda: not self.cluster.guest("copy")["waiting"])

    def test_a_restore_says_truly_that_a_generator_repeats_without_restart_on_crash(self):
        warning, numbers = self.roll_in_original_and_copy()
        self.assertIn("repeats its numbers", warning)
        self.assertEqual(len(numbers), 1)

    def test_a_restore_says_truly_that_a_generator_repeats_beside_a_ticker(self):
        warning, numbers = self.roll_in_original_and_copy("--restart-on-crash", "--env=TICKS=1")
        self.assertIn("repeats its numbers", warning)
        self.assertEqual(len(numbers), 1)

    def test_an_upgrade_waits_for_a_timer_that_a_request_has_moved(self):
        self.serve("teller-go", "--restart-on-crash")
        self.upgrade()
        self.ask("/flush-soon")
        self.assertRefused(self.upgrade("--env=V=3", "--time-limit=1s", check=False), "has yet to end")

    def upgrade_amid_payouts(self, guest, is_begun_by_request=False):
        self.serve(guest, "--overlap", "--restart-on-crash", *["--env=PAYS_OUT=1"] * (not is_begun_by_request),
                   answered_at_once=5)
        if is_begun_by_request:
            self.ask("/pay-out")
        wait_until("the sixth payout is open", lambda: len(self.charges) == 6)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "did not finish")
        self.bank.answering.set()
        self.upgrade("--time-limit=60s")
        wait_until("all are booked", lambda: len(self.ask("/booked").body) >= 8)
        self.assertEqual(len(self.charges), 8)

    def test_a_go_job_that_pays_does_not_run_in_two_programs(self):
        self.upgrade_amid_payouts("teller-go")

    def test_a_javascript_job_that_pays_does_not_run_in_two_programs(self):
        self.upgrade_amid_payouts("teller")

    def test_a_go_job_that_a_request_began_does_not_run_in_two_programs(self):
        self.upgrade_amid_payouts("teller-go", is_begun_by_request=True)

    def test_a_javascript_job_that_a_request_began_does_not_run_in_two_programs(self):
        self.upgrade_amid_payouts("teller", is_begun_by_request=True)

    def test_a_go_program_with_a_crowd_of_goroutines_outlives_a_refused_upgrade(self):
        self.serve("teller-go")
        for _ in range(20):
            self.assertEqual(self.ask("/crowd").status, 200)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "has yet to end")
        self.assertEqual(self.ask("/book").status, 200)

    def call_amid_a_save(self, guest):
        self.serve(guest, "--env=TICKS=1", "--env=SAVES_SLOWLY=1")
        self.assertRefused(self.upgrade("--time-limit=2s", "--discard-memory", check=False), "as it saved")
        self.assertEqual(self.charges, [])

    def test_a_go_job_that_charges_amid_a_save_undoes_the_upgrade(self):
        self.call_amid_a_save("teller-go")

    def test_a_javascript_job_that_charges_amid_a_save_undoes_the_upgrade(self):
        self.call_amid_a_save("teller")

    def test_the_task_of_a_javascript_timer_calls_only_if_that_commits(self):
        self.serve("teller")
        self.bank.answering.set()
        self.ask("/timer/failing")
        wait_until("it has failed", lambda: "does not leave" in self.cluster.run("logs", "shop").stdout)
        self.ask("/timer/sound")
        wait_until("it is booked", lambda: self.ask("/booked").body == b"+")
        self.assertEqual(len(self.charges), 1)

    def test_a_program_with_an_async_timer_does_not_start(self):
        self.serve("teller")
        self.assertRefused(self.upgrade("--env=ASYNC=1", check=False), "as it started")

    def test_go_collects_its_garbage_with_half_its_memory_live(self):
        self.serve("teller-go")
        self.assertEqual({self.ask(path).status for path in ["/keep"] * 16 + ["/litter"] * 80}, {200})

    def test_a_guest_whose_memory_stays_full_starts_again(self):
        self.serve("teller-go", "--restart-on-crash", "--memory-mib=48")
        statuses = [self.ask("/keep").status for _ in range(24)]
        self.assertEqual(statuses[statuses.index(500):][:9], [500] * 8 + [200])

    def test_the_status_and_the_log_name_the_charge_whose_work_ran_out_of_memory(self):
        self.serve("teller-go", "--restart-on-crash", "--memory-mib=48", answered_at_once=1)
        self.ask("/capture-with-a-receipt")
        wait_until("the first charge is booked", lambda: self.ask("/booked").body == b"+")
        self.ask("/capture-with-a-receipt")
        wait_until("the bank is asked again", lambda: len(self.charges) == 2)
        while self.ask("/leak?1000000").status == 200:
            pass
        self.ask("/booked")
        self.assertEqual(self.cluster.guest("shop")["crashes_that_dropped_work"], 0)
        self.bank.answering.set()
        wait_until("the status counts the result", lambda: self.cluster.guest("shop")["dropped_results"] == 1)
        self.assertEqual(self.ask("/booked").body, b"+")
        self.assertIn("Crashes that did so: 1. Results of calls that it may not have booked: 1.", self.cluster.run("status").stdout)
        log = self.cluster.run("logs", "shop").stdout
        [booked, dropped] = [key for _, key, _ in self.charges]
        self.assertIn("any work that the program had in hand is dropped", log)
        self.assertIn(f"POST to {self.bank.origin} with Idempotency-Key {dropped}: status 200", log)
        self.assertNotIn(booked, log)

    def test_a_go_guest_with_no_memory_left_can_say_that_it_has_work(self):
        self.serve("teller-go", "--restart-on-crash", "--memory-mib=48")
        self.ask("/sleep-later")
        self.fill_memory()
        self.assertEqual([self.ask("/leak?1000000").status for _ in range(16)], [500] * 16)

    def test_a_go_guest_with_no_memory_left_can_say_that_it_has_no_work(self):
        self.serve("teller-go", "--restart-on-crash", "--memory-mib=48")
        self.fill_memory()
        wait_until("it serves again", lambda: self.ask("/leak?1000000").status == 200)
        wait_until("the log says why", lambda: "starts again" in self.cluster.run("logs", "shop").stdout)
        self.assertIn("memory stays full", self.cluster.run("logs", "shop").stdout)

    def test_a_go_guest_whose_memory_stays_full_ends_its_unmarked_work_first(self):
        self.serve("teller-go", "--restart-on-crash", "--memory-mib=48")
        self.ask("/book")
        self.ask("/unmarked")
        statuses = [self.ask("/keep").status for _ in range(24)]
        self.assertEqual(statuses[-10:], [500] * 10)
        self.ask("/book")
        wait_until("it starts again", lambda: "memory stays full" in self.cluster.run("logs", "shop").stdout)
        self.assertEqual(self.ask("/booked").body, b"+++")
