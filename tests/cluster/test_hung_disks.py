"""Disks hang, and report no error. Their hosts live on, and answer everything else."""

import faults
from harness import ClusterTest, fresh_key, request, wait_until


class DisksHang(ClusterTest):
    def setUp(self):
        self.start(hosts=9)

    def hang(self, *hosts):
        for host in hosts:
            self.addCleanup(self.cluster.kill, host)  # It would wait for its last sync to exit.
            reply = self.cluster.admin(host, "PUT", "/v1/fault", {"disk_delay_ms": 60_000})
            self.assertEqual(reply.status, 204)

    def await_shown(self, *hosts):
        def shown():
            return {host["id"] for host in self.cluster.status()["hosts"] if host["state"] != "up"}
        wait_until("the status shows them", lambda: shown() == set(hosts))

    def test_two_seats_whose_disks_hang_together_are_replaced(self):
        self.start_load(["h1,h2,h3"])
        self.load.await_replies()
        self.hang("h1", "h2")
        wait_until("both have left", lambda: not {"h1", "h2"} & set(self.cluster.seats("load-1")),
                   patience=20)
        self.load.await_replies()
        self.verify()

    def test_an_idle_guest_leaves_a_hung_disk_before_it_needs_it(self):
        self.cluster.deploy("shop", "payments", "--on", "h1,h2,h3")
        self.hang("h1")
        self.await_shown("h1")
        wait_until("h1 has left", lambda: "h1" not in self.cluster.seats("shop"), patience=20)
        self.cluster.kill("h2")
        self.assertEqual(self.cluster.insist("shop", "GET", "/total").status, 200)

    def test_an_idle_host_whose_disk_hangs_is_not_chosen(self):
        self.cluster.deploy("shop", "payments", "--on", "h1,h2,h3")
        self.cluster.deploy("other", "payments", "--on", "h4,h5,h6")
        self.hang("h7", "h8", "h9")
        self.await_shown("h7", "h8", "h9")
        self.cluster.kill("h1")
        self.assertEqual(self.cluster.insist("shop", "GET", "/total").status, 200)
        log = (self.cluster.folder / "logs" / f"{self.cluster.leader()}.log").read_text()
        self.assertRegex(log, "building a replica on h[456]")
        self.assertNotRegex(log, "building a replica on h[789]")

    def test_a_standby_outlasts_a_short_stall_of_its_disk(self):
        cluster = self.cluster
        cluster.deploy("shop", "payments", "--on", "h1,h2,h3", "--memory-mib=512")
        wait_until("it has a standby", lambda: cluster.guest("shop")["standby_state"] == "ready")
        standby = cluster.guest("shop")["standby"]
        with faults.injected(cluster, [standby], disk_delay_ms=2000):
            self.await_shown(standby)
        self.await_shown()
        log = (cluster.folder / "logs" / f"{cluster.leader()}.log").read_text()
        self.assertNotRegex(log, "giving up the fourth replica|retiring its seat")

    def test_a_guest_whose_disks_all_hang_is_not_said_to_serve(self):
        url = self.cluster.deploy("shop", "payments", "--on", "h1,h2,h3")
        self.hang(*self.cluster.ids("h"))
        with self.assertRaises(TimeoutError):
            request("GET", url + "/total", None, fresh_key(), timeout=1)
        wait_until("it is paused", lambda: self.cluster.guest("shop")["state"] == "paused", patience=20)
