"""The example acquirer, by its benchmark at a low rate. That checks every reply, charge and webhook."""

import json
import pathlib
import subprocess
import time
import unittest

from harness import BUILD, ClusterTest, Outside, fresh_key, wait_until

RUN = pathlib.Path(__file__).resolve().parents[2] / "benchmarks/acquirer/run.mjs"
SIGNER = """
const crypto = require("crypto"), { publicKey, privateKey } = crypto.generateKeyPairSync("ec", { namedCurve: "P-256" });
const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
const claims = `${encode({ alg: "ES256" })}.${encode({ sub: "shop", aud: "payments", exp: Number(process.argv[1]) })}`;
const signature = crypto.sign("sha256", Buffer.from(claims), { key: privateKey, dsaEncoding: "ieee-p1363" });
console.log(`${claims}.${signature.toString("base64url")}`, publicKey.export({ type: "spki", format: "pem" }));
"""


class IssuerInMaintenance(Outside.Handler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(302 if self.path == "/charges" else 200)
        self.send_header("Location", "/notice")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_GET(self):
        self.do_POST()


def key_and_token(expiry=2 ** 32):
    token, key = subprocess.check_output(["node", "-e", SIGNER, str(expiry)], text=True).split(" ", 1)
    return key, token


class EachAcquirer(ClusterTest):
    NAMES = ("acquirer-go", "acquirer-ts", "acquirer-rust")

    def deploy_each(self, token_key):
        partner = self.enterContext(Outside(is_held=None))
        partner.RequestHandlerClass = IssuerInMaintenance
        self.cluster = self.start(hosts=6)
        flags = [f"--env={name}_URL={partner.origin}/{path}"
                 for name, path in (("FRAUD", "fraud"), ("ISSUER", "charges"), ("WEBHOOKS", "hooks/"))]
        for name, value in (("token-key", token_key), ("card-key", "0" * 64), ("webhook-key", "any")):
            (self.cluster.folder / name).write_text(value)
            flags.append(f"--secret={name}={self.cluster.folder / name}")
        for name in self.NAMES:
            self.cluster.run("deploy", name, BUILD / f"languages/{name}.wasm", *["--listen"] * name.endswith("go"),
                             "--allow-call", partner.origin, *flags)

    def pay(self, name, token, body='{"order": "1", "card": "4242424242424242", "amount": 5}'):
        return self.cluster.insist(name, "POST", "/payments", body, fresh_key() | {"Authorization": f"Bearer {token}"})

    def test_a_redirect_to_a_notice_is_no_approval(self):
        key, token = key_and_token()
        self.deploy_each(key)
        for name in self.NAMES:
            self.assertEqual(json.loads(self.pay(name, token).body)["state"], "charging")

    def test_a_token_that_was_taken_once_is_refused_under_a_new_key_and_after_its_expiry(self):
        def statuses(token):  # An empty body gets 400 once its token has passed.
            return {self.pay(name, token, "{}").status for name in self.NAMES}

        def change_key(key):
            (self.cluster.folder / "token-key").write_text(key)
            for name in self.NAMES:
                self.cluster.run("secret", "set", name, "token-key", self.cluster.folder / "token-key")

        def take_a_brief_token():
            brief_key, brief_token = key_and_token(int(time.time()) + 6)
            change_key(brief_key)
            return statuses(brief_token) == {400} and brief_token
        key, token = key_and_token()
        self.deploy_each(key)
        self.assertEqual(statuses(token), {400})
        brief = wait_until("a token is taken before its expiry", take_a_brief_token)
        self.assertEqual(statuses(token), {401})
        wait_until("the brief token has expired", lambda: statuses(brief) == {401})


class Acquirer(unittest.TestCase):
    def drive(self, first, second, *flags):
        done = subprocess.run([RUN, f"--language={first}", f"--upgrade-to={second}", "--rate=25", "--stage-seconds=1",
                               "--busy-machine", *flags], capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_each_payment_has_one_charge_and_one_webhook_from_go_to_typescript(self):
        self.drive("go", "ts")

    def test_each_payment_has_one_charge_and_one_webhook_from_typescript_to_go(self):
        self.drive("ts", "go")

    def test_each_payment_has_one_charge_and_one_webhook_from_go_to_rust_over_http2(self):
        self.drive("go", "rust", "--http2")
