"""The shop of docs/recipes.md, with input that the page does not give it."""

import pathlib
import re
import subprocess

from harness import ClusterTest, Outside, tercet, wait_until

PAGE = pathlib.Path(__file__).resolve().parents[2] / "docs/recipes.md"


class RecipeShop(ClusterTest):
    def test_long_names_that_begin_alike_are_two_orders(self):
        told = []
        bank = self.enterContext(Outside(is_held=lambda path, _, body: path == "/paid" and told.append(body)))
        cluster = self.start(hosts=3)
        project = cluster.folder / "shop"
        tercet("new", project, "--language", "c")
        (project / "payments.c").unlink()
        program = re.search(r"cat > shop/main.c <<'END'\n(.*?)\nEND", PAGE.read_text(), re.S)[1]
        (project / "main.c").write_text(program.replace("http://127.0.0.1:9090", bank.origin))
        (project / "token").write_text("t" * 200)
        subprocess.run(["make", "-sC", project], check=True)
        cluster.run("deploy", "shop", project / "shop.wasm", "--allow-call", bank.origin, f"--secret=bank-token={project}/token")
        orders = [b"x" * 100 + end for end in (b"1", b"2")]
        self.assertEqual([cluster.insist("shop", "POST", "/", order).status for order in [*orders, b"x" * 200]], [200, 200, 400])
        wait_until("both webhooks have come", lambda: len(told) >= 2)
        self.assertCountEqual(set(told), orders)
