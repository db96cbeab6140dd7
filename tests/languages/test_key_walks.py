"""The SDKs that read a store's keys ahead."""

from harness import BUILD, ClusterTest


def expected_walk():
    """Each key with the size of its value, after the writes that the guests' /walk makes on its way."""
    sizes = {f"w/{number}": 3000 if number % 50 == 0 else number % 7 for number in range(100, 400) if number % 40 != 2}
    sizes |= {f"w/{number}": 9 for number in range(100, 400) if number % 40 in (13, 31)}
    sizes |= {f"w/{number}a": 9 for number in range(100, 400) if number % 40 == 21}
    return [f"{key}={size}" for key, size in sorted(sizes.items())]


class KeyWalks(ClusterTest):
    def test_a_walk_sees_the_writes_that_are_made_during_it(self):
        cluster = self.start(hosts=5)
        for guest, flags in (("sdk-go", ["--listen"]), ("javascript", [])):
            with self.subTest(guest):
                cluster.run("deploy", guest, BUILD / f"languages/{guest}.wasm", *flags)
                reply = cluster.insist(guest, "GET", "/walk")
                self.assertEqual((reply.status, reply.body.decode().split()), (200, expected_walk()))
