"""Open bugs of rotations and full archivers."""

import os
import ssl

from harness import Cluster, fresh_key, request, tercet, wait_until
from open_bugs import demand, open_bug
from partner_servers import openssl
from shops import ShopTest
from sites import SiteTest


class Rotations(ShopTest):
    @open_bug
    def test_a_client_outlasts_the_replacement_of_an_authority_that_may_certify_no_other(self):
        folder = Cluster.make_folder()
        (folder / "credentials").mkdir(mode=0o700)
        # As release 0.3.0 made it.
        openssl(folder / "credentials", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=authority "
                "-keyout ca.key -out ca.crt -config /dev/null -addext basicConstraints=critical,CA:TRUE,pathlen:0 "
                "-addext keyUsage=critical,keyCertSign -addext subjectKeyIdentifier=hash")
        cluster = self.start(folder=folder, hosts=3, client_tls=True)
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
        sink = cluster.deploy("sink", "payments", "--tenant=ann", "--retention-hours=1", "--rate-limit=200")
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
