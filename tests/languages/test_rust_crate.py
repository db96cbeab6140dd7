"""The guest servers/checker.rs checks these from within."""

from harness import BUILD, ClusterTest, fresh_key


class RustCrate(ClusterTest):
    SHARED = {"hosts": 3}

    def check(self, path):
        self.cluster.run("deploy", "checker", BUILD / "languages/checker-rust.wasm", "--memory-mib=24")
        self.addCleanup(self.cluster.run, "stop", "checker", "--yes")
        self.assertEqual(self.cluster.insist("checker", "POST", path, "", fresh_key()).body, b"checked")

    def test_keys_and_entries_list_what_is_committed_and_what_the_transaction_wrote(self):
        self.check("/listing")

    def test_the_allocator_keeps_blocks_apart_and_gives_memory_back(self):
        self.check("/allocator")
