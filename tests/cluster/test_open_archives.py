"""Open bugs of the archive and the register. See open_bugs.py."""

import contextlib
import datetime
import http.client
import json
import time

import faults
from harness import fresh_key, request, wait_until
from open_bugs import demand, open_bug
from tills import PAYMENT, TillTest


def try_to_pay(cluster, gateway, name, headers):
    """Returns None if no answer comes."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        return request("POST", f"{cluster.nodes[gateway]['url']}/g/{name}/transfer", PAYMENT, headers, timeout=2)
    return None


def happens_within(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


class Namesakes(TillTest):
    @open_bug
    def test_until_reaches_the_guest_that_had_the_name_then(self):
        cluster = self.start(hosts=3)
        cluster.deploy("till", "payments", "--retention-hours=1", "--rate-limit=100")
        self.assertEqual(self.pay(), 1)
        time.sleep(2)  # The archive's calendar is only good to a second.
        moment = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(2)
        cluster.run("stop", "till", "--yes")
        cluster.deploy("till")
        self.assertEqual([self.pay(), self.pay()], [1, 2])
        cluster.run("stop", "till", "--yes")
        done = cluster.run("restore", "till", "--until", moment, check=False)
        demand("does not have till as of that time" not in done.stderr, done.stderr)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertEqual(self.pay(), 2)


class BrokenPaths(TillTest):
    def leaves_its_gateway(self):
        """Cuts the till's gateway from the archivers, which the other gateway still reaches."""
        cluster = self.cluster
        self.pay()
        self.await_archived()
        owner = cluster.guest("till")["gateway"]
        places = json.loads((cluster.folder / "layout.json").read_text())["places"]
        archivers = [f"127.0.0.1:{place['port']}" for place in places if place["role"] == "archiver"]

        def has_moved():
            return cluster.guest("till")["gateway"] != owner

        def is_refused():
            reply = try_to_pay(cluster, owner, "till", fresh_key())
            return reply and b"10 s behind" in reply.body

        with faults.injected(cluster, [owner], cut_in=True, cut_out=True, peers=archivers):
            wait_until("it has moved, or refuses payments", lambda: has_moved() or is_refused())
            return happens_within(3, has_moved)

    @open_bug
    def test_a_guest_leaves_a_gateway_that_alone_cannot_reach_the_archivers(self):
        self.start(hosts=3, gateways=2).deploy("till")
        for _ in range(3):  # A stall of its gateway may move it once, for another reason.
            demand(self.leaves_its_gateway(), "it stayed, and refused payments")


class ChangedPartners(TillTest):
    def lose_and_restore_site(self):
        self.destroy_site()
        self.bank.answering.set()
        self.cluster.up()
        wait_until("it is restored", lambda: self.cluster.run("restore", "--site", check=False).returncode == 0)

    @open_bug
    def test_an_open_call_is_sent_again_though_another_partner_was_declared_before_it(self):
        cluster, key = self.start(hosts=3), fresh_key()
        self.open_shop("shop", "--archive=all")
        cluster.run("upgrade", "shop", "--discard-memory", *(
            f"{option}={origin}" for option in ("--allow-call", "--idempotent-origin")
            for origin in (self.bank.origin, "http://127.0.0.1:1")))
        time.sleep(3)  # The call is made well after the upgrade.
        self.bank.held.add(1)
        self.assertEqual(self.charge(1, key | {"Prefer": "respond-async"}).status, 202)
        wait_until("the bank has the charge", lambda: self.bank.arrivals)
        self.lose_and_restore_site()
        reply = self.charge(1, key)
        demand(reply.status == 200, f"the card was charged, and its order got {reply.status}: {reply.body}")

    @open_bug
    def test_an_exact_restore_keeps_an_origin_that_was_withdrawn_and_given_again(self):
        cluster = self.start(hosts=3)
        self.open_shop("shop", "--archive=all", bank_honours_keys=False)
        cluster.run("upgrade", "shop", "--no-calls", "--discard-memory")
        self.await_archived()

        def mentions():
            return (self.etcd().read("/tercet/state/routes/specs/") or b"").count(self.bank.origin.encode())
        before = wait_until("etcd has the first settings", mentions)
        with faults.paused(cluster, *cluster.ids("a")):  # So the leader dies before the upgrade has ended.
            self.begin("upgrade", "shop", "--discard-memory", "--allow-call", self.bank.origin)
            wait_until("etcd has the order", lambda: mentions() > before)
            cluster.kill("c1")
        wait_until("the new program serves", lambda: self.charge(1).status == 200)
        self.lose_and_restore_site()
        reply = self.charge(2)
        demand(reply.status == 200, f"the restored guest may not call its bank, and answers {reply.status}: {reply.body}")
