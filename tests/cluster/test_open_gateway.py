"""Open bugs of gateways and of idempotency keys. See open_bugs.py."""

import os
import time
from unittest import mock

from harness import BUILD, ClusterTest, fresh_key, uuid7, wait_until
from open_bugs import demand, open_bug
from shops import Bank


class OpenGatewayBugs(ClusterTest):
    @open_bug
    def test_an_unused_uuid7_is_taken_while_the_history_has_room(self):
        cluster, key = self.start(hosts=3), uuid7()
        cluster.deploy("shop", "clerk", "--key-limit=2")
        for make_key in (fresh_key, uuid7) * 5:
            time.sleep(0.3)  # A key that is forgotten at once is listed by its name.
            self.assertEqual(cluster.insist("shop", "POST", "/pay", None, make_key()).status, 200)
        status = cluster.insist("shop", "POST", "/pay", None, key).status
        demand(status == 200, f"a key that was never used got {status}")

    @open_bug
    def test_a_siblings_reads_leave_a_clients_reply_alone(self):
        cluster, key = self.start(hosts=7), fresh_key()
        cluster.deploy("books", "trader", "--key-limit=1000")
        self.assertEqual(cluster.insist("books", "POST", "/book/1", None, key).status, 200)
        cluster.deploy("shop", "fetcher", "--env=URL=http://books.tercet/large", "--allow-call=http://books.tercet",
                       "--open-calls=8")
        cluster.insist("shop", "POST", "/")
        wait_until("it has read 60 MB", lambda: cluster.insist("shop", "GET", "/").json["answered"] >= 100)
        status = cluster.insist("books", "POST", "/book/1", None, key).status
        demand(status == 200, f"the client's repeat got {status}")

    @open_bug
    def test_a_namesake_takes_no_call_again_though_its_controllers_calendar_is_behind(self):
        cluster, key = self.start(hosts=7, archivers=0), fresh_key()

        def restart_ahead(*nodes):
            cluster.kill(*nodes)
            with mock.patch.dict(os.environ, LD_PRELOAD=str(BUILD / "tests/cluster/libcalendar_ahead.so")):
                cluster.up()

        bank = self.enterContext(Bank())
        bank.held.add(1)
        vault = "vault", "go_between", f"--env=BANK={bank.origin}/", "--allow-call", bank.origin
        restart_ahead(*cluster.ids("h"), "g1")
        cluster.deploy(*vault)
        cluster.deploy("shop", "go_between", "--env=BANK=http://vault.tercet/", "--allow-call=http://vault.tercet")
        cluster.insist("shop", "POST", "/", {"card": 1}, key | {"Prefer": "respond-async"})
        wait_until("the card is charged", lambda: bank.arrivals)
        cluster.run("stop", "vault", "--yes")
        restart_ahead("g1")
        bank.answering.set()
        cluster.deploy(*vault)
        reply = cluster.insist("shop", "POST", "/", {"card": 1}, key).body
        demand(bank.arrivals == [1] and b"deployed anew" in reply, f"{len(bank.arrivals)} charges, and the reply {reply}")
