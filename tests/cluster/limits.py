"""What the tests of limits share, here and in tests/limits."""

import shutil
import socket
import urllib.parse

import modules
from harness import PATIENCE, ClusterTest, fresh_key, wait_until, wasm

MIB = 1 << 20


def get(url, key=None):
    """A request as its bytes."""
    header = f"Idempotency-Key: {key}\r\n" if key else ""
    return f"GET {urllib.parse.urlsplit(url).path} HTTP/1.1\r\nHost: test\r\n{header}\r\n".encode()


class LimitTest(ClusterTest):
    def ask(self, name, target, body=None):
        """The number that a guest of guests/hoarder.c answers with."""
        reply = self.cluster.insist(name, "POST", target, body)
        self.assertEqual(reply.status, 200, reply.body)
        return int(reply.body)

    def hoard(self, name, kind):
        """Has the guest take all its "memory", in pages, or its "data", in MiB. Returns how much."""
        return sum(iter(lambda: self.ask(name, f"/{kind}/16"), 0))

    def connect(self, url, count):
        parts = urllib.parse.urlsplit(url)
        return [self.enterContext(socket.create_connection((parts.hostname, parts.port), PATIENCE))
                for _ in range(count)]

    def assertRuns(self, module):
        """Its hosts run a module whose _start returns at once."""
        done = self.deploy_bytes(module)
        self.cluster.run("stop", "limit", "--yes", check=False)
        self.assertRefused(done, "exited with status 0")

    def deploy_bytes(self, module):
        path = self.cluster.folder / "limit.wasm"
        path.write_bytes(module)
        return self.cluster.run("deploy", "limit", path, check=False)

    def write_module(self, size, seed=0):
        path = self.cluster.folder / "module.wasm"
        path.write_bytes(modules.padded(wasm("hoarder").read_bytes(), size, seed))
        return path

    def back_up(self, name):
        """Returns the file, and a check that a restored guest has all that this one had."""
        key, path = fresh_key(), self.cluster.folder / f"{name}.backup"
        first = self.cluster.insist(name, "POST", "/sum", headers=key)
        self.cluster.run("backup", name, path)

        def check(copy):
            again = self.cluster.insist(copy, "POST", "/sum", headers=key)
            self.assertEqual((again.body, again.headers["Idempotent-Replayed"]), (first.body, "true"))
            self.assertEqual(self.ask(copy, "/sum"), int(first.body))
        return path, check

    def start_afresh(self, **flags):
        """As after a disaster. The old cluster's folder lasts until the test ends."""
        self.cluster.down()
        return self.start(**flags)

    def lose_etcd_and_rebuild(self):
        cluster = self.cluster
        guests = cluster.status()["guests"]

        def is_on_disk(guest, host):
            return any(cluster.data_dir(host).glob(f"module-{guest['module']}*"))
        wait_until("the disks have the modules", lambda: all(
            is_on_disk(guest, seat["host"]) for guest in guests for seat in guest["replicas"]))
        cluster.kill("e1")
        shutil.rmtree(cluster.folder / "etcd")
        report = cluster.report("rebuild", "--dir", cluster.folder)
        self.assertEqual({guest["name"]: guest["outcome"] for guest in report["guests"]},
                         {guest["name"]: "rebuilt" for guest in guests})
