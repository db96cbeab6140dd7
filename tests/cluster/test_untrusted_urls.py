"""A merchant chooses its webhook's URL, and may name the shop's bank or its private guest."""

from harness import ClusterTest, wait_until
from partner_servers import MutualBank, certify


class UntrustedUrls(ClusterTest):
    def has_logged(self, text):
        return text in self.cluster.run("logs", "shop", check=False).stdout

    def test_a_webhook_reaches_a_sibling_only_while_no_stranger_can_choose_its_url(self):
        cluster = self.start(hosts=6)
        cluster.deploy("books", "trader", "--caller-token=secret")
        cluster.deploy("shop", "notifier", "--env=VERSION=1", "--allow-call=https://*", "--allow-call=http://books.tercet")

        def booked():
            return cluster.insist("books", "POST", "/books", headers={"Authorization": "Bearer secret"}).body.split()[0]

        cluster.insist("shop", "POST", "/send", "http://books.tercet/book/1")
        wait_until("it is refused or booked", lambda: self.has_logged("shown Tercet-Caller") or booked() != b"0")
        self.assertEqual(booked(), b"0")

        cluster.run("upgrade", "shop", "--allow-call=http://books.tercet")
        cluster.insist("shop", "POST", "/send", "http://books.tercet/book/2")
        wait_until("the program's own is booked", lambda: booked() != b"0")

    def test_a_webhook_is_not_sent_with_the_client_certificate(self):
        cluster = self.start(hosts=3)
        folder = cluster.folder
        for name, issuer in (("ca", None), ("bank", "ca"), ("shop", "ca")):
            certify(folder, name, issuer)
        bank = self.enterContext(MutualBank(folder))
        cluster.deploy("shop", "notifier", "--env=VERSION=1", "--allow-call=https://*", "--allow-call", bank.origin,
                       "--call-authority", folder / "ca.crt",
                       "--client-cert", folder / "shop.crt", "--client-key", folder / "shop.key")
        cluster.insist("shop", "POST", "/send", bank.origin + "/refund")
        wait_until("it is refused", lambda: self.has_logged("shown the client certificate"))
