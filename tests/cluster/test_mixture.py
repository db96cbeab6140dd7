"""Random faults, some of them overlapping, under verified load.

For the long run: MIXTURE_SECONDS=600 python3 -m unittest test_mixture. MIXTURE_SEED repeats the
choice of faults.
"""

import contextlib
import os
import random
import time

import faults
from harness import ClusterTest, check_placement

SECONDS = float(os.environ.get("MIXTURE_SECONDS", 15))
SEED = int(os.environ.get("MIXTURE_SEED", random.randrange(10**9)))


class Mixture(ClusterTest):
    def host_faults(self, host):
        """Of these, one at a time: two disks that forget at once could lose what was saved."""
        cluster = self.cluster
        return {
            "wipe": lambda: faults.wiped(cluster, host),
            "restore": lambda: faults.restored(cluster, host, self.backups[host]),
            "damage": lambda: faults.damaged(cluster, host, self.random),
            "corrupt": lambda: self.corrupted(host),
        }

    def node_faults(self, node):
        cluster = self.cluster
        common = {"kill": lambda: faults.killed(cluster, node),
                  "pause": lambda: faults.paused(cluster, node)}
        if node not in cluster.nodes:
            return common
        return common | {
            "cut off": lambda: faults.cut_off(cluster, node),
            "deafen": lambda: faults.injected(cluster, [node], cut_in=True),
            "mute": lambda: faults.injected(cluster, [node], cut_out=True),
            "cut from etcd": lambda: faults.injected(cluster, [node], cut_etcd=True),
            "starve": lambda: faults.injected(cluster, [node], cpu=0.95),
            "delay": lambda: faults.injected(cluster, [node], delay_ms=40, jitter_ms=40,
                                             disk_delay_ms=40),
        }

    @contextlib.contextmanager
    def corrupted(self, host):
        guest = next(guest for guest in self.guests if host in self.hosts_of(guest))
        self.cluster.admin(host, "PUT", "/v1/fault", {"corrupt": guest["id"]})
        yield

    @staticmethod
    def hosts_of(guest):
        return [replica["host"] for replica in guest["replicas"]]

    def choose_round(self):
        """One to three nodes that matter now, each with a fault."""
        self.guests = self.cluster.status()["guests"]
        guest = self.random.choice(self.guests)
        seats = self.hosts_of(guest)
        candidates = [*seats, guest["gateway"], self.cluster.leader(),
                      self.random.choice(self.cluster.ids("e"))]
        chosen = []
        for node in self.random.sample(candidates, self.random.choice([1, 2, 2, 3])):
            kinds = self.node_faults(node)
            if node == seats[0]:
                kinds |= self.host_faults(node)
            kind = self.random.choice(sorted(kinds))
            chosen.append((kind, node, kinds[kind]))
        # `up` waits for the cluster to be ready, so faults that end with it must end last.
        return sorted(chosen, key=lambda fault: fault[0] not in ("kill", "wipe", "restore", "damage"))

    def test_no_mixture_of_faults_loses_or_doubles_a_payment(self):
        print(f"MIXTURE_SEED={SEED}", flush=True)
        self.random = random.Random(SEED)
        cluster = self.start(hosts=9, gateways=2, controllers=2, etcd_members=3)
        self.start_load(["h1,h2,h3", "h1,h4,h5", "h2,h4,h6"])
        self.backups = {host: faults.back_up(cluster, host) for host in cluster.ids("h")}

        end = time.monotonic() + SECONDS
        while time.monotonic() < end:
            with contextlib.ExitStack() as harm:
                for kind, node, fault in self.choose_round():
                    print(time.strftime("%T"), kind, node, flush=True)
                    harm.enter_context(fault())
                    time.sleep(self.random.expovariate(1 / 0.2))
                time.sleep(self.random.uniform(0, 2.5))
            cluster.await_whole()
            self.load.await_replies(count=20)
            check_placement(cluster.status())
            host = self.random.choice(cluster.ids("h"))
            self.backups[host] = faults.back_up(cluster, host)
        bench, audit = self.verify()
        print(f"{bench['counts']}; {audit['events']} events audited", flush=True)
