"""Clients' idempotency keys: whose they are, when they are freed, and how long they last. And callers' tokens."""

import base64
import os
import time
import uuid

from harness import ClusterTest, request, tercet, wait_until, wasm
from test_rolling_upgrade import LAST_RELEASE, NEWEST_FORMAT


def uuid7():
    random = str(uuid.uuid4())
    stamp = f"{time.time_ns() // 1_000_000:012x}"
    return f"{stamp[:8]}-{stamp[8:]}-7{random[15:]}"


def pay(url, key, headers=None):
    """Repeats it while the gateway itself says to."""
    def ask():
        reply = request("POST", url + "/pay", "x", {"Idempotency-Key": key} | (headers or {}))
        is_final = reply.status not in (503, 504) or reply.body == b"closed" or b"UUIDv7" in reply.body
        return is_final and reply
    return wait_until("it is answered", ask)


class Keys(ClusterTest):
    SHARED = {"hosts": 3, "gateways": 2}

    def urls(self, name):
        urls = [f"{self.cluster.nodes[gateway]['url']}/g/{name}" for gateway in ("g1", "g2")]
        for url in urls:
            wait_until("it knows the guest", lambda at=url: request("GET", at).status != 404)
        return urls

    def test_another_caller_gets_no_reply_and_a_retry_by_another_path_does(self):
        self.deploy("callers", "clerk")
        one, other = self.urls("callers")
        for header in ("Client-Cert", "X-Forwarded-User", "Cf-Access-Jwt-Assertion", "Stripe-Account"):
            first = pay(one, header, {header: "ann", "X-Request-Id": "1"})
            self.assertProblem(pay(other, header, {header: "bob"}), 422)
            retry = pay(other, header, {header: "ann", "X-Request-Id": "2", "X-Envoy-Attempt-Count": "2"})
            self.assertEqual((retry.body, retry.headers["Idempotent-Replayed"]), (first.body, "true"))

    def test_merchants_have_their_own_keys_in_a_scope_that_a_backup_keeps(self):
        url, backup = self.deploy("scoped", "clerk", "--key-scope=Authorization"), self.cluster.folder / "scoped"
        merchants = [{"Authorization": f"Bearer {name}"} for name in ("acme", "bolt")]
        self.assertEqual([pay(url, "order", each).body for each in merchants * 2], [b"1", b"2"] * 2)
        for flag, words in (("--key-scope=X-Merchant", "cannot change"), ("--caller-token=t", "no callers' token")):
            self.assertRefused(self.cluster.run("upgrade", "scoped", flag, check=False), words)
        self.cluster.run("backup", "scoped", backup)
        self.cluster.run("stop", "scoped", "--yes")
        url = self.cluster.report("restore", "scoped", backup)["url"]
        self.assertEqual([pay(url, "order", each).body for each in merchants], [b"1", b"2"])

    def test_a_scope_that_changes_on_a_retry_is_refused(self):
        refused = self.cluster.run("deploy", "bad", wasm("clerk"), "--key-scope=X-Request-Id", check=False)
        self.assertRefused(refused, "may change on a retry")

    def test_an_upgrade_adds_a_scope_and_a_header_that_may_change(self):
        url = self.deploy("later", "clerk")
        first = pay(url, "before", {"Shop": "acme"})
        self.cluster.run("upgrade", "later", "--key-scope=Shop", "--ignore-header=Try")
        self.assertEqual(pay(url, "before", {"Shop": "acme"}).headers["Idempotent-Replayed"], "true")
        wait_until("its gateway has heard", lambda: pay(url, "before", {"Shop": "acme", "Try": "2"}).body == first.body)
        self.assertEqual([pay(url, "after", {"Shop": shop}).status for shop in ("acme", "bolt")], [200, 200])

    def test_a_reply_that_did_nothing_frees_its_key(self):
        url = self.deploy("busy", "clerk")
        self.cluster.insist("busy", "POST", "/closed")
        self.assertEqual(pay(url, "order").status, 503)
        self.cluster.insist("busy", "POST", "/open")
        self.assertEqual([pay(url, "order").body for _ in range(2)], [b"1", b"1"])

    def test_a_full_guest_forgets_no_key_and_acknowledges_none_that_it_refuses(self):
        url = self.deploy("full", "clerk", "--key-limit=2", "--key-history=8")
        for number in range(10):
            self.assertEqual(pay(url, f"order-{number}").status, 200)
        wait_until("the status shows it", lambda: self.cluster.guest("full")["key_fill_percent"] == 100)
        metrics = self.cluster.admin(self.cluster.guest("full")["gateway"], "GET", "/metrics").body
        self.assertRegex(metrics, rb'tercet_guest_key_fill_ratio\{.*guest="full".*\} 1\b')

        wait_until("its log warns", lambda: "keys is 80% full" in self.cluster.run("logs", "full").stdout)
        refused = pay(url, "more", {"Prefer": "respond-async"})
        self.assertProblem(refused, 503)
        self.assertIn("--key-lifetime", refused.json["detail"])
        self.assertEqual({pay(url, uuid7()).status for _ in range(20)}, {200})
        self.assertProblem(pay(url, "order-0"), 410)
        self.cluster.run("upgrade", "full", "--key-history=100")
        self.assertEqual(pay(url, "more").status, 200)


class Tokens(ClusterTest):
    SHARED = {"hosts": 3}

    def await_status(self, url, token, status):
        wait_until(f"{token} gets {status}", lambda: request("GET", url, token=token).status == status)

    def test_an_empty_one_is_refused_wherever_it_is_given(self):
        cluster, path, backup = self.cluster, self.cluster.folder / "empty", self.cluster.folder / "backup"
        url = self.deploy("shut", "clerk", "--caller-token=secret")
        cluster.run("backup", "shut", backup)
        module = base64.b64encode(wasm("clerk").read_bytes()).decode()
        for empty in ("", " ", "\r\n", "\ufeff\n"):
            path.write_bytes(empty.encode())
            for command in (["deploy", "new", wasm("clerk")], ["upgrade", "shut"], ["restore", "new", backup]):
                for flags in (["--caller-token", empty], ["--caller-token-file", path], ["--caller-token-file", ""]):
                    self.assertRefused(cluster.run(*command, *flags, check=False), "is empty")
            self.assertRefused(cluster.run("caller-token", "shut", path, check=False), "is empty")
            by_variable = tercet("deploy", "new", wasm("clerk"), "--cluster", cluster.folder / "cluster.json",
                                 check=False, env=os.environ | {"TERCET_CALLER_TOKEN": empty})
            self.assertRefused(by_variable, "TERCET_CALLER_TOKEN is empty")
            for method, route, body in (("POST", "", {"name": "new", "wasm": module, "caller_token": empty}),
                                        ("POST", "/shut/upgrade", {"caller_token": empty}),
                                        ("PUT", "/shut/caller-token", {"token": empty}),
                                        ("PUT", "/shut/caller-token", {})):
                refused = cluster.admin(cluster.leader(), method, "/v1/guests" + route, body)
                self.assertEqual(refused.status, 400, refused.body)
                self.assertIn(b"is empty", refused.body)
        swallowed = cluster.run("deploy", "new", wasm("clerk"), "--caller-token=", "--protect", check=False)
        self.assertRefused(swallowed, "is empty")
        unset = {"name": "new", "wasm": module, "caller_token": None}
        self.assertEqual(cluster.admin(cluster.leader(), "POST", "/v1/guests", unset).status, 400)
        self.assertProblem(request("GET", url), 401)

    def test_one_that_was_saved_on_windows_works(self):
        url, path = self.deploy("saved", "clerk", "--caller-token=first\r"), self.cluster.folder / "windows"
        self.await_status(url, "first", 200)
        path.write_bytes("\ufeffsecond\r\n".encode())
        self.cluster.run("caller-token", "saved", path)
        self.await_status(url, "second", 200)
        self.cluster.admin(self.cluster.leader(), "PUT", "/v1/guests/saved/caller-token", {"token": "third\r\n"})
        self.await_status(url, "third", 200)
        path.write_bytes("fourth\r\n".encode("utf-16"))
        self.assertRefused(self.cluster.run("caller-token", "saved", path, check=False), "UTF-8")

    def test_a_guest_is_closed_and_opened_and_a_former_token_leaves_its_replies(self):
        url, path = self.deploy("door", "clerk"), self.cluster.folder / "former"
        first = pay(url, "order", {"Authorization": "Bearer old"})
        self.cluster.run("caller-token", "door", "--close")
        self.await_status(url, "old", 401)
        self.cluster.run("caller-token", "door", "--open")
        self.await_status(url, None, 200)

        path.write_text("new")
        self.cluster.run("caller-token", "door", path)
        self.await_status(url, "old", 401)
        self.assertProblem(pay(url, "order", {"Authorization": "Bearer new"}), 422)
        path.write_text("old")
        self.cluster.run("caller-token", "door", path, "--former")
        wait_until("it is known", lambda: pay(url, "order", {"Authorization": "Bearer new"}).body == first.body)
        self.assertProblem(request("GET", url, token="old"), 401)


class KeysOfTheLastRelease(ClusterTest):
    def test_they_keep_their_replies_and_their_callers(self):
        cluster = self.start(nodes_build=LAST_RELEASE, hosts=3)
        url, path = cluster.deploy("shop", "clerk"), cluster.folder / "token"
        ann = {"Stripe-Account": "ann", "Cookie": "a=b", "Authorization": "Bearer first"}
        replies = {"unchecked": pay(url, "unchecked", ann).body}
        path.write_text("first")
        cluster.run("caller-token", "shop", path)
        wait_until("it is checked", lambda: request("GET", url).status == 401)
        replies["checked"] = pay(url, "checked", ann).body

        cluster.down()
        cluster.up()
        wait_until("it has the new format", lambda: cluster.guest("shop")["format"] == NEWEST_FORMAT)
        path.write_text("second")
        cluster.run("caller-token", "shop", path)
        wait_until("it is replaced", lambda: request("GET", url, token="second").status == 200)
        ann["Authorization"] = "Bearer second"
        replies["new"] = pay(url, "new", ann).body
        for key, body in replies.items():
            self.assertEqual(pay(url, key, ann).body, body)
            self.assertProblem(pay(url, key, ann | {"Cookie": "a=c"}), 422)
        self.assertProblem(pay(url, "new", ann | {"Stripe-Account": "bob"}), 422)
