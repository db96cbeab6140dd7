"""What people write is refused by name if a member is unknown or misplaced. What they do is in the history."""
import pathlib
import re

from harness import ClusterTest, wait_until, wasm
from shops import ShopTest

VERBS = (pathlib.Path(__file__).parents[2] / "src/cluster/api/verbs.h").read_text()


class Misspellings(ClusterTest):
    def test_every_verb_that_changes_anything_refuses_an_unknown_member(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        history = cluster.run("history").stdout
        verbs = re.findall(r'"(POST|PUT|DELETE)",\s+"([^"]+)"', VERBS)
        self.assertGreater(len(verbs), 30)
        for method, pattern in verbs:
            path = pattern.replace("*", "shop")
            replies = [cluster.admin("c1", method, path + "?caller-token=1")]
            if "/uploads/" not in path:  # A piece is bytes, and a restore needs those first.
                replies.append(cluster.admin("c1", method, path, {"caller-token": "x"}))
            for reply in replies:
                self.assertEqual((reply.status, b"caller-token" in reply.body), (400, True), f"{method} {path}")
        self.assertEqual(cluster.run("history").stdout, history)

    def test_a_setting_under_a_table_is_refused(self):
        cluster = self.start(hosts=3)
        manifest, start = cluster.folder / "tercet.toml", f'name = "shop"\nmodule = "{wasm("payments")}"\n'
        for table, key in (("secret", "caller-token-file"), ("env", "caller_token_file"), ("env", "archive")):
            manifest.write_text(f'{start}[{table}]\n{key} = "tercet.toml"\n')
            self.assertRefused(cluster.run("deploy", "--manifest", manifest, check=False), key, f"above [{table}]")
        manifest.write_text(start + 'env = { archive = "mine" }\n')
        cluster.run("deploy", "--manifest", manifest)

    def test_copying_and_removing_a_file_are_in_the_history(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        file = cluster.folder / "rates"
        file.write_text("1")
        for command in (["cp", file, "shop:rates"], ["cp", "shop:rates", cluster.folder / "copy"], ["rm", "shop:rates"]):
            before = cluster.run("history").stdout.count(" files ")
            cluster.run(*command)
            self.assertGreater(cluster.run("history").stdout.count(" files "), before)


class Decisions(ShopTest):
    def test_a_misspelt_answer_sends_nothing_and_a_right_one_is_in_the_history(self):
        cluster = self.start(hosts=3, archivers=0)
        self.open_shop("shop")
        self.bank.held.add(1)
        cluster.insist("shop", "POST", "/charge", {"card": 1, "amount": 5},
                       {"Idempotency-Key": "order-1", "Prefer": "respond-async"})
        wait_until("the bank has the call", lambda: self.bank.arrivals)
        backup, file = cluster.folder / "backup", cluster.folder / "decisions"
        cluster.run("backup", "shop", backup)
        cluster.run("stop", "shop", "--yes")
        self.bank.answering.set()
        cluster.run("restore", "shop", backup)
        wait_until("it is held", lambda: cluster.report("calls", "shop")["held"])
        number = cluster.report("calls", "shop")["calls"][0]["number"]

        for member, word in (('"Status": 200', "Status"), ('"body": "ok"', "needs a status")):
            file.write_text(f'{{"number": {number}, {member}}}')
            self.assertRefused(cluster.run("calls", "shop", "--decisions", file, check=False), word)
            reply = cluster.admin("c1", "POST", "/v1/guests/shop/calls", f'{{"calls": [{file.read_text()}]}}')
            self.assertEqual(reply.status, 400)
        file.write_text(f'{{"number": {number}, "status": 200}}')
        self.assertIn("Sent 0, and answered 1", cluster.run("calls", "shop", "--decisions", file).stdout)
        self.assertEqual(self.bank.arrivals, [1])
        self.assertIn("answer-call", cluster.run("history").stdout)
