"""A tenant's guests call each other by name."""

import concurrent.futures
import itertools
import signal
import threading

from harness import Outside, fresh_key, request, tercet, wait_until, wasm
from shops import ShopTest


class Siblings(ShopTest):
    def call(self, name, url):
        reply = self.cluster.insist(name, "POST", "/call", url)
        return f"{reply.status} {reply.body.decode()}"

    def test_a_tenant_reaches_its_own_guests_with_no_leave_and_no_token_and_never_anothers(self):
        self.start(hosts=10)
        for tenant in ("ann", "bob"):
            self.cluster.run("token", tenant, "--out", self.cluster.folder / tenant)
        for tenant, name in (("ann", "shop"), ("ann", "books"), ("bob", "rival")):
            tercet("deploy", name, wasm("trader"), "--allow-call=http://*.tercet", "--cluster", self.cluster.folder / tenant)
        forged = self.cluster.insist("books", "POST", "/book/1", headers=fresh_key() | {"Tercet-Caller": "shop"})
        self.assertRegex(forged.body.decode(), r"^1 1  \d")
        self.assertEqual(self.call("rival", "http://books.tercet/book/2"),
                         self.call("rival", "http://nobody.tercet/book/2").replace("nobody", "books"))

        self.cluster.run("caller-token", "books", "--close")
        url = self.cluster.guest("books")["url"]
        wait_until("it is closed", lambda: request("POST", url + "/books").status == 401)
        self.assertRegex(self.call("shop", "http://books.tercet/book/2"), "^200 2 1 shop ")
        self.assertEqual(self.call("shop", "http://books.tercet/large"), "200 " + "x" * 600_000)

    def test_calls_wait_for_the_callees_allowance_of_bytes(self):
        cluster = self.start(hosts=6)
        cluster.deploy("books", "mirror", "--bandwidth-mib=1")
        cluster.deploy("shop", "mirror", "--allow-call=http://books.tercet")
        orders = [fresh_key() | {"X-To": "http://books.tercet/make/1"} for _ in range(6)]

        def upload(headers):
            return cluster.insist("shop", "POST", "/forward", bytes(1_000_000), headers).status

        for order in orders:
            upload(order | {"Prefer": "respond-async"})
        for order in orders:
            wait_until("its call has ended", lambda: upload(order) != 409)
            self.assertEqual(upload(order), 200)

    def test_each_call_is_carried_out_once_while_hosts_and_gateways_fail(self):
        cluster = self.start(hosts=8, gateways=2)
        cluster.deploy("shop", "trader", "--allow-call=http://books.tercet")
        cluster.deploy("books", "trader", "--caller-token=secret")
        orders, answers, over = itertools.count(), {}, threading.Event()

        def shop():
            while not over.is_set() and (order := next(orders)) < 60_000:
                answers[order] = self.call("shop", f"http://books.tercet/book/{order}")

        def await_answers():
            enough = len(answers) + 64
            wait_until("orders are answered", lambda: len(answers) > enough)

        def freeze(node):
            cluster.send(signal.SIGSTOP, node)
            try:
                await_answers()
            finally:
                cluster.send(signal.SIGCONT, node)

        faults = [lambda: cluster.kill("g1"), lambda: cluster.kill("g2"), lambda: freeze("g2"),
                  lambda: cluster.kill("g1", how=signal.SIGTERM), lambda: cluster.kill(cluster.seats("shop")[0]),
                  lambda: cluster.kill("g1", "g2", *cluster.seats("books"))]
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            clients = [pool.submit(shop) for _ in range(32)]
            try:
                for fault in faults:
                    cluster.run("move", "shop", "g1")
                    cluster.run("move", "books", "g2")
                    await_answers()
                    fault()
                    cluster.up()
                    cluster.await_whole()
            finally:
                over.set()
        for client in clients:
            client.result()
        self.assertEqual({order: answer for order, answer in answers.items() if not answer.startswith(f"200 {order} 1 shop ")}, {})
        self.assertEqual(self.call("shop", "http://books.tercet/books"), f"200 {len(answers)} 0")

    def test_a_lost_site_loses_no_call_that_its_caller_has_heard_the_reply_to(self):
        cluster = self.start(hosts=5, gateways=2, archivers=1)
        cluster.deploy("shop", "trader", "--allow-call=http://books.tercet")
        cluster.deploy("books", "trader")
        for order, gateway in enumerate(("g1", "g2", "g2"), start=1):
            cluster.run("move", "shop", "g1")
            cluster.run("move", "books", gateway)
            self.await_archived()
            self.assertRegex(self.call("shop", f"http://books.tercet/book/{order}"), f"^200 {order} 1 ")
            cluster.send(signal.SIGSTOP, "a1")
            self.destroy_site()
            cluster.up()
            cluster.run("restore", "--site", "--accept-loss")
            self.assertEqual(cluster.insist("books", "POST", "/books").body.decode(), f"{order} 0")

    def call_a_callee_that_stops(self, pool):
        cluster, called = self.start(hosts=5, archivers=1), threading.Event()
        bank = self.enterContext(Outside(lambda *_: called.set() or True))
        cluster.deploy("shop", "trader", "--allow-call=http://books.tercet")
        cluster.deploy("books", "go_between", f"--env=BANK={bank.origin}/", "--allow-call", bank.origin,
                       "--idempotent-origin", bank.origin)
        answer = pool.submit(self.call, "shop", "http://books.tercet/")
        wait_until("the callee is at work", called.is_set)
        cluster.run("stop", "books", "--yes")
        # This one is given up once the name has been missing for a while.
        self.assertRegex(self.call("shop", "http://books.tercet/"), "^599 the call was not carried out")
        bank.answering.set()
        return answer

    def test_a_call_that_may_have_arrived_waits_for_its_callee_to_be_restored(self):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            answer = self.call_a_callee_that_stops(pool)
            self.cluster.run("restore", "books", "--from-archive")
            self.assertRegex(answer.result(), "^200")

    def test_a_call_that_may_have_arrived_is_not_given_to_a_new_guest_of_that_name(self):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            answer = self.call_a_callee_that_stops(pool)
            self.cluster.deploy("books", "trader")
            self.assertRegex(answer.result(), "^599 the outcome is unknown: books was stopped and deployed anew")
