"""What people write is refused by name if a member is unknown or misplaced. What they do is in the history."""
import pathlib
import re

from harness import ClusterTest, wait_until, wasm
from shops import ShopTest

VERBS = (pathlib.Path(__file__).parents[2] / "src/cluster/api/verbs.h").read_text()
CHANGING_VERBS = re.findall(r'"(POST|PUT|DELETE)",\s+"([^"]+)"', VERBS)
# A module, a file, a held call or a disaster must come first.
NEED_A_SCENE = {("POST", "/v1/guests"), ("PUT", "/v1/uploads/*"), ("POST", "/v1/uploads/*/restore"),
                ("POST", "/v1/guests/*/calls"), ("POST", "/v1/archive/site"), ("POST", "/v1/guests/*/recover"),
                ("DELETE", "/v1/kept/*"), ("POST", "/v1/rebuild"), ("POST", "/v1/guests/*/salvage")}


class Misspellings(ClusterTest):
    def test_every_verb_that_changes_anything_refuses_an_unknown_member(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        history = cluster.run("history").stdout
        self.assertGreater(len(CHANGING_VERBS), 30)
        for method, pattern in CHANGING_VERBS:
            path = pattern.replace("*", "shop")
            replies = [cluster.admin("c1", method, path + "?caller-token=1")]
            if "/uploads/" not in path:  # A piece is bytes, and a restore needs those first.
                replies.append(cluster.admin("c1", method, path, {"caller-token": "x"}))
            for reply in replies:
                self.assertEqual((reply.status, b"caller-token" in reply.body), (400, True), f"{method} {path}")
        self.assertEqual(cluster.run("history").stdout, history)

    def test_a_member_that_is_given_twice_is_refused(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop")
        for method, path, body in (("PUT", "caller-token", '{"token": "a", "overlap": false, "token": "b"}'),
                                   ("POST", "upgrade", '{"partners": {"overlap": false, "overlap": true}}')):
            reply = cluster.admin("c1", method, f"/v1/guests/shop/{path}", body)
            self.assertEqual((reply.status, b"given twice" in reply.body), (400, True), path)

    def test_the_routes_of_gateways_and_hosts_refuse_an_unknown_member(self):
        cluster = self.start(hosts=3, gateways=1)
        cluster.deploy("shop")
        hosted = f"/v1/hosted/{cluster.guest('shop')['id']}"
        for node, topic in (("g1", "calls"), ("g1", "snapshot"), ("g1", "backed-up"), ("h1", "export")):
            reply = cluster.admin(node, "POST", f"{hosted}/{topic}", {"revison": 1})
            self.assertEqual((reply.status, b"revison" in reply.body), (400, True), topic)

    def test_only_a_secret_that_is_there_can_be_unset(self):
        cluster = self.start(hosts=6)
        cluster.deploy("shop", "payments", f"--secret=bank={cluster.file}", f"--secret=other={cluster.file}")
        cluster.run("backup", "shop", backup := cluster.folder / "backup", "--plain")
        for words in (("upgrade", "shop"), ("restore", "copy", backup)):
            self.assertRefused(cluster.run(*words, "--unset-secret=bnak", check=False), "--unset-secret", "does not have")
        for _ in ("the order", "its repeat"):
            order = {"id": "once", "partners": {"unset_secrets": ["bank"]}}
            left = cluster.admin("c1", "POST", "/v1/guests/shop/upgrade", order).json["secrets"]
            self.assertEqual([secret["name"] for secret in left], ["other"])

    def test_every_verb_that_changes_or_copies_out_anything_is_in_the_history(self):
        cluster = self.start(hosts=7, gateways=2)
        cluster.deploy("shop", "payments", "--on=h1,h2,h3")
        cluster.deploy("till", "payments", "--on=h1,h4,h5")
        cluster.kill("h6", "h7")
        wait_until("they are missed", lambda: [host["state"] for host in cluster.status()["hosts"]].count("down") == 2)
        token = {"token": "example"}
        uses = [("POST", "/v1/guests/*/upgrade", "shop", {"rate_limit": 9}),
                ("POST", "/v1/guests/*/backup", "shop", None),
                ("GET", "/v1/guests/*/file-ticket", "shop", None),
                ("PUT", "/v1/guests/*/drain", "shop", None),
                ("PUT", "/v1/guests/*/review", "shop", None),
                ("DELETE", "/v1/guests/*/review", "shop", None),
                ("POST", "/v1/guests/*/accept-keys", "shop", None),
                ("POST", "/v1/guests/*/move", "shop", {"gateway": "g2"}),
                ("PUT", "/v1/guests/*/caller-token", "shop", token),
                ("DELETE", "/v1/guests/*/former-caller-token", "shop", None),
                ("POST", "/v1/guests/*/close", "shop", None),
                ("POST", "/v1/guests/*/retired-caller-tokens", "shop", token),
                ("DELETE", "/v1/guests/*/caller-token", "shop", None),
                ("DELETE", "/v1/guests/*", "shop", None),
                ("DELETE", "/v1/protected-guests/*", "till", None),
                ("POST", "/v1/archive/guests/*/restore", "shop", {}),
                ("PUT", "/v1/hosts/*/roll", "h6", None),
                ("PUT", "/v1/hosts/*/drain", "h6", None),
                ("DELETE", "/v1/hosts/*/drain", "h6", None),
                ("DELETE", "/v1/nodes/*", "h6", None),
                ("DELETE", "/v1/needed-nodes/*", "h7", None),
                ("PUT", "/v1/revoked/*", "h6", None),
                ("PUT", "/v1/needed-nodes/*/revoked", "h7", None),
                ("PUT", "/v1/tenants/*/quota", "ann", {"max_guests": 1}),
                ("POST", "/v1/tenants/*/token", "ann", None),
                ("POST", "/v1/tenants/*/next-token", "ann", None),
                ("DELETE", "/v1/tenants/*/former-token", "ann", None),
                ("DELETE", "/v1/tenants/*/token", "ann", None),
                ("POST", "/v1/rotations", "", {"subject": "tokens"})]
        self.assertEqual(set(CHANGING_VERBS) - {use[:2] for use in uses}, NEED_A_SCENE)
        for method, pattern, name, body in uses:
            before = len(cluster.run("history").stdout.splitlines())
            reply = cluster.admin("c1", method, pattern.replace("*", name).replace("ticket", "ticket?list=2e"), body)
            self.assertLess(reply.status, 300, f"{method} {pattern}: {reply.body}")
            self.assertGreater(len(cluster.run("history").stdout.splitlines()), before, f"{method} {pattern}")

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
