"""A guest's requests, memory and environment are on disks only under keys that its stop destroys."""
import contextlib
import json
import shutil
import time
import unittest

import host_files
from harness import ClusterTest, wait_until
from marks import quiet
from sites import SiteTest

# No part of the card repeats, or is a word. So even a compressed state has it in one piece.
CARD, FIRST, SECOND = b"Qz7-4929x1873Jv5026k", b"first-bank-key", b"second-bank-key"
PAYMENT = json.dumps({"from": 1, "to": 2, "amount": 1, "memo": CARD.decode()})


def holders(folder, *texts):
    found = []
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            contents = path.read_bytes() if path.is_file() else b""
            found += [(path, text) for text in texts if text in contents]
    return found


class DataAtRest(ClusterTest):
    def setUp(self):
        self.start(hosts=4)
        self.cluster.deploy("shop", "payments", f"--env=BANK_KEY={FIRST.decode()}", "--on=h1,h2,h3")
        self.assertEqual(self.pay(), 1)

    def pay(self):
        return self.cluster.insist("shop", "POST", "/transfer", PAYMENT).json["seq"]

    def holders(self, *texts):
        return holders(self.cluster.folder, *texts)

    def test_no_file_has_them_in_the_clear_and_a_stop_leaves_no_key(self):
        cluster, folder = self.cluster, self.cluster.data_dir("h1")
        cluster.run("upgrade", "shop", f"--env=BANK_KEY={SECOND.decode()}", "--force")
        wait_until("h1 has a snapshot", lambda: any(
            b"TercetSn" in host_files.plain_snapshot(path) for path in folder.glob("snapshot-*")))
        wait_until("h1 has logged it all", lambda: SECOND in host_files.plain_log(folder))
        self.assertIn(CARD, host_files.plain_log(folder))
        self.assertEqual(self.holders(CARD, FIRST, SECOND), [])
        self.assertNotIn(b"TercetSn", next(folder.glob("snapshot-*")).read_bytes())

        [key] = host_files.secrets(folder).values()
        with next(folder.glob("key-*")).open("rb") as key_file:
            cluster.run("stop", "shop", "--yes")
            wait_until("the key is gone", lambda: not list(folder.glob("key-*")))
            self.assertEqual(set(key_file.read()), {0})
        self.assertEqual(self.holders(key, CARD, FIRST, SECOND), [])

    def assert_a_new_seat_gets_the_environment(self):
        self.cluster.await_whole()
        self.cluster.run("drain", "h1")
        self.assertIn(FIRST, host_files.plain_log(self.cluster.data_dir("h4")))
        self.assertEqual(self.pay(), 2)
        self.assertEqual(self.holders(FIRST), [])

    def test_the_environment_outlives_every_process(self):
        self.cluster.kill(*self.cluster.ids(""))
        self.cluster.up()
        self.assert_a_new_seat_gets_the_environment()

    def test_the_environment_outlives_etcd(self):
        cluster = self.cluster
        cluster.kill(*cluster.ids(""))
        shutil.rmtree(cluster.folder / "etcd")
        (cluster.folder / "etcd").mkdir(mode=0o700)
        cluster.run("rebuild", "--dir", cluster.folder)
        self.assert_a_new_seat_gets_the_environment()


class RestoredStates(SiteTest):
    @quiet
    def test_one_leaves_every_host_as_soon_as_its_last_seat_has_a_snapshot(self):
        cluster = self.start(hosts=3, gateways=1, archivers=0)
        backup, hosts = cluster.folder / "backup", cluster.folder / "hosts"
        cluster.deploy("till")
        cluster.insist("till", "POST", "/transfer", PAYMENT)
        cluster.run("stop", "till", "--yes", "--backup", backup)
        cluster.run("inject", "g1", "--cut=both", "--peer=h3")
        restore = self.begin("restore", "till", backup, "--continue")
        wait_until("all have the state", lambda: len({path.parent for path, _ in holders(hosts, CARD)}) == 3)
        wait_until("h1 needs the leader no more", lambda: any(
            (seat["host"], seat["state"]) == ("h1", "voting") for seat in (cluster.guest("till") or {}).get("replicas", [])))
        cluster.run("inject", "c1", "--cut=both", "--peer=h1")
        self.await_down("h1")
        cluster.run("inject", "g1", "--clear")
        self.assertEqual(restore.wait(), 0)

        # A new gateway does not know that h3 has a snapshot, so h1 must keep the state for now.
        cluster.kill("h3")
        self.launch("g1")
        wait_until("it has the guest", lambda: (guest := cluster.guest("till"))["epoch"] > 1 and guest["state"] == "paused")
        cluster.run("inject", "c1", "--clear")
        wait_until("the leader hears h1", lambda: self.is_up("h1"))
        time.sleep(3)  # Nothing shows when h1 offers to drop the state, which it does each second.
        self.assertTrue(holders(hosts / "h1", CARD))
        self.launch("h3")
        cluster.await_whole()
        wait_until("none has it", lambda: not holders(hosts, CARD), patience=12)
        self.assertEqual(self.pay(), 2)


if __name__ == "__main__":
    unittest.main()
