"""What one RS256 check takes of a Go guest's own clock, with the overlay and without it."""

from harness import BUILD, ClusterTest
from open_bugs import demand, open_bug


class Signatures(ClusterTest):
    SHARED = {"hosts": 3}

    def microseconds_in(self, guest):
        self.cluster.run("deploy", guest, BUILD / f"languages/{guest}.wasm", "--listen")
        self.addCleanup(self.cluster.run, "stop", guest, "--yes")
        return int(self.cluster.insist(guest, "GET", "/microseconds-to-verify").body)

    def test_a_build_with_the_overlay_checks_one_within_a_millisecond(self):
        self.assertLess(self.microseconds_in("sdk-go"), 1000)

    @open_bug
    def test_a_plain_build_checks_one_within_a_millisecond(self):
        took = self.microseconds_in("stock-go")
        demand(took < 1000, f"it took {took} microseconds")
