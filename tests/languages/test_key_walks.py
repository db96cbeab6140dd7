"""The SDKs that read a store's keys ahead."""

from harness import BUILD, ClusterTest


def expected_walk():
    """Each key with the size of its value, after the writes that the guests' /walk makes on its way."""
    sizes = {f"w/{number}": 3000 if number % 50 == 0 else number % 7 for number in range(100, 400) if number % 40 != 2}
    sizes |= {f"w/{number}": 9 for number in range(100, 400) if number % 40 in (13, 31)}
    sizes |= {f"w/{number}a": 9 for number in range(100, 400) if number % 40 == 21}
    return [f"{key}={size}" for key, size in sorted(sizes.items())]


class KeyWalks(ClusterTest):
    def check(self, guest, *flags):
        cluster = self.start(hosts=3)
        cluster.run("deploy", "app", BUILD / f"languages/{guest}.wasm", *flags)
        reply = cluster.insist("app", "GET", "/walk")
        self.assertEqual((reply.status, reply.body.decode().split()), (200, expected_walk()))

    def test_a_walk_in_go_sees_the_writes_that_are_made_during_it(self):
        self.check("sdk-go", "--listen")

    def test_a_walk_in_javascript_sees_the_writes_that_are_made_during_it(self):
        self.check("javascript")
