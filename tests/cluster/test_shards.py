"""One name for several guests. See docs/shards.md."""

import concurrent.futures
import itertools
import shutil
import signal
import subprocess
import threading
import time

from harness import TERCET, ClusterTest, fresh_key, request, tercet, wait_until, wasm
from tills import PAYMENT, TillTest

MERCHANTS = [f"merchant-{number}" for number in range(40)]


class ServiceTest(ClusterTest):
    def open_service(self, *flags, name="shop", shards=2):
        self.cluster.run("deploy", name, wasm("scribe"), f"--shards={shards}", "--shard-by=Merchant",
                         "--restart-on-crash", *flags)

    def ask(self, merchant, steps, name="shop", key=None):
        reply = self.cluster.insist(name, "POST", "/", steps, (key or fresh_key()) | {"Merchant": merchant})
        self.assertEqual(reply.status, 200, reply.body)
        return reply

    def try_once(self, name, headers):
        return request("POST", f"{self.cluster.nodes['g1']['url']}/g/{name}/", "h", headers)

    def digests(self, name="shop", shards=2):
        return [self.cluster.insist(f"{name}.{number}", "POST", "/", "h").body for number in range(shards)]

    def fill(self):
        """Returns the number of each merchant's shard."""
        for merchant in MERCHANTS:
            self.ask(merchant, f"p {merchant} 9 c")
        return self.homes()

    def homes(self, name="shop"):
        digests = self.digests(name)
        return {merchant: digests.index(self.ask(merchant, "h", name).body) for merchant in MERCHANTS}

    def names(self):
        return sorted(guest["name"] for guest in self.cluster.status()["guests"])


class Routing(ServiceTest):
    def test_each_merchant_has_one_shard_by_any_gateway_and_a_request_that_names_none_is_refused(self):
        self.start(hosts=12, gateways=2)
        self.open_service("--host-name=pay.example")
        homes = self.fill()
        self.assertEqual([int(digest.split()[0]) for digest in self.digests()],
                         [list(homes.values()).count(number) for number in range(2)])
        self.assertEqual(set(homes.values()), {0, 1})  # Chance fails this once in 2^39 runs.
        self.assertFalse(set(self.cluster.seats("shop.0")) & set(self.cluster.seats("shop.1")))

        key, merchant = fresh_key(), MERCHANTS[0]
        first = self.ask(merchant, "h", key=key).body
        url = self.cluster.nodes["g2"]["url"]
        wait_until("g2 replays it", lambda: request("POST", f"{url}/g/shop/", "h", key | {"merchant": f" {merchant}"})
                   .headers["Idempotent-Replayed"])
        self.assertEqual(self.cluster.insist("", "POST", "", "h", {"Host": "pay.example", "Merchant": merchant}).body, first)

        for headers in {}, {"Merchant": ""}, {"Merchant": "a", "merchant": "b"}:
            reply = self.try_once("shop", headers)
            self.assertProblem(reply, 400)
            self.assertIn("exactly one header Merchant", reply.json["detail"])
        self.assertProblem(self.try_once(f"shop.{1 - homes[merchant]}", {"Merchant": merchant}), 400)

    def test_a_missing_shards_requests_get_503_and_nobody_else_can_take_its_place(self):
        cluster = self.start(hosts=12)
        self.open_service("--host-name=pay.example")
        homes = self.fill()
        lost, kept = (next(merchant for merchant in MERCHANTS if homes[merchant] == number) for number in range(2))
        cluster.run("stop", "shop.0", "--yes")
        wait_until("it is missed", lambda: b"is not deployed" in self.try_once("shop", {"Merchant": lost}).body)
        self.assertProblem(self.try_once("shop", {"Merchant": lost}), 503)
        self.ask(kept, "h")
        self.assertEqual(cluster.insist("", "POST", "", "h", {"Host": "pay.example", "Merchant": kept}).status, 200)
        self.assertIn("shop lacks shop.0", cluster.run("status").stdout)
        self.assertRefused(cluster.run("caller-token", "shop", "--close", check=False), "lacks shop.0", "repeat this")
        wait_until("the other is closed", lambda: self.try_once("shop", {"Merchant": kept}).status == 401)
        for name in "shop", "shop.0":
            self.assertRefused(cluster.run("deploy", name, wasm("scribe"), check=False), "another guest or service")

    def test_a_call_by_name_is_routed_alike(self):
        cluster = self.start(hosts=12)
        cluster.run("deploy", "bank", wasm("scribe"), "--shards=2", "--shard-by=Card")
        cluster.deploy("till", "payer", "--allow-call=http://bank.tercet", "--env=BANK=http://bank.tercet/")

        def booking(path, steps):
            cluster.insist("till", "POST", path, steps)
            return wait_until("it is booked", lambda: cluster.insist("till", "POST", "/get", f"booked/{steps}").body)
        self.assertRegex(booking("/pay", "p a 1 c"), b"^1 answered 200")
        self.assertRegex(cluster.insist("bank", "POST", "/", "h", {"Card": "4242"}).body, b"^1 keys")
        self.assertRegex(booking("/free", "p b 1 c"), b"^1 not-sent .*exactly one header Card")


class Commands(ServiceTest):
    def test_a_tenant_runs_its_service_by_one_name(self):
        cluster = self.start(hosts=12)
        cluster.run("token", "ann", "--out", cluster.folder / "ann")

        def as_ann(*arguments, **options):
            return tercet(*arguments, "--cluster", cluster.folder / "ann", **options).stdout
        self.assertIn("/g/shop, in 2 shards", as_ann("deploy", "shop", wasm("scribe"), "--shards=2", "--shard-by=Merchant",
                                                     "--restart-on-crash"))
        self.ask("a", "p a 1 c")
        as_ann("upgrade", "shop", "--env=VERSION=2")
        as_ann("secret", "set", "shop", "bank", input="hunter2\n")
        self.assertEqual(as_ann("secret", "list", "shop"), "shop.1: bank\nshop.0: bank\n")
        self.assertRegex(as_ann("usage", "shop"), r"(?s)shop\.1:\n.*shop\.0:\n")
        wanted = {f"shop.{number}: [tercet: upgrade 1 has taken over.]\n" for number in range(2)}
        self.assertLessEqual(wanted, set(as_ann("logs", "shop").splitlines(keepends=True)))
        with subprocess.Popen([TERCET, "logs", "shop", "--follow", "--cluster", cluster.folder / "ann"],
                              stdout=subprocess.PIPE, text=True) as follower:
            while wanted and (line := follower.stdout.readline()):
                wanted.discard(line)
            follower.kill()
        self.assertFalse(wanted)
        as_ann("caller-token", "shop", "-", input="a-token-of-some-length-0123456789\n")
        for number in range(2):
            wait_until("it needs the token", lambda number=number: self.try_once(f"shop.{number}", {}).status == 401)
        as_ann("stop", "shop", "--yes")
        self.assertEqual(self.names(), [])
        cluster.run("token", "bob", "--out", cluster.folder / "bob")
        self.assertRefused(tercet("deploy", "shop", wasm("scribe"), "--cluster", cluster.folder / "bob", check=False), "taken")

    def test_a_deployment_that_is_refused_leaves_nothing(self):
        cluster = self.start(hosts=7)
        for flags, words in [
                (["--shards=2"], "go together"), (["--shard-by=Merchant"], "go together"),
                (["--shards=65", "--shard-by=Merchant"], "64"),
                (["--shards=2", "--shard-by=Authorization"], "credential"),
                (["--shards=2", "--shard-by=Idempotency-Key"], "may change on a retry"),
                (["--shards=2", "--shard-by=Merchant", "--key-scope=Other"], "--key-scope"),
                (["--shards=2", "--shard-by=Merchant", "--env=AT_START=x"], "did not start"),
                (["--shards=3", "--shard-by=Merchant", "--protect"], "hosts of its own")]:
            with self.subTest(flags):
                self.assertRefused(cluster.run("deploy", "shop", wasm("scribe"), *flags, check=False), words)
                self.assertEqual(self.names(), [])
        cluster.deploy("shop.1", "scribe")
        self.assertRefused(cluster.run("deploy", "shop", wasm("scribe"), "--shards=2", "--shard-by=A", check=False), "name")
        self.assertEqual(self.names(), ["shop.1"])

    def test_backups_restore_only_as_the_shards_that_they_were(self):
        cluster = self.start(hosts=12, archivers=1)
        other, backup, mixed = (cluster.folder / name for name in ("other", "backup", "mixed"))
        self.open_service()
        cluster.run("backup", "shop", other)
        cluster.run("stop", "shop", "--yes")
        self.open_service()
        homes, digests = self.fill(), self.digests()
        cluster.run("stop", "shop", "--yes", "--backup", backup)

        shutil.copy(f"{backup}.0", f"{mixed}.0")
        for wrong in f"{backup}.0", f"{other}.1":
            shutil.copy(wrong, f"{mixed}.1")
            self.assertRefused(cluster.run("restore", "shop", mixed, check=False), "not of shard 1")
        for name in "shop", "shop.0":
            self.assertRefused(cluster.run("restore", name, f"{backup}.1", check=False), "only be restored as NAME.1")
        self.assertEqual(self.names(), [])
        cluster.run("restore", "shop.0", f"{backup}.0", "--continue")
        self.assertRefused(cluster.run("restore", "shop.1", f"{other}.1", check=False), "another guest or service")
        cluster.run("restore", "shop", backup, "--continue")
        self.assertEqual((self.homes(), self.digests()), (homes, digests))

        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "shop", "--from-archive", "--shards=2")
        self.assertEqual((self.homes(), self.digests()), (homes, digests))
        cluster.run("stop", "shop", "--yes")
        cluster.run("restore", "staging", backup)
        self.assertEqual(self.homes("staging"), homes)

    def test_a_restore_does_not_take_the_guest_that_had_a_services_name_before(self):
        cluster = self.start(hosts=12, archivers=1)
        for flags in (), ("--shards=2", "--shard-by=Merchant"):
            cluster.run("deploy", "shop", wasm("scribe"), *flags)
            cluster.run("backup", "shop", backup := cluster.folder / "backup")
            cluster.run("stop", "shop", "--yes")
        self.assertRefused(cluster.run("restore", "shop", backup, check=False), "either may be meant")
        self.assertRefused(cluster.run("restore", "shop", "--from-archive", check=False), "--shards")
        cluster.run("restore", "shop", "--from-archive", "--shards=2")
        self.assertEqual(self.names(), ["shop.0", "shop.1"])

    def test_a_shard_that_is_restored_lacks_what_its_service_has_withdrawn(self):
        cluster = self.start(hosts=9, archivers=1)
        self.open_service("--caller-token=stolen", "--allow-call=http://bank.tercet")
        (file := cluster.folder / "secret").write_text("fresh")
        cluster.run("secret", "set", "shop", "bank", file)
        cluster.run("stop", "shop.0", "--yes")
        for change in ("caller-token", "shop", file), ("secret", "remove", "shop", "bank"), ("upgrade", "shop", "--no-calls"):
            self.assertRefused(cluster.run(*change, check=False), "lacks shop.0")
        cluster.run("stop", "shop.1", "--yes")
        said = cluster.run("restore", "shop", "--from-archive", "--shards=2").stderr
        for lost in "callers' token", "--secret", "--allow-call":
            self.assertIn(lost, said)
        for token, status in ("fresh", 200), ("stolen", 401):
            headers = fresh_key() | {"Authorization": f"Bearer {token}"}
            self.assertEqual(cluster.insist("shop.0", "POST", "/", "h", headers).status, status)
        self.assertEqual(cluster.guest("shop.0")["secrets"], [])


class FailedDeployments(TillTest):
    """There are hosts for only one shard."""
    DEPLOY = ("deploy", "till", wasm("payments"), "--shards=2", "--shard-by=Merchant")

    def freeze_a_deployment(self):
        """Returns None if it ended first."""
        deployment = self.begin(*self.DEPLOY)
        wait_until("the first shard is listed", lambda: deployment.poll() is not None or self.cluster.guest("till.0"))
        deployment.send_signal(signal.SIGSTOP)
        if self.cluster.guest("till.0"):
            return deployment
        deployment.send_signal(signal.SIGCONT)
        deployment.communicate()
        return None

    def test_a_shard_has_answered_no_other_guest(self):
        cluster = self.start(hosts=5)
        cluster.deploy("shop", "go_between", "--env=BANK=http://till.0.tercet/transfer", "--allow-call=http://till.0.tercet")
        deployment, key = wait_until("a deployment is frozen midway", self.freeze_a_deployment), fresh_key()
        cluster.insist("shop", "POST", "/", PAYMENT, key | {"Prefer": "respond-async"})
        time.sleep(1)  # For the shard to answer, if it would.
        deployment.send_signal(signal.SIGCONT)
        self.assertIn("cannot place", deployment.communicate()[0])
        reply = cluster.insist("shop", "POST", "/", PAYMENT, key, timeout=15)
        self.assertEqual(reply.status, 502)
        self.assertIn(b"was not carried out", reply.body)

    def test_the_guest_that_had_the_name_comes_back_exactly(self):
        cluster = self.start(hosts=5, archivers=1)
        cluster.deploy("till")
        self.assertEqual(self.pay(), 1)
        cluster.run("stop", "till", "--yes")
        self.assertRefused(cluster.run(*self.DEPLOY, check=False), "cannot place till.1")
        cluster.run("restore", "till", "--from-archive")
        self.assertEqual(self.pay(), 2)


class Faults(ServiceTest):
    def test_each_payment_is_booked_once_through_an_upgrade_a_lost_host_and_a_lost_gateway(self):
        cluster = self.start(hosts=12, gateways=2)
        self.open_service()
        enough, paid, numbers = threading.Event(), [], itertools.count()

        def pay():
            while not enough.is_set():
                number = next(numbers)
                self.ask(MERCHANTS[number % 40 * (number % 3) // 2], f"p payment/{number} 9 c")
                paid.append(number)

        with concurrent.futures.ThreadPoolExecutor() as pool:
            clients = [pool.submit(pay) for _ in range(4)]
            try:
                for harm in (lambda: cluster.run("upgrade", "shop", "--env=VERSION=2"),
                             lambda: cluster.kill(cluster.seats("shop.0")[0]),
                             lambda: cluster.kill(cluster.guest("shop.1")["gateway"]), lambda: None):
                    wait_until("more have paid", lambda wanted=len(paid) + 40: len(paid) >= wanted)
                    cluster.await_whole()
                    harm()
            finally:
                enough.set()
            for client in clients:
                client.result()
        self.assertEqual(sum(int(digest.split()[0]) for digest in self.digests()), len(paid))
