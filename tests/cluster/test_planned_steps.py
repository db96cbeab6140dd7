"""Moves, restarts and pauses while a bank is slow. None changes an answer."""

import concurrent.futures
import signal
import time

from harness import Outside, fresh_key, request, wait_until
from inventories import Fleet
from marks import quiet
from shops import ShopTest


class LongAnswers(Outside.Handler):
    def do_POST(self):
        self.server.note(self.path, None, self.rfile.read(int(self.headers["Content-Length"])))
        self.server.answering.wait()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % self.server.size + bytes(self.server.size))


class PlannedSteps(ShopTest):
    def order_during(self, step, timeout_ms=60_000, via=("g1", "g2"), count=10):
        """The statuses of orders with no key, which the bank answers only after the step."""
        self.cluster.deploy("shop", "checkout", f"--env=ISSUER_URL={self.bank.origin}/", f"--env=TIMEOUT_MS={timeout_ms}",
                            "--allow-call", self.bank.origin, "--gateway=g1", "--reply-timeout=120s")
        urls = [self.cluster.nodes[gateway]["url"] + "/g/shop" for gateway in via]
        for url in urls:
            wait_until("each gateway serves", lambda: request("GET", url + "/approved").status == 200)
        self.bank.held.update(range(1, count + 1))
        with concurrent.futures.ThreadPoolExecutor(count) as pool:
            orders = [pool.submit(request, "POST", urls[card % len(urls)] + "/charge", {"card": card, "amount": 5})
                      for card in self.bank.held]
            wait_until("the bank has them all", lambda: len(self.bank.arrivals) == count)
            try:
                step()
            finally:
                self.bank.answering.set()
        self.assertEqual(len(self.bank.arrivals), count)
        return [order.result().status for order in orders]

    def move(self, gateway):
        self.cluster.run("move", "shop", gateway)
        self.cluster.insist("shop", "GET", "/approved")

    @quiet
    def test_open_requests_get_their_replies_after_two_moves(self):
        self.start(hosts=3, gateways=3)
        self.assertEqual(self.order_during(lambda: (self.move("g2"), self.move("g3"))), [200] * 10)

    @quiet
    def test_a_gateway_that_stops_stays_for_its_clients_replies(self):
        cluster = self.start(hosts=3, gateways=2)

        def stop():
            cluster.send(signal.SIGTERM, "g1")
            wait_until("the guest has moved", lambda: cluster.guest("shop")["gateway"] == "g2")
            time.sleep(3)
            self.assertRaises(ConnectionRefusedError, request, "GET", cluster.nodes["g1"]["url"] + "/g/shop/approved")

        self.assertEqual(self.order_during(stop), [200] * 10)
        cluster.await_exit("g1")

    @quiet
    def test_a_gateway_that_stops_stays_for_a_successor_that_lacks_a_seat(self):
        cluster = self.start(hosts=3, gateways=2)

        def stop():
            cluster.send(signal.SIGSTOP, "h1")
            try:
                wait_until("the seat is down", lambda: any(each["state"] == "down" for each in cluster.guest("shop")["replicas"]))
                cluster.send(signal.SIGTERM, "g1")
                wait_until("the guest has moved", lambda: cluster.guest("shop")["gateway"] == "g2")
                self.bank.answering.set()
                time.sleep(10)  # Longer than it stays for a call whose result is in the log.
            finally:
                cluster.send(signal.SIGCONT, "h1")

        self.assertEqual(self.order_during(stop), [200] * 10)
        cluster.await_exit("g1")

    @quiet
    def test_a_gateway_that_stops_stays_for_what_it_has_passed_on(self):
        cluster = self.start(hosts=3, gateways=2)

        def stop():
            cluster.send(signal.SIGTERM, "g2")
            time.sleep(3)

        self.assertEqual(self.order_during(stop), [200] * 10)
        cluster.await_exit("g2")

    @quiet
    def test_a_gateway_that_stops_stays_while_its_successor_has_no_room_for_results(self):
        cluster = self.start(hosts=3, gateways=2)
        self.bank.RequestHandlerClass, self.bank.size = LongAnswers, 15_000_000

        def stop():
            cluster.send(signal.SIGTERM, "g1")
            wait_until("the guest has moved", lambda: cluster.guest("shop")["gateway"] == "g2")

        self.bill_during(stop, "g1", "--bandwidth-mib=4", count=6)
        cluster.await_exit("g1")

    @quiet
    def test_a_pause_does_not_time_out_responses_that_wait_for_room(self):
        cluster = self.start(hosts=3)
        self.bank.RequestHandlerClass, self.bank.size = LongAnswers, 500_000

        def pause():
            cluster.send(signal.SIGSTOP, "h1", "h2")
            self.bank.answering.set()
            time.sleep(11)
            cluster.send(signal.SIGCONT, "h1", "h2")

        self.assertEqual(self.order_during(pause, 10_000, via=["g1"], count=100), [200] * 100)

    @quiet
    def test_a_gateway_that_stops_gets_its_clients_replies_from_a_late_successor(self):
        cluster = self.start(hosts=3, gateways=2)

        def stop():
            cluster.send(signal.SIGSTOP, "g2")
            try:
                wait_until("g2 is down", lambda: [each["state"] for each in cluster.status()["gateways"]] == ["up", "down"])
                cluster.send(signal.SIGTERM, "g1")
                time.sleep(5)  # Longer than it waits for a successor.
            finally:
                cluster.send(signal.SIGCONT, "g2")
            wait_until("it serves on g2", lambda: [cluster.guest("shop")[key] for key in ("gateway", "state")] == ["g2", "serving"])

        self.assertEqual(self.order_during(stop, via=["g1"]), [200] * 10)
        cluster.await_exit("g1")

    @quiet
    def test_a_gateway_that_has_stayed_for_one_call_sends_no_other_as_it_leaves(self):
        cluster = self.start(hosts=3, gateways=2)
        cluster.deploy("shop", "capturer", f"--env=BANK={self.bank.origin}/", "--allow-call", self.bank.origin, "--gateway=g1")
        cluster.kill("g2")
        wait_until("g2 is down", lambda: [each["state"] for each in cluster.status()["gateways"]] == ["up", "down"])
        # Each call takes longer than g1 waits for a successor, or lingers.
        self.bank.is_held = lambda *call: self.bank.note(*call) or time.sleep(5)
        cluster.insist("shop", "POST", "/")
        wait_until("the bank has the reservation", lambda: self.bank.arrivals)
        cluster.kill("g1", how=signal.SIGTERM)
        cluster.up()
        wait_until("the bank has the capture", lambda: self.bank.arrivals == [1, 2])
        wait_until("it has ended", lambda: b"-1" not in cluster.insist("shop", "GET", "/").body)
        self.assertEqual(cluster.insist("shop", "GET", "/").body, b"200 200")

    @quiet
    def test_the_last_gateway_stays_for_a_call_that_leaves_during_its_drain(self):
        cluster = self.start(hosts=3, gateways=1)
        url = cluster.deploy("shop", "dawdler", f"--env=BANK={self.bank.origin}/", "--allow-call", self.bank.origin,
                             "--reply-timeout=30s")
        self.bank.is_held = lambda *call: self.bank.note(*call) or time.sleep(3)
        cluster.insist("shop", "GET", "/")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            due = time.monotonic() + 7
            pool.submit(request, "POST", url + "/", "7000")
            wait_until("it has the order", lambda: cluster.insist("shop", "GET", "/").body != b"0 -1")
            time.sleep(max(0, due - 5.25 - time.monotonic()))  # It drains from 5 s to 5.5 s after the signal.
            cluster.kill("g1", how=signal.SIGTERM)
        cluster.up()
        wait_until("the call has ended", lambda: b"-1" not in cluster.insist("shop", "GET", "/").body)
        self.assertEqual((cluster.insist("shop", "GET", "/").body, self.bank.arrivals), (b"1 200", [1]))

    @quiet
    def test_a_gateway_that_has_stayed_for_a_call_lets_other_guests_give_their_last_replies(self):
        cluster = self.start(hosts=5, gateways=2)
        url = cluster.deploy("slow", "dawdler", "--gateway=g1")

        def restart():
            cluster.kill("g2")
            wait_until("g2 is down", lambda: [each["state"] for each in cluster.status()["gateways"]] == ["up", "down"])
            cluster.send(signal.SIGTERM, "g1")
            time.sleep(5)  # Longer than it waits for a successor.
            wait_until("it serves on", lambda: request("GET", url + "/").status == 200)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                order = pool.submit(request, "POST", url + "/", "1000")  # Longer than a drain.
                while request("GET", url + "/").body == b"0 -1" and not order.done():
                    time.sleep(0.01)
                self.bank.answering.set()
            self.assertEqual(order.result().status, 200)
            cluster.await_exit("g1")
            cluster.up()

        self.bill_during(restart, "g1")

    def bill_during(self, step, gateway, *flags, count=1):
        self.cluster.deploy("shop", "biller", f"--env=BANK={self.bank.origin}/", "--allow-call", self.bank.origin,
                            "--gateway", gateway, *flags)
        self.bank.held.add(1)
        self.cluster.insist("shop", "POST", "/bill", str(count))
        wait_until("the bank has them", lambda: len(self.bank.arrivals) == count)
        step()
        self.bank.answering.set()

        def results():
            counts = [int(each) for each in self.cluster.insist("shop", "GET", "/").body.split()[:2]]
            return sum(counts) == count and counts

        self.assertEqual(wait_until("the calls have ended", results), [count, 0])

    def test_a_call_survives_a_second_move_to_a_gateway_that_missed_the_first(self):
        cluster = self.start(hosts=3, gateways=3)
        cluster.kill("g3")

        def move_twice():
            self.move("g2")
            cluster.up()
            self.move("g3")
            time.sleep(1)

        self.bill_during(move_twice, "g1")

    def bill_while_no_gateway_could_follow(self, *absent):
        quiet_url = self.cluster.deploy("quiet", "payments", "--gateway=g1")

        def restart():
            self.cluster.kill(*absent)
            self.cluster.send(signal.SIGTERM, "g1")
            time.sleep(9)  # The bank is that slow.
            self.assertEqual(request("GET", quiet_url + "/total").status, 200)
            self.bank.answering.set()
            self.cluster.await_exit("g1")
            self.cluster.up()

        self.bill_during(restart, "g1")

    def test_the_last_gateway_stays_for_a_slow_call(self):
        self.start(hosts=5, gateways=1)
        self.bill_while_no_gateway_could_follow()

    def test_a_gateway_stays_for_a_slow_call_if_the_other_is_down(self):
        self.start(hosts=5, gateways=2)
        self.bill_while_no_gateway_could_follow("g2")

    def test_a_gateway_stays_for_a_slow_call_if_no_controller_is_up(self):
        self.start(hosts=5, gateways=2)
        self.bill_while_no_gateway_could_follow("c1")

    def test_the_second_of_two_gateways_that_stop_stays_for_the_firsts_call(self):
        cluster = self.start(hosts=3, gateways=2)

        def restart_both():
            cluster.send(signal.SIGTERM, "g1")
            wait_until("it serves on g2", lambda: [cluster.guest("shop")[key] for key in ("gateway", "state")] == ["g2", "serving"])
            cluster.send(signal.SIGTERM, "g2")
            time.sleep(14)  # The bank is that slow.
            self.bank.answering.set()
            cluster.await_exit("g1", "g2")
            cluster.up()

        self.bill_during(restart_both, "g1")

    def test_a_client_whose_202_awaits_the_archive_is_answered_after_a_move(self):
        cluster = self.start(hosts=3, gateways=2, archivers=1)
        url = self.open_shop("shop", "--gateway=g1", "--archive=all", "--reply-timeout=120s")
        self.assertEqual(self.charge(1).status, 200)
        batches = 'tercet_guest_batches_total{guest="shop"}'
        before = cluster.metrics("g1")[batches]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            cluster.send(signal.SIGSTOP, "a1")
            try:
                order = pool.submit(request, "GET", url + "/approved", None, fresh_key() | {"Prefer": "respond-async"})
                wait_until("it is sealed", lambda: cluster.metrics("g1")[batches] > before)
                cluster.run("move", "shop", "g2")
            finally:
                cluster.send(signal.SIGCONT, "a1")
        self.assertEqual(order.result().status, 200)

    def test_a_machine_lets_its_gateway_await_a_slow_call(self):
        self.cluster = fleet = Fleet(3)
        self.addCleanup(self.close, fleet)
        fleet.write()
        fleet.start("m1", "m2", "m3")
        fleet.await_nodes()

        def remove_gateway():
            fleet.roles[2]["gateways"] = 0
            fleet.write()
            fleet.runners["m2"].send_signal(signal.SIGHUP)
            time.sleep(13)

        self.bill_during(remove_gateway, "m2-g1")
