"""Controllers and etcd fail under verified load. Guests serve on, and repairs resume."""

import faults
from harness import ClusterTest, wait_until


class ControlFails(ClusterTest):
    def start_loaded(self, **flags):
        self.start(hosts=7, **flags)
        self.start_load(["h1,h2,h3", "h1,h4,h5"], rate=300)

    def replace_a_host(self):
        host = self.cluster.seats("load-1")[0]
        with faults.killed(self.cluster, host):
            wait_until(f"{host} is replaced", lambda: host not in self.cluster.seats("load-1"))
            self.load.await_replies()

    def test_another_controller_takes_over_from_one_that_is_killed_paused_or_cut_off(self):
        self.start_loaded(controllers=2)
        for fault in (faults.killed, faults.paused, faults.cut_off):
            leader = self.cluster.leader()
            with fault(self.cluster, leader):
                wait_until("another leads", lambda: self.cluster.leader() != leader)
                self.replace_a_host()
        self.verify()

    def test_guests_serve_on_without_a_controller_and_without_etcd(self):
        self.start_loaded()
        for fault in (faults.killed(self.cluster, "c1"), faults.killed(self.cluster, "e1"),
                      faults.paused(self.cluster, "e1"), faults.etcd_cut_off(self.cluster)):
            with fault:
                # Long enough, at this rate, for every timeout on etcd and the leader to pass.
                self.load.await_replies(count=300)
        self.replace_a_host()
        self.verify()

    def test_a_host_that_dies_while_etcd_is_away_is_replaced_when_it_is_back(self):
        self.start_loaded()
        with faults.paused(self.cluster, "e1"):
            self.cluster.kill("h1")
            wait_until("delivery pauses", lambda: self.cluster.metrics("g1").get(
                'tercet_guest_state{guest="load-1",state="paused"}'))
        self.load.await_replies()
        self.verify()

    def test_repairs_go_on_without_any_one_member_of_etcd(self):
        self.start_loaded(etcd_members=3)
        for fault, member in ((faults.killed, "e1"), (faults.paused, "e2"), (faults.killed, "e3")):
            with fault(self.cluster, member):
                self.replace_a_host()
        self.verify()
