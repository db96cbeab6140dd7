"""Timers, webhooks and secrets. tests/languages/test_notifiers.py has the other SDKs."""

import base64
import itertools

from harness import ClusterTest, fresh_key, wait_until, wasm
from notifier_cases import NotifierCases


class TimersAndSecrets(NotifierCases, ClusterTest):
    MODULE = wasm("notifier")

    def test_a_guest_that_did_nothing_with_a_signed_webhook_gets_it_again(self):
        cluster = self.start(hosts=6)
        cluster.deploy("ledger", "clerk")
        url = cluster.guest("ledger")["url"].rstrip("/")
        (key := cluster.folder / "signing.txt").write_text("secret")
        cluster.deploy("shop", "notifier", f"--secret=signing={key}", f"--env=HOOKS={url}/pay", "--env=VERSION=1",
                       "--allow-call", url.partition("/g/")[0])
        cluster.insist("ledger", "POST", "/closed")
        self.ask("/set", "paid 0")
        wait_until("an attempt fails", lambda: "status 503" in cluster.run("logs", "shop").stdout)
        wait_until("it is booked", lambda: cluster.insist("ledger", "POST", "/open").body == b"1")

    def test_a_guest_that_failed_at_a_webhook_gets_it_again(self):
        cluster = self.start(hosts=6)
        url = cluster.deploy("ledger", "mirror")
        (key := cluster.folder / "signing.txt").write_text("secret")
        cluster.deploy("shop", "notifier", f"--secret=signing={key}", f"--env=HOOKS={url}/forward", "--env=VERSION=1",
                       "--allow-call", url.partition("/g/")[0])
        cluster.insist("shop", "POST", "/set", "paid 0", fresh_key())
        probes = itertools.count(1)
        wait_until("the guest has seen a second attempt",
                   lambda: int(cluster.insist("ledger", "POST", "/echo", None, fresh_key()).headers["X-Count"]) - next(probes) > 1)

    def test_they_outlive_an_upgrade_dead_nodes_and_a_restore(self):
        self.start_notifier()
        cluster = self.cluster
        self.merchant.refused = {"early fired", "late fired"}
        self.ask("/set", "early 0")
        self.merchant.await_post("early fired", 503)
        cluster.run("upgrade", "shop", "--env=VERSION=2")
        cluster.kill(*cluster.ids("g"), *cluster.seats("shop"))
        cluster.up()
        cluster.await_whole()
        self.ask("/set", "late 3000")
        cluster.run("stop", "shop", "--yes", "--backup", cluster.folder / "shop.backup", "--plain")
        cluster.run("restore", "shop", cluster.folder / "shop.backup", "--continue")
        self.merchant.refused = set()
        for name in ("early", "late"):
            self.merchant.await_post(f"{name} fired")
            self.assertEqual(self.ask("/get", name), "1")
        self.assert_each_has_one_key_and_is_signed("early fired", "late fired")

    def test_no_command_prints_a_secret_and_no_file_of_the_cluster_holds_it(self):
        self.start_notifier()
        value = "sk_live_0f1e2d3c4b5a69788796"
        printed = [self.secret("set", "shop", "api", input=f"\ufeff{value}\n")]
        self.assertEqual(self.ask("/secret", "api"), value)
        self.assertEqual(self.secret("list", "shop").stdout, "api\nsigning\n")
        printed += [self.cluster.run(*words, check=False) for words in
                    (["status", "--json"], ["history"], ["logs", "shop"], ["upgrade", "shop", f"--secret=api={value}"])]
        self.assertNotIn(value, "".join(done.stdout + done.stderr for done in printed))
        self.assertRefused(self.secret("set", "shop", "api", input="\n", check=False), "empty")
        self.assertRefused(self.secret("set", "shop", "api", input="x" * 30_000, check=False), "KiB")
        wide = self.cluster.folder / "wide"
        wide.write_text("token\r\n", encoding="utf-16")
        self.assertRefused(self.secret("set", "shop", "api", wide, check=False), "UTF-8")
        self.assertRefused(self.secret("remove", "shop", "other", check=False), "no such secret")
        self.secret("remove", "shop", "signing")
        self.ask("/secret", "signing", status=404)

        self.cluster.down()
        for file in filter(lambda path: path.is_file(), self.cluster.folder.rglob("*")):
            content = file.read_bytes()
            self.assertFalse(value.encode() in content or base64.b64encode(value.encode()) in content, file)
        self.cluster.up()
        self.assertEqual(self.ask("/secret", "api"), value)

    def test_a_manifest_that_changes_only_live_settings_restarts_nothing(self):
        cluster = self.start(hosts=4)
        manifest = cluster.folder / "tercet.toml"
        (cluster.folder / "key").write_text("first")
        manifest.write_text(f'name = "shop"\nmodule = "{wasm("trader")}"\n[secret]\nkey = "key"\n[env]\nB = "1"\nA = "2"\n')
        cluster.run("deploy", "--manifest", manifest, "--env=C=3")
        self.assertRegex(self.ask("/book/7"), "^7 1 ")
        (cluster.folder / "key").write_text("second")
        cluster.run("upgrade", "--manifest", manifest, "--rate-limit=777")
        self.assertRegex(self.ask("/book/7"), "^7 2 ")
        self.assertEqual(self.secret("list", "shop").stdout, "key\n")
        cluster.run("upgrade", "--manifest", manifest, "--env=A=3", "--discard-memory")
        self.assertRegex(self.ask("/book/7"), "^7 1 ")
