"""A Go program outside Tercet, as `go test` runs it, is refused what a guest is refused."""

import os
import pathlib
import subprocess

from harness import BUILD, ClusterTest, fresh_key


class GoOutsideTercet(ClusterTest):
    maxDiff = None

    def test_each_limit_of_a_transaction_is_that_of_a_guest(self):
        cluster = self.start(hosts=3)
        cluster.run("deploy", "shop", BUILD / "languages/refusals-go.wasm", "--listen")
        in_guest = cluster.insist("shop", "POST", "/", None, fresh_key()).body.decode().splitlines()
        outside = subprocess.check_output(
            ["/usr/lib/go-1.23/bin/go", "run", "-buildvcs=false", "."], cwd=pathlib.Path(__file__).parent / "refusals/go",
            env=os.environ | {"NATIVE": "1", "GOTOOLCHAIN": "local"}, text=True).splitlines()
        self.assertEqual(outside, in_guest)
        # Each limit is tried at its maximum, and then just beyond.
        self.assertEqual([line.endswith("<nil>") for line in in_guest[:26]], [True] * 13 + [False] * 13)
