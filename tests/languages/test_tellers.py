"""No payment is lost to a transaction that waits, to an upgrade or to garbage."""

import re
import signal
import time
from concurrent.futures import wait

from harness import BUILD, Outside, wait_until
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

    def test_a_go_transaction_that_waits_through_an_overlap_does_not_commit(self):
        self.serve("teller-go", "--overlap")
        self.ask("/book")
        self.pool.submit(self.ask, "/refresh")
        wait_until("the bank is asked", lambda: self.charges)
        stale = self.begin_waiting("/wait-inside")
        self.upgrade()
        for _ in range(2):
            self.ask("/book")
        self.bank.answering.set()
        self.assertIn(b"the transaction waited", stale.result().body)
        self.assertEqual(self.ask("/booked").body, b"+++")

    def test_a_go_transaction_that_waits_for_a_mutex_loses_nothing_to_an_upgrade(self):
        self.serve("teller-go", "--overlap")
        self.bank.RequestHandlerClass = HeldGets
        self.ask("/book")
        self.pool.submit(self.ask, "/look-under-a-mutex")
        wait_until("the bank is asked", lambda: self.charges)
        waiting = self.begin_waiting("/wait-inside-for-a-mutex")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "cannot overlap")
        later = [self.pool.submit(self.ask, "/book") for _ in range(2)]
        self.bank.answering.set()
        self.assertEqual([each.result().status for each in (waiting, *later)], [200] * 3)
        self.upgrade("--time-limit=60s")
        self.assertEqual(self.ask("/booked").body, b"++++")

    def test_a_request_that_only_sleeps_goes_on_beside_the_new_program_with_its_secrets(self):
        self.serve("teller-go", "--overlap")
        self.ask("/book")
        report = self.begin_waiting("/report")
        self.upgrade()
        self.cluster.run("secret", "set", "shop", "token", __file__)
        self.ask("/book")
        self.assertIn(b"No payment is lost", report.result().body)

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

    def test_an_upgrade_to_another_module_overlaps_an_open_call(self):
        self.serve("teller-go", "--overlap")
        self.ask("/book")
        refresh = self.pool.submit(self.ask, "/refresh")
        wait_until("the bank is asked", lambda: self.charges)
        self.upgrade(BUILD / "languages/checkout-go.wasm")
        self.bank.answering.set()
        self.assertEqual(refresh.result().status, 200)

    def test_a_file_is_no_word_that_memory_may_go(self):
        self.serve("teller-go")
        self.ask("/log")
        self.assertRefused(self.upgrade(check=False), "--discard-memory")
        self.upgrade("--restart-on-crash")

    def test_a_manifest_that_lacks_overlap_turns_it_off(self):
        self.serve("teller-go", "--overlap", "--restart-on-crash")
        charge = self.pool.submit(self.ask, "/charge-once")
        wait_until("the bank is asked", lambda: self.charges)
        manifest = self.cluster.folder / "tercet.toml"
        manifest.write_text("restart-on-crash = true")
        self.assertRefused(self.upgrade("--manifest", manifest, "--time-limit=1s", check=False), "did not finish")
        self.upgrade("--manifest", manifest, "--overlap")
        self.bank.answering.set()
        self.assertEqual(charge.result().status, 200)

    def test_one_key_in_the_store_is_no_word_that_memory_may_go(self):
        self.serve("teller-go")
        self.ask("/book")
        self.ask("/remember")
        self.assertRefused(self.upgrade(check=False), "--discard-memory")
        self.assertEqual(self.ask("/remember").body, b"2")

    def upgrade_amid_unmarked_work(self, guest):
        self.serve(guest, "--restart-on-crash", "--env=TICKS=1", "--env=CALLS=123456")
        self.bank.answering.set()
        self.ask("/book")
        self.ask("/unmarked")
        self.upgrade("--time-limit=1s", "--discard-memory")
        self.ask("/unmarked")
        self.assertRefused(self.upgrade("--env=V=3", "--time-limit=1s", check=False), "has yet to end")
        self.ask("/book")
        self.upgrade("--env=V=3", "--time-limit=60s")
        self.assertEqual(self.ask("/booked").body, b"+++")

    def test_an_upgrade_waits_for_unmarked_work_in_go_and_not_for_a_ticker(self):
        self.upgrade_amid_unmarked_work("teller-go")

    def test_an_upgrade_waits_for_unmarked_work_in_javascript_and_not_for_a_ticker(self):
        self.upgrade_amid_unmarked_work("teller")

    def overlap_amid_unmarked_work(self, guest):
        self.serve(guest, "--overlap", "--env=TICKS=1", "--env=CALLS=1234567890")
        self.ask("/book")
        for _ in range(10):
            self.ask("/unmarked")
        charge = self.pool.submit(self.ask, "/charge")
        wait_until("the bank is asked", lambda: self.charges)
        self.upgrade()
        self.bank.answering.set()
        self.assertEqual(charge.result().status, 200)
        self.ask("/book")
        self.upgrade("--env=V=3")  # It waits until the first program has ended.
        self.assertEqual(self.ask("/booked").body, b"+" * 12)

    def test_unmarked_work_in_go_outlives_the_requests_of_an_overlap(self):
        self.overlap_amid_unmarked_work("teller-go")

    def test_unmarked_work_in_javascript_outlives_the_requests_of_an_overlap(self):
        self.overlap_amid_unmarked_work("teller")

    def test_an_upgrade_waits_for_after_func_and_not_for_a_deadline(self):
        self.serve("teller-go", "--restart-on-crash", "--env=BY_SERVE=1")
        self.ask("/book-after-a-while")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "has yet to end")
        self.ask("/book")
        self.upgrade("--time-limit=60s")
        self.assertEqual(self.ask("/booked").body, b"++")

    def test_a_mutex_that_is_held_across_a_call_holds_through_an_upgrade(self):
        self.serve("teller-go", "--overlap")
        self.ask("/book")
        first = self.pool.submit(self.ask, "/charge-under-a-mutex")
        wait_until("the bank is asked", lambda: self.charges)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "cannot overlap")
        self.bank.answering.set()
        first.result()
        # Any open request may yet take that mutex.
        self.bank.answering.clear()
        self.pool.submit(self.ask, "/charge")
        wait_until("the bank is asked again", lambda: len(self.charges) == 2)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "cannot overlap")
        self.bank.answering.set()
        self.upgrade()

    def test_a_mutex_that_is_released_before_each_call_allows_an_overlap(self):
        self.serve("teller-go", "--overlap")
        self.bank.answering.set()
        self.ask("/charge-after-a-mutex")
        self.bank.answering.clear()
        charge = self.pool.submit(self.ask, "/charge-after-a-mutex")
        wait_until("the bank is asked again", lambda: len(self.charges) == 7)
        self.upgrade()
        self.bank.answering.set()
        self.assertEqual(charge.result().status, 200)

    def test_an_upgrade_waits_for_a_timer_that_a_request_has_moved(self):
        self.serve("teller-go", "--restart-on-crash")
        self.ask("/flush-soon")
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "has yet to end")

    def test_a_mutex_that_is_held_in_a_get_prevents_an_overlap(self):
        self.serve("teller-go", "--overlap")
        self.bank.RequestHandlerClass = HeldGets
        self.pool.submit(self.ask, "/look-under-a-mutex")
        wait_until("the bank is asked", lambda: self.charges)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "cannot overlap")
        self.bank.answering.set()
        self.upgrade("--time-limit=60s")

    def upgrade_amid_payouts(self, guest, is_begun_by_request):
        self.serve(guest, "--overlap", "--restart-on-crash", *["--env=PAYS_OUT=1"] * (not is_begun_by_request), answered_at_once=5)
        if is_begun_by_request:
            self.ask("/pay-out")
        wait_until("the sixth payout is open", lambda: len(self.charges) == 6)
        self.assertRefused(self.upgrade("--time-limit=1s", check=False), "cannot overlap")
        self.bank.answering.set()
        self.upgrade("--time-limit=60s")
        wait_until("all are booked", lambda: len(self.ask("/booked").body) >= 8)
        self.assertEqual(len(self.charges), 8)

    def test_a_go_job_that_pays_does_not_run_in_two_programs(self):
        self.upgrade_amid_payouts("teller-go", is_begun_by_request=False)

    def test_a_javascript_job_that_pays_does_not_run_in_two_programs(self):
        self.upgrade_amid_payouts("teller", is_begun_by_request=False)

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
        self.assertRefused(self.upgrade(check=False), "as it saved")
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
