"""Open bugs of rolls, rotations and full archivers."""

import os
import ssl
import unittest

from harness import fresh_key, request, tercet, wait_until
from open_bugs import demand, open_bug
from shops import ShopTest
from sites import SiteTest
from test_rolling_upgrade import LAST_RELEASE


@unittest.skipUnless("TERCET_LAST_RELEASE" in os.environ, "needs real builds: make last-release")
class Rolls(ShopTest):
    @open_bug
    def test_no_card_pays_twice_if_a_new_gateway_dies_while_all_controllers_are_of_format_3(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3, gateways=2)
        cluster.kill("g1")
        cluster.up()
        self.open_shop("shop", "--gateway=g1", bank_honours_keys=False)
        cluster.await_whole()
        self.bank.held.add(1)
        key = fresh_key()
        self.charge(1, key | {"Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        cluster.kill("g1")
        self.bank.answering.set()
        self.charge(1, key)
        demand(self.bank.arrivals == [1], f"the card was charged {len(self.bank.arrivals)} times")


class Rotations(ShopTest):
    @open_bug
    def test_a_client_that_trusts_the_default_certificate_outlasts_a_new_authority(self):
        cluster = self.start(hosts=3, client_tls=True)
        url = cluster.deploy("shop") + "/total"
        trust = ssl.create_default_context(cafile=cluster.folder / "credentials/ca.crt")
        self.assertEqual(request("GET", url, tls=trust).status, 200)
        tercet("rotate", "authority", "--dir", cluster.folder)
        try:
            request("GET", url, tls=trust)
        except ssl.SSLCertVerificationError as error:
            demand(False, f"the client is shut out: {error.verify_message}")


class FullArchivers(SiteTest):
    @open_bug
    def test_a_guests_calls_leave_though_another_of_its_tenant_has_filled_the_archiver(self):
        cluster = self.start(hosts=7, gateways=1, archivers=1)
        self.launch("a1", flags=["--close-every=1s"], preload="small_disk")
        shop = self.open_shop("shop", "--tenant=ann")
        sink = cluster.deploy("sink", "payments", "--tenant=ann", "--retention-hours=1")
        self.assertEqual(self.charge(1).status, 200)
        (self.archive_of("a1") / "ballast").write_bytes(bytes(30 << 20))
        wait_until("ann is refused", lambda: request("POST", sink + "/", os.urandom(256 << 10)) and
                   "no room for more of ann's guests" in self.log_of("a1").read_text())
        self.addCleanup(self.end, "g1")  # Or it would stay a minute for the call.
        try:
            for card in range(2, 100):
                request("POST", shop + "/charge", {"card": card, "amount": 5}, fresh_key(), timeout=4)
                request("POST", sink + "/", os.urandom(256 << 10))
        except TimeoutError:
            demand(False, f"the call for card {card} waits")
