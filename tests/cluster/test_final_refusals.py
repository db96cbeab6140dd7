"""A gateway answers 401 or 404 only when that is known to be right."""

import contextlib
import http.client
from concurrent.futures import ThreadPoolExecutor

import faults
from going_back import GoingBack
from harness import fresh_key, request, wait_until
from tills import PAYMENT


class UnderAnOldEtcd(GoingBack):
    def test_the_repeat_of_a_payment_gets_none(self):
        """One guest is newer than the copy of etcd, and another's token is."""
        cluster = self.start(hosts=5)
        cluster.deploy("older", "payments", "--on=h1,h2,h3", "--caller-token=first")
        self.copy("etcd")
        cluster.deploy("newer", "payments", "--on=h1,h4,h5")
        (file := cluster.folder / "token").write_text("second")
        cluster.run("caller-token", "older", file)
        payments = {"newer": fresh_key(), "older": fresh_key() | {"Authorization": "Bearer second"}}
        for name, headers in payments.items():
            self.assertEqual(cluster.insist(name, "POST", "/transfer", PAYMENT, headers).status, 200)

        def pay(name, headers):
            """Returns None if no answer comes."""
            with contextlib.suppress(OSError, http.client.HTTPException):
                reply = request("POST", f"{cluster.nodes['g1']['url']}/g/{name}/transfer", PAYMENT, headers, timeout=2)
                self.assertTrue(headers is stale or reply.status not in (401, 404), f"{name}: {reply.body}")
                return reply
            return None

        def are_both_put_off():
            replies = [pay(*payment) for payment in payments.items()]
            return all(reply and b"no leader has yet checked etcd" in reply.body for reply in replies)

        def is_ready():
            return request("GET", cluster.nodes["g1"]["admin_url"] + "/health", token=cluster.token).status == 200

        def is_corrected():
            are_both_put_off()
            return getattr(pay("older", stale), "status", None) == 401

        stale = fresh_key() | {"Authorization": "Bearer first"}
        with ThreadPoolExecutor() as background:
            # No leader can read the register meanwhile. With the archivers running, that takes about 0.3 s.
            with faults.paused(cluster, "a1", "a2"):
                cluster.kill("e1", "c1", "g1")
                self.put_back("etcd")
                up = background.submit(cluster.up)
                wait_until("the gateway has the old routes", are_both_put_off)
                wait_until("a leader has accepted it", lambda: are_both_put_off() and is_ready())
                wait_until("it still puts both off", are_both_put_off)
            wait_until("the withdrawn token is refused", is_corrected)
            up.result()
        self.assertEqual(pay("newer", payments["newer"]).status, 503)
        self.assertEqual(cluster.insist("older", "POST", "/transfer", PAYMENT, payments["older"]).status, 200)
