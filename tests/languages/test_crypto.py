"""Cryptography through each SDK on a cluster, against Node, Python, and Go outside Tercet."""

import hashlib
import hmac
import json
import os
import pathlib
import subprocess

from harness import BUILD, ClusterTest, Outside, fresh_key, request, wait_until

SOURCES = pathlib.Path(__file__).parent / "crypto"
GO = "/usr/lib/go-1.23/bin/go"


class Cryptography(ClusterTest):
    SHARED = {"hosts": 3}
    maxDiff = None

    def setUp(self):
        self.samples = json.loads(subprocess.check_output(["node", SOURCES / "samples.js"]))
        self.url = None

    def use(self, language, *flags):
        self.url = self.cluster.report("deploy", "app", BUILD / f"languages/crypto-{language}.wasm", *flags)["url"]
        self.addCleanup(self.cluster.run, "stop", "app", "--yes")

    def use_go(self, *flags):
        self.use("go", "--listen", "--env", "RSA_KEY=" + self.samples["keys"]["RS256"]["pkcs8"], *flags)

    def ask(self, path, body=None):
        """On busy cores long work gets 504, and what follows it 503. So this repeats its key."""
        key = fresh_key()

        def once():
            reply = request("POST", self.url + path, body, key)
            return None if reply.status in (503, 504) else reply
        return wait_until(f"{path} is answered", once)

    def check_signer(self):
        def run(path, *arguments):
            reply = self.ask(path, "\n".join(argument.hex() for argument in arguments))
            self.assertIn(reply.status, (200, 400))
            return reply.body if reply.status == 200 else None

        tag, sealed = hmac.digest(b"key", b"pay", "sha512"), bytes.fromhex(self.samples["sealed"])
        self.assertEqual(run("/hash", b"payment"), hashlib.sha384(b"payment" * 100_000).digest())
        self.assertEqual(run("/hmac", b"key", b"pay"), tag)
        self.assertEqual([run("/verify-hmac", b"key", b"pay", each) for each in (tag, tag[::-1], tag[:32], b"")],
                         [b"", None, None, None])
        self.assertEqual(run("/encrypt", b"sixteen byte key", b"twelve bytes", b"order", b"card"), sealed)
        self.assertEqual(run("/decrypt", b"sixteen byte key", b"twelve bytes", b"order", sealed), b"card")
        self.assertIsNone(run("/decrypt", b"sixteen byte key", b"twelve bytes", b"other", sealed))
        for alg, sample in self.samples["keys"].items():
            with self.subTest(alg):
                public, theirs = sample["publicPem"].encode(), bytes.fromhex(sample["signature"])
                own = run(f"/sign?{alg}", sample["privatePem"].encode(), b"pay")
                self.assertEqual(own == theirs, alg in ("RS256", "EdDSA"))
                for signature in (own, theirs):
                    self.assertEqual(run(f"/verify?{alg}", public, b"pay", signature), b"")
                    self.assertIsNone(run(f"/verify?{alg}", public, b"pax", signature))
                self.assertIsNone(run(f"/sign?{alg}", public, b"pay"))
                if alg == "ES256":
                    point = bytes.fromhex(sample["spki"])[-64:]
                    self.assertEqual(run("/verify-point?ES256", point[:32], point[32:], b"pay", own), b"")

    def test_the_sdk_for_c_agrees_with_node(self):
        self.use("c")
        self.check_signer()

    def test_the_sdk_for_rust_agrees_with_node(self):
        self.use("rust")
        self.check_signer()

    def test_crypto_subtle_gives_what_node_gives(self):
        self.use("js")
        keys = json.dumps(self.samples["keys"])
        program = f"""import {{ cases }} from "./cases.js";
            for (const name in cases) console.log(JSON.stringify([name, await cases[name]({keys})]));"""
        lines = subprocess.check_output(["node", "--input-type=module", "-e", program], cwd=SOURCES).splitlines()
        self.assertEqual(len(lines), 6)
        for case, in_node in map(json.loads, lines):
            with self.subTest(case):
                self.assertEqual(self.ask(f"/{case}", keys).json, in_node)

    def test_jose_signs_verifies_and_encrypts(self):
        self.use("js")
        keys = self.samples["keys"]
        self.assertEqual(self.ask("/tokens", json.dumps(keys)).json,
                         {alg: [7, 8, "ERR_JWS_SIGNATURE_VERIFICATION_FAILED"] for alg in keys} | {"dir": 9, "A256GCMKW": 9})

    def test_gos_standard_packages_give_the_same_as_outside_tercet(self):
        self.use_go()
        environment = os.environ | {"RSA_KEY": self.samples["keys"]["RS256"]["pkcs8"], "GOTOOLCHAIN": "local"}
        for part in ("hashes", "ciphers", "rsa", "curves"):
            with self.subTest(part):
                outside = subprocess.check_output([GO, "run", "-buildvcs=false", ".", part], cwd=SOURCES / "go",
                                                  env=environment, text=True)
                self.assertEqual(self.ask(f"/{part}").body.decode(), outside)

    def test_gos_standard_packages_leave_the_work_to_the_host(self):
        self.use_go()
        costs = dict(line.split() for line in self.ask("/costs").body.decode().splitlines())
        self.assertEqual(len(costs), 6)
        self.assertEqual({name: cost for name, cost in costs.items() if float(cost) > 2}, {})

    def test_gos_default_client_and_time_zones_need_only_the_import(self):
        outside = self.enterContext(Outside(is_held=lambda *_: False))
        self.use_go("--allow-call", outside.origin)
        default, own, clone = self.ask(f"/call?{outside.origin}/").body.decode().splitlines()
        self.assertEqual((default, own), ("200 <nil>", "200 <nil>"))
        self.assertIn("use http.DefaultTransport", clone)
        self.assertIn("allow", self.ask("/call?https://not-allowed.invalid/").body.decode().splitlines()[0].partition('": ')[2])
        self.assertEqual(self.ask("/zone?America/New_York").body, b"2024-06-30 23:00:00 -0400 EDT")
