"""A payment is saved on two hosts while the third is down. One copy changes, and the gateway dies."""

import pathlib
import tempfile
import unittest

import faults
from harness import ClusterTest, fresh_key, tercet, wait_until
from marks import on_disk

PAYMENT = b'{"from":1,"to":2,"amount":100}'


def replace_in_memory(pid, old, new):
    """Overwrites every copy in a process's writable memory, and counts them."""
    count = 0
    with open(f"/proc/{pid}/maps", encoding="utf-8") as maps, open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, rights, *_ in map(str.split, maps.readlines()):
            start, end = (int(address, 16) for address in span.split("-"))
            if not rights.startswith("rw") or end - start > 1 << 27:
                continue
            memory.seek(start)
            content, place = memory.read(end - start), -1
            while (place := content.find(old, place + 1)) >= 0:
                memory.seek(start + place)
                memory.write(new)
                count += 1
    return count


class TheLogKey(unittest.TestCase):
    def test_it_is_not_drawn_again_if_the_operator_has_lost_it(self):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        tercet("credentials", "--dir", folder, "--node", "gateway:g1@one")
        key = (folder / "log.key").read_text()
        (folder / "log.key").unlink()
        for node in ("gateway:g1@one", "gateway:g2@two"):
            refused = tercet("credentials", "--dir", folder, "--node", node, check=False)
            self.assertIn(f"Copy it from {folder}/nodes/g1", refused.stderr)
        self.assertEqual((folder / "nodes/g1/log.key").read_text(), key)


@on_disk
class APaymentOnTwoHosts(ClusterTest):
    def setUp(self):
        self.start(hosts=3, gateways=2)
        self.cluster.deploy("shop", "payments", "--on=h1,h2,h3", "--gateway=g1")
        self.key = fresh_key()
        self.cluster.kill("h3")
        wait_until("the guest is paused", lambda: self.cluster.guest("shop")["state"] == "paused")
        self.assertEqual(self.pay({"Prefer": "respond-async"}).status, 202)

    def pay(self, headers):
        return self.cluster.insist("shop", "POST", "/transfer", PAYMENT, self.key | headers)

    def check_it_is_carried_out_once(self):
        self.cluster.await_whole()
        self.assertEqual(self.pay({}).json["from_balance"], 999_900)
        self.assertEqual(self.cluster.insist("shop", "GET", "/balance/1").json["balance"], 999_900)

    def test_a_flipped_bit_in_a_hosts_memory_does_not_change_it(self):
        try:
            copies = replace_in_memory(self.cluster.pid("h1"), PAYMENT, PAYMENT.replace(b"100", b"900"))
        except PermissionError:
            self.skipTest("it needs the right to write another process's memory")
        self.assertGreater(copies, 0)
        with faults.killed(self.cluster, "g1"):
            wait_until("g2 has the guest", lambda: self.cluster.guest("shop")["gateway"] == "g2")
        self.check_it_is_carried_out_once()

    def test_a_gateway_with_another_key_adopts_nothing_and_says_why(self):
        files = list(self.cluster.folder.glob("**/nodes/g*/log.key"))
        right_key = files[0].read_text()

        def restart_gateways_with(key):
            self.cluster.kill("g1", "g2")
            for file in files:
                file.write_text(key)
            self.cluster.up()

        restart_gateways_with("another")
        wait_until("it says why", lambda: "log.key" in self.cluster.guest("shop")["reason"])
        restart_gateways_with(right_key)
        self.check_it_is_carried_out_once()
