"""The history of who did what, tenants' and callers' tokens changing, and secrets from files."""

import hashlib
import json

from harness import ClusterTest, request, tercet, wait_until, wasm


class Tenant:
    def __init__(self, cluster, name, *flags):
        self.file = cluster.folder / f"{name}-{len(list(cluster.folder.glob('*.json')))}.json"
        cluster.run("token", name, "--out", self.file, *flags)
        self.token = json.loads(self.file.read_text())["token"]

    def run(self, *arguments, **options):
        return tercet(*arguments, "--cluster", self.file, **options)

    def history(self):
        return json.loads(self.run("history", "--json").stdout)["actions"]

    def is_admitted(self):
        return self.run("status", check=False).returncode == 0


def summary(actions):
    return [(action["by"], action["action"], action["subject"]) for action in actions]


class History(ClusterTest):
    SHARED = {"hosts": 9, "gateways": 2, "controllers": 2}

    def secret(self, name, text):
        path = self.cluster.folder / name
        path.write_text(text)
        return path

    def test_the_history_outlasts_a_leader_and_shows_a_tenant_only_her_own(self):
        cluster = self.cluster
        ann, bob = Tenant(cluster, "ann"), Tenant(cluster, "bob")
        backup = cluster.folder / "shop.backup"
        ann.run("deploy", "shop", wasm("payments"), "--env=PASSWORD=hunter2")
        bob.run("deploy", "blog", wasm("hello"))
        self.assertRefused(bob.run("stop", "shop", "--yes", check=False))
        ann.run("upgrade", "shop", "--env=PASSWORD=hunter3")
        cluster.run("move", "shop", "g2")
        cluster.run("backup", "shop", backup)
        cluster.kill(cluster.leader())
        ann.run("stop", "shop", "--yes")
        cluster.up()
        ann.run("restore", "shop", backup)
        cluster.run("stop", "shop", "--yes")
        cluster.run("stop", "blog", "--yes")

        anns = [("operator", "token", "ann"), ("tenant ann", "deploy", "shop"),
                ("tenant ann", "upgrade", "shop"), ("operator", "backup", "shop"),
                ("tenant ann", "stop", "shop"), ("tenant ann", "restore", "shop"),
                ("operator", "stop", "shop")]
        history = ann.history()
        self.assertEqual(summary(history), anns)
        self.assertEqual(history[1]["token"], hashlib.sha256(ann.token.encode()).hexdigest()[:8])
        self.assertIn(hashlib.sha256(wasm("payments").read_bytes()).hexdigest(), history[2]["detail"])
        self.assertNotRegex(json.dumps(history), r"hunter|\b[hgc]\d\b|bob|blog")
        self.assertEqual(summary(cluster.report("history", "shop")["actions"]),
                         anns[1:3] + [("operator", "move", "shop")] + anns[3:])
        self.assertIn("tenant bob", cluster.run("history").stdout)

        leader = cluster.nodes[cluster.leader()]["admin_url"]
        for book, status in {"by-ann": 200, "by-bob": 404, "for-bob": 404, "cluster": 404}.items():
            self.assertEqual(request("GET", f"{leader}/v1/history/{book}.0", token=ann.token).status, status)

    def test_a_tenants_former_token_works_until_the_overlap_ends(self):
        first = Tenant(self.cluster, "cat")
        second = Tenant(self.cluster, "cat", "--overlap")
        self.assertEqual((first.is_admitted(), second.is_admitted()), (True, True))
        self.cluster.run("token", "cat", "--end-overlap")
        self.assertEqual((first.is_admitted(), second.is_admitted()), (False, True))

    def test_an_overlap_that_is_begun_again_ends_no_token(self):
        tokens = [Tenant(self.cluster, "cid")] + [Tenant(self.cluster, "cid", "--overlap") for _ in range(3)]
        self.assertEqual([token.is_admitted() for token in tokens], [True] * 4)
        self.cluster.run("token", "cid", "--end-overlap")
        self.assertEqual([token.is_admitted() for token in tokens], [False, False, False, True])

    def test_callers_change_their_token_with_no_refusal_and_no_restart(self):
        dan, eve = Tenant(self.cluster, "dan"), Tenant(self.cluster, "eve")
        self.deploy("vault", "payments", "--tenant=dan", "--caller-token-file", self.secret("old", "sesame\n"))

        def statuses(token):
            return {request("GET", f"{self.cluster.nodes[gateway]['url']}/g/vault/total", token=token).status
                    for gateway in self.cluster.ids("g")}

        wait_until("both gateways know the guest", lambda: statuses("sesame") == {200})
        self.assertRefused(eve.run("caller-token", "vault", "-", input="mine", check=False), "no guest")
        dan.run("caller-token", "vault", "-", "--overlap", input="barley\n")
        wait_until("the new token works", lambda: statuses("barley") == {200})
        self.assertEqual((statuses("sesame"), statuses("rye"), statuses(None)), ({200}, {401}, {401}))
        self.assertEqual(self.cluster.guest("vault")["revision"], 0)

        dan.run("upgrade", "vault", "--env=A=1")
        self.assertEqual((statuses("sesame"), statuses("barley")), ({200}, {200}))
        dan.run("caller-token", "vault", "--end-overlap")
        wait_until("the old token is refused", lambda: statuses("sesame") == {401})
        dan.run("upgrade", "vault", "--env=A=2")
        self.assertEqual((statuses("sesame"), statuses("barley")), ({401}, {200}))

    def test_the_environment_comes_from_files(self):
        def accounts():
            return self.cluster.insist("bank", "GET", "/total").json["total"]

        self.deploy("bank", "payments", "--env-file", self.secret("env", "# Ours\r\n\r\nACCOUNTS=7\r\n"))
        seven = accounts()
        self.cluster.run("stop", "bank", "--yes")
        self.deploy("bank", "payments", "--env-file", self.cluster.folder / "env", "--env=ACCOUNTS=14")
        self.assertEqual(accounts(), 2 * seven)

        bad = self.secret("bad", "A=1\nhunter2\n")
        for command in (("upgrade", "bank"), ("deploy", "other", wasm("hello"))):
            refusal = self.cluster.run(*command, "--env-file", bad, check=False)
            self.assertRefused(refusal, "line 2")
            self.assertNotIn("hunter2", refusal.stderr)
        self.assertRefused(tercet("run", wasm("hello"), "--env-file", bad, check=False), "line 2")
