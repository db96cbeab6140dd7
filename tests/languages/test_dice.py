"""A language's own generator does not repeat after a restore what the original drew."""

from harness import BUILD, ClusterTest


class Dice(ClusterTest):
    def assert_copy_draws_anew(self, module, *flags):
        cluster = self.start(hosts=7)
        cluster.run("deploy", "original", BUILD / f"languages/{module}.wasm", *flags)
        cluster.insist("original", "GET", "/")
        cluster.run("backup", "original", cluster.folder / "backup")
        cluster.run("restore", "copy", cluster.folder / "backup")
        first, second = (set(cluster.insist(name, "GET", "/").body.split()) for name in ("original", "copy"))
        self.assertGreater(len(first), 1)
        self.assertEqual(first & second, set())

    def test_c(self):
        self.assert_copy_draws_anew("dice-c")

    def test_go(self):
        self.assert_copy_draws_anew("dice-go", "--listen")

    def test_javascript(self):
        self.assert_copy_draws_anew("dice")
