"""Client certificates, private authorities, classes of origins, the operator's proxy, and the limits on calls."""

import base64
import json
import pathlib
import re
import tempfile
import textwrap
import time

from harness import ClusterTest, Outside, request, tercet, wasm
from inventories import Fleet
from partner_servers import MutualBank, Proxy, certify, openssl


class WithABank(ClusterTest):
    def setUp(self):
        self.files = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name, issuer in (("ca", None), ("bank", "ca"), ("middle-ca", "ca"), ("shop", "middle-ca")):
            certify(self.files, name, issuer)
        self.bank = self.enterContext(MutualBank(self.files))
        self.trusting = ["--allow-call", self.bank.origin, "--call-authority=ca.crt"]
        self.certified = ["--client-cert=shop.crt", "--client-cert=middle-ca.crt", "--client-key=shop.key"]

    def ann(self, *arguments, check=True):
        file = self.cluster.folder / "ann.json"
        if not file.exists():
            self.cluster.run("token", "ann", "--out", file)
        return tercet(*arguments, "--cluster", file, check=check, cwd=self.files)

    def serve(self, name, *flags):
        self.ann("deploy", name, wasm("trader"), *flags)
        self.addCleanup(self.cluster.run, "stop", name, "--yes", check=False)

    def call(self, origin=None, name="shop"):
        reply = self.cluster.insist(name, "POST", "/call", (origin or self.bank.origin) + "/")
        return f"{reply.status} {reply.body.decode()}"

    def assertLacksTheKey(self, content):
        openssl(self.files, "ec -in shop.key -outform DER -out key.der")
        secret = (self.files / "key.der").read_bytes()[7:39]
        for form in (secret, secret.hex().encode(), *(base64.b64encode(secret[at:at + 27]) for at in range(3))):
            self.assertFalse(form in content)


class Settings(WithABank):
    SHARED = {"hosts": 7, "tenant_call": "https://127.0.0.1:*"}

    def test_an_empty_list_in_a_manifest_removes_certificates(self):
        self.serve("shop", *self.trusting, *self.certified)
        for key in ("client-cert", "call-authority"):
            self.assertRegex(self.call(), "^200")
            (self.files / "tercet.toml").write_text(f'name = "shop"\n{key} = []')
            self.ann("upgrade")
            self.assertNotRegex(self.call(), "^200")
            self.ann("upgrade", "shop", *self.trusting, *self.certified)

    def test_each_guest_shows_only_its_own_certificate_and_trusts_only_its_own_authority(self):
        self.serve("shop", *self.trusting, *self.certified)
        self.serve("other", *self.trusting)
        self.assertEqual(self.call(), "200 shop")
        self.assertRegex(self.call(name="other"), "^599")
        self.ann("upgrade", "shop", "--unset-call-authority", self.bank.origin)
        self.assertRegex(self.call(), "^599 .*certificate")

    def test_a_certificate_is_renewed_while_its_guest_runs(self):
        self.serve("shop", *self.trusting, *self.certified)
        self.cluster.insist("shop", "POST", "/book/1")
        self.assertEqual(self.call(), "200 shop")
        certify(self.files, "renewed", "ca", key="shop", days=90)
        view = json.loads(self.ann("upgrade", "shop", f"--client-cert={self.bank.origin}=renewed.crt", "--json").stdout)
        self.assertEqual(self.call(), "200 renewed")
        self.assertEqual(self.cluster.insist("shop", "POST", "/books").body, b"1 0")
        days = {each["kind"]: round((each["expires"] - time.time()) / 86400) for each in view["secrets"]}
        self.assertEqual(days, {"client-cert": 90, "call-authority": 30})

    def test_a_manifest_names_certificates_by_origin_from_its_own_folder(self):
        manifest = self.files / "project/tercet.toml"
        manifest.parent.mkdir()
        manifest.write_text(f"""
            allow-call = "{self.bank.origin}"
            client-cert = ["../shop.crt", "../middle-ca.crt"]
            client-key = "../shop.key"
            call-authority."{self.bank.origin}" = "../ca.crt"
            """)
        self.serve("shop", "--manifest", manifest)
        self.assertEqual(self.call(), "200 shop")
        self.ann("upgrade", "shop", "--manifest", manifest, "--unset-client-cert", self.bank.origin)
        self.assertRegex(self.call(), "^599")

    def test_files_are_taken_as_people_have_them(self):
        for line in ("pkcs12 -export -in shop.crt -inkey shop.key -certfile middle-ca.crt -out new.p12 -passout pass:word",
                     "pkcs12 -export -in shop.crt -inkey shop.key -certfile middle-ca.crt -out old.pfx -passout pass:word -legacy",
                     "pkcs12 -in new.p12 -out bags.pem -passin pass:word -passout pass:word",
                     "ec -in shop.key -aes128 -out locked.key -passout pass:word",
                     "crl2pkcs7 -nocrl -certfile middle-ca.crt -certfile shop.crt -out chain.p7b",
                     "x509 -in shop.crt -outform DER -out shop.cer", "pkey -in shop.key -outform DER -out key.der"):
            openssl(self.files, line)
        whole = "".join((self.files / name).read_text() for name in ("ca.crt", "shop.key", "middle-ca.crt", "shop.csr", "shop.crt"))
        texts = {"windows": whole.replace("\n", "\r\n").encode("utf-8-sig"), "wide": whole.encode("utf-16"),
                 "indented": textwrap.indent(whole, "    ").encode(), "quoted": json.dumps(whole).encode(),
                 "joined": whole.replace("\n", "").encode()}
        for name, content in (texts | {"password": b"word\r\n"}).items():
            (self.files / name).write_bytes(content)
        self.serve("shop", *self.trusting)
        for names in (*texts, "new.p12", "old.pfx", "bags.pem", "chain.p7b locked.key", "shop.cer middle-ca.crt key.der"):
            self.ann("upgrade", "shop", "--unset-client-cert", self.bank.origin)
            self.ann("upgrade", "shop", "--client-key-password-file=password", *(f"--client-cert={name}" for name in names.split()))
            self.assertEqual(self.call(), "200 shop", names)

    def test_bad_settings_are_refused_with_the_reason(self):
        certify(self.files, "expired", "ca", key="shop", days=-1)
        openssl(self.files, "pkey -in shop.key -aes128 -out locked.key -passout pass:word")
        (self.files / "cut.key").write_text((self.files / "shop.key").read_text()[:-20])
        for flags, words in (("--client-cert=shop.crt", "no private key"),
                             ("--client-key=shop.key", "no certificate"),
                             ("--client-cert=bank.crt --client-key=shop.key", "goes with"),
                             ("--client-cert=expired.crt --client-key=shop.key", "expired on"),
                             ("--client-key=locked.key", "--client-key-password-file"),
                             ("--client-key=locked.key --client-key-password-file=ca.crt", "does not open"),
                             ("--client-key=cut.key", "cut off"),
                             ("--client-cert=shop.csr", "holds no certificate"),
                             ("--call-authority=https://127.0.0.1:1=ca.crt", "--allow-call"),
                             ("--call-authority=ca.crt --allow-call=https://127.0.0.1:1", "which of the origins"),
                             ("--allow-call=https://*", "--tenant-call"),
                             ("--allow-call=http://Fraud.tercet", "lower case"),
                             ("--open-calls=3", "from 4"), ("--open-calls=50001", "--max-guest-open-calls"),
                             ("--reply-timeout=0", "from 1"), ("--reply-timeout=61s", "--max-guest-reply-seconds")):
            done = self.ann("deploy", "shop", wasm("trader"), "--allow-call", self.bank.origin, *flags.split(), check=False)
            self.assertRefused(done, words)
            self.assertLacksTheKey(done.stderr.encode())

    def test_a_client_waits_for_as_long_as_its_guests_reply_timeout(self):
        self.serve("shop")
        self.ann("upgrade", "shop", "--reply-timeout=11s")
        began = time.monotonic()
        self.assertProblem(request("POST", self.cluster.guest("shop")["url"] + "/never"), 504)
        self.assertGreater(time.monotonic() - began, 11)


class OwnCluster(WithABank):
    def test_a_key_outlives_restarts_and_a_restore_and_is_nowhere_in_the_clear(self):
        first = self.start(hosts=3, tenant_call=self.bank.origin)
        self.ann("deploy", "shop", wasm("trader"), *self.trusting)
        self.ann("upgrade", "shop", *self.certified)
        first.kill(*first.ids(""))
        first.up()
        self.assertEqual(self.call(), "200 shop")
        self.assertLacksTheKey((first.run("status", "--json").stdout + first.run("history").stdout).encode())
        self.ann("stop", "shop", "--backup=shop.backup", "--yes")
        for path in (self.files / "shop.backup", *first.folder.glob("etcd/**/member/*/*"), *first.folder.glob("logs/*")):
            self.assertLacksTheKey(path.read_bytes().strip(b"\0") if path.suffix != ".tmp" else b"")

        restore = ["restore", "shop", self.files / "shop.backup", "--continue"]
        self.assertRefused(first.run(*restore, "--tenant=bob", check=False), "=FILE again")
        self.ann(*restore)
        self.assertEqual(self.call(), "200 shop")

        self.ann("stop", "shop", "--backup=shop.backup", "--yes")
        self.start(hosts=3, tenant_call=self.bank.origin)
        self.assertRefused(self.ann(*restore, "--call-authority=ca.crt", check=False), f"--client-cert {self.bank.origin}=FILE")
        self.ann(*restore, "--call-authority=ca.crt", *self.certified)
        self.ann("calls", "shop", "--release", "--accept-keys")  # Other archivers cannot vouch for the file.
        self.assertEqual(self.call(), "200 shop")

    def test_a_class_with_any_host_leads_to_no_private_address_however_the_tenant_names_it(self):
        self.start(hosts=3, tenant_call="https://*:*")
        by_name = self.bank.origin.replace("127.0.0.1", "localhost")
        self.ann("deploy", "shop", wasm("trader"), *self.trusting, *self.certified, "--allow-call=https://*:*")
        self.ann("stop", "shop", "--backup=shop.backup", "--yes")
        self.cluster.run("restore", "shop", self.files / "shop.backup", "--continue")
        self.cluster.run("upgrade", "shop", "--rate-limit=100")
        for origin in (self.bank.origin, by_name):
            self.assertRegex(self.call(origin), "^599 found no public address")

    def test_calls_go_through_the_operators_proxy_or_not_at_all(self):
        proxy, plain = self.enterContext(Proxy()), self.enterContext(Outside(lambda *_: False))
        self.start(hosts=3, call_proxy=proxy.url)
        tercet("deploy", "shop", wasm("trader"), *self.trusting, *self.certified, "--allow-call", plain.origin,
               "--allow-call=http://*:*", "--cluster", self.cluster.file, cwd=self.files)
        for origin in (self.bank.origin, plain.origin):
            self.assertRegex(self.call(origin), "^599 .*proxy refused.*403")
        proxy.ports = {self.bank.server_address[1], plain.server_port}
        self.assertEqual((self.call(), self.call(plain.origin)), ("200 shop", "200 "))
        self.assertRegex(self.call(plain.origin.replace("127.0.0.1", "localhost")), "^599 found no public address")
        self.assertEqual(proxy.asked, [(re.sub(".*/", "", origin), None) for origin in (self.bank.origin, plain.origin)] * 2)

    def test_the_proxy_gets_its_password_and_only_its_own_origins(self):
        proxy, plain = self.enterContext(Proxy()), self.enterContext(Outside(lambda *_: False))
        proxy.ports = {self.bank.server_address[1], plain.server_port}
        (self.files / "auth").write_text("ann:open: sesame\r\n", encoding="utf-8-sig")
        self.cluster = fleet = Fleet(3)
        self.addCleanup(self.close, fleet)
        fleet.write(f"""
            options.gateway.call-proxy = "{proxy.url}"
            options.gateway.call-proxy-auth = "{self.files / 'auth'}"
            options.gateway.call-proxy-for = ["https://127.0.0.1:*", "http://127.0.0.1:1"]
            """)
        fleet.start("m1", "m2", "m3")
        fleet.await_nodes()
        tercet("deploy", "shop", wasm("trader"), *self.trusting, *self.certified, "--allow-call", plain.origin,
               "--cluster", fleet.file, cwd=self.files)
        self.assertEqual((self.call(), self.call(plain.origin)), ("200 shop", "200 "))
        password = "Basic " + base64.b64encode(b"ann:open: sesame").decode()
        self.assertEqual(proxy.asked, [(self.bank.origin.removeprefix("https://"), password)])
