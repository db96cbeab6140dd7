"""A bit flips in a host's translation of a module, and no other host is free."""

import pathlib

import faults
from harness import ClusterTest, fresh_key

CONSTANT = 0x3c5a96e1d2b4870f


class FlippedCode(ClusterTest):
    def flip(self, host):
        """In every copy of the constant, of which all but one are freed memory. Returns how many."""
        process = pathlib.Path(f"/proc/{self.cluster.pid(host)}")
        pattern, flipped = CONSTANT.to_bytes(8, "little"), 0
        with faults.paused(self.cluster, host), (process / "mem").open("r+b", 0) as memory:
            for mapping in (process / "maps").read_text().splitlines():
                span, rights = mapping.split()[:2]
                start, end = (int(address, 16) for address in span.split("-"))
                if not rights.startswith("rw") or end - start > 128 << 20:
                    continue
                memory.seek(start)
                contents, at = memory.read(end - start), -1
                while (at := contents.find(pattern, at + 1)) >= 0:
                    memory.seek(start + at)
                    memory.write(bytes([pattern[0] ^ 4]))
                    flipped += 1
        return flipped

    def test_the_module_is_translated_again_and_the_divergences_end(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "churner")
        try:
            self.assertGreater(self.flip("h1"), 0)
        except PermissionError:
            self.skipTest("it may not write to another process's memory")
        state = 1
        for _ in range(100):
            state = (state * CONSTANT + 1) % 2**64
            self.assertEqual(int(cluster.insist("shop", "POST", "/", "", fresh_key()).body), state)
        cluster.await_whole()
        self.assertIn(cluster.guest("shop")["divergences"], range(1, 5))
