"""The ways in which a cluster's control plane goes back in time."""

import json
import shutil

from harness import wait_until
from links import Etcd
from shops import ShopTest


def etcd_for(cluster, node):
    places = json.loads((cluster.folder / "layout.json").read_text())["places"]
    port = next(place["port"] for place in places if place["role"] == "etcd")
    return Etcd(port, cluster.folder / "credentials/nodes" / node)


def damage_between_leaders(cluster, *keys):
    cluster.kill("c1")
    for key in keys:
        assert etcd_for(cluster, "c1").write(key, "damaged")
    cluster.up()


class GoingBack(ShopTest):
    def keep(self, *parts):
        """Copies parts of the cluster's folder, such as "etcd" and "hosts". Their nodes must be down."""
        for part in parts:
            shutil.copytree(self.cluster.folder / part, self.cluster.folder / f"old-{part}")

    def copy(self, *parts):
        self.cluster.kill("e1", *self.cluster.ids("c"))
        self.keep(*parts)
        self.cluster.up()

    def put_back(self, *parts):
        """Their nodes must be down."""
        for part in parts:
            shutil.rmtree(self.cluster.folder / part)
            (self.cluster.folder / f"old-{part}").rename(self.cluster.folder / part)

    def wipe(self, *parts):
        for part in parts:
            shutil.rmtree(self.cluster.folder / part)
            (self.cluster.folder / part).mkdir(mode=0o700)

    def rebuild(self, *flags):
        """Returns what it says of each guest."""
        done = self.cluster.run("rebuild", "--dir", self.cluster.folder, "--json", *flags, check=False)
        self.assertTrue(done.stdout, done.stderr)
        return json.loads(done.stdout)["guests"]

    def await_reason(self, name, words):
        wait_until(f"the status says {words}", lambda: words in self.cluster.guest(name)["reason"])
