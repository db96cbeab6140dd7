"""A merchant chooses its webhook's URL, and may name the shop's bank or its private guest."""

from harness import ClusterTest, wait_until
from open_bugs import demand, open_bug
from partner_servers import MutualBank, certify

BOOKS = "http://books.tercet"


class UntrustedUrls(ClusterTest):
    def has_logged(self, text):
        return text in self.cluster.run("logs", "shop", check=False).stdout

    def has_booked(self):
        reply = self.cluster.insist("books", "POST", "/books", headers={"Authorization": "Bearer secret"})
        return reply.body.split() != [b"0", b"0"]

    def notify_books(self, module, path, others="https://*"):
        """Whether the webhook is booked."""
        cluster, url = self.start(hosts=6), BOOKS + "/book/1"
        cluster.deploy("books", "trader", "--caller-token=secret")
        cluster.deploy("shop", module, "--env=VERSION=1", f"--env=BANK={url}", "--allow-call", others, "--allow-call", BOOKS)
        cluster.insist("shop", "POST", path, url)
        wait_until("it is refused or booked", lambda: self.has_logged("shown Tercet-Caller") or self.has_booked())
        return self.has_booked()

    def test_a_webhook_reaches_a_sibling_if_the_guest_names_all_its_origins(self):
        self.assertTrue(self.notify_books("payer", "/hook", "https://merchant.example"))

    def test_it_does_not_if_a_stranger_can_choose_its_url(self):
        self.assertFalse(self.notify_books("payer", "/hook"))

    @open_bug
    def test_nor_does_that_of_a_module_which_format_5_could_run(self):
        demand(not self.notify_books("notifier", "/send"), "the merchant's URL was booked")

    def test_a_webhook_is_not_sent_with_the_client_certificate(self):
        cluster = self.start(hosts=3)
        folder = cluster.folder
        for name, issuer in (("ca", None), ("bank", "ca"), ("shop", "ca")):
            certify(folder, name, issuer)
        bank = self.enterContext(MutualBank(folder))
        cluster.deploy("shop", "payer", "--env=VERSION=1", f"--env=BANK={bank.origin}/refund", "--allow-call=https://*",
                       "--allow-call", bank.origin, "--call-authority", folder / "ca.crt",
                       "--client-cert", folder / "shop.crt", "--client-key", folder / "shop.key")
        cluster.insist("shop", "POST", "/hook", "refund")
        wait_until("it is refused", lambda: self.has_logged("shown the client certificate"))
