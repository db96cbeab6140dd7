"""The example acquirer, by its benchmark at a low rate. That checks every reply, charge and webhook."""

import json
import pathlib
import subprocess
import unittest

from harness import BUILD, ClusterTest, Outside, fresh_key

RUN = pathlib.Path(__file__).resolve().parents[2] / "benchmarks/acquirer/run.mjs"
SIGNER = """
const crypto = require("crypto"), { publicKey, privateKey } = crypto.generateKeyPairSync("ec", { namedCurve: "P-256" });
const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
const claims = `${encode({ alg: "ES256" })}.${encode({ sub: "shop", aud: "payments", exp: 2 ** 32 })}`;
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


class Redirects(ClusterTest):
    def test_a_redirect_to_a_notice_is_no_approval(self):
        partner = self.enterContext(Outside(is_held=None))
        partner.RequestHandlerClass = IssuerInMaintenance
        cluster = self.start(hosts=6)
        token, key = subprocess.check_output(["node", "-e", SIGNER], text=True).split(" ", 1)
        flags = [f"--env={name}_URL={partner.origin}/{path}"
                 for name, path in (("FRAUD", "fraud"), ("ISSUER", "charges"), ("WEBHOOKS", "hooks/"))]
        for name, value in (("token-key", key), ("card-key", "0" * 64), ("webhook-key", "any")):
            (cluster.folder / name).write_text(value)
            flags.append(f"--secret={name}={cluster.folder / name}")
        for name in ("acquirer-go", "acquirer-ts"):
            cluster.run("deploy", name, BUILD / f"languages/{name}.wasm", *["--listen"] * name.endswith("go"),
                        "--allow-call", partner.origin, *flags)
            reply = cluster.insist(name, "POST", "/payments", '{"order": "1", "card": "4242424242424242", "amount": 5}',
                                   fresh_key() | {"Authorization": f"Bearer {token}"})
            self.assertEqual(json.loads(reply.body)["state"], "charging")


class Acquirer(unittest.TestCase):
    def drive(self, first, second):
        done = subprocess.run([RUN, f"--language={first}", f"--upgrade-to={second}", "--rate=25", "--stage-seconds=1",
                               "--busy-machine"], capture_output=True, text=True, check=False)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)

    def test_each_payment_has_one_charge_and_one_webhook_from_go_to_typescript(self):
        self.drive("go", "ts")

    def test_each_payment_has_one_charge_and_one_webhook_from_typescript_to_go(self):
        self.drive("ts", "go")
