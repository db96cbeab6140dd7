"""The store fills while charges are open, and each is booked once there is room."""

import concurrent.futures

from harness import BUILD, ClusterTest, Outside, fresh_key, request, wait_until

PAYMENTS = 60


class LargeReceipts(Outside.Handler):
    def do_POST(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 300000\r\n\r\n" + bytes(300_000))


def pay(url):
    """On busy cores a request may get 504, or the gateway's 503. So this repeats its key."""
    key = fresh_key()

    def ask():
        reply = request("POST", url + "/pay", "", key)
        return None if reply.status == 504 or "Retry-After" in reply.headers else reply.status
    return wait_until("the payment is answered", ask)


class FullStore(ClusterTest):
    SHARED = {"hosts": 3}

    def raise_quota_once_it_waits(self, name):
        wait_until("it waits for room", lambda: "--data-mib" in self.cluster.guest(name)["waiting"])
        self.assertIn(f"{name} waits for room", self.cluster.run("status").stdout)
        self.assertIn("waits for room", self.cluster.run("logs", name).stdout)
        self.cluster.run("upgrade", name, "--data-mib=32")

    def check_that_every_charge_is_booked(self, name, *flags):
        charges = []
        bank = self.enterContext(Outside(is_held=lambda _, key, __: charges.append(key) or len(charges) > 1))
        url = self.cluster.report("deploy", name, BUILD / f"languages/{name}.wasm", "--data-mib=8", *flags,
                                  f"--env=URL={bank.origin}", "--allow-call", bank.origin)["url"]
        self.addCleanup(self.cluster.run, "stop", name, "--yes")
        self.assertEqual(pay(url), 200)
        with concurrent.futures.ThreadPoolExecutor(PAYMENTS) as pool:
            statuses = pool.map(pay, [url] * PAYMENTS)
            wait_until("all cards are charged", lambda: len(charges) == 1 + PAYMENTS)
            request("GET", url + "/hoard")
            wait_until("the timer has taken what it can", lambda: self.cluster.guest(name)["data_used_percent"] > 50)
            bank.answering.set()
            self.raise_quota_once_it_waits(name)
            self.assertEqual(list(statuses), [200] * PAYMENTS)

    def test_javascript_books_every_charge(self):
        self.check_that_every_charge_is_booked("hoarder")

    def test_go_books_every_charge(self):
        self.check_that_every_charge_is_booked("hoarder-go", "--listen")

    def test_charges_are_booked_though_their_handler_waits_for_other_calls_first(self):
        bank = self.enterContext(Outside(is_held=None))
        bank.RequestHandlerClass = LargeReceipts
        self.cluster.run("deploy", "gatherer", BUILD / "languages/gatherer.wasm", "--data-mib=2", f"--env=BANK={bank.origin}/",
                         "--allow-call", bank.origin)
        self.addCleanup(self.cluster.run, "stop", "gatherer", "--yes")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            charge = pool.submit(self.cluster.insist, "gatherer", "POST", "/charge")
            self.raise_quota_once_it_waits("gatherer")
            self.assertEqual(charge.result().body, b"10")

    def test_a_full_store_sends_what_needs_no_room(self):
        partner = self.enterContext(Outside(is_held=lambda *_: False))
        self.cluster.run("deploy", "shop", BUILD / "languages/javascript.wasm", "--data-mib=2", "--allow-call", partner.origin)
        self.addCleanup(self.cluster.run, "stop", "shop", "--yes")
        self.assertEqual(self.cluster.insist("shop", "POST", "/fillStore").status, 200)
        self.assertEqual(self.cluster.insist("shop", "POST", f"/sendAndDelete?says&url={partner.origin}/").json, "sent")
