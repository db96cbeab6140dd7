"""What is generated from the code is up to date. `make rewrite-expected` renews it."""

import difflib
import os
import pathlib
import re
import ssl

import reference_pages
from harness import ClusterTest, Outside, request, tercet, wait_until

ROOT = pathlib.Path(__file__).parents[2]


class Generated(ClusterTest):
    def check(self, name, text):
        if os.environ.get("TERCET_REWRITE_EXPECTED"):
            (ROOT / name).write_text(text)
        stored = (ROOT / name).read_text()
        changes = "\n".join(difflib.unified_diff(stored.splitlines(), text.splitlines(), n=0, lineterm=""))
        self.assertTrue(stored == text, f"{name} is stale: run `make rewrite-expected`\n{changes}")

    def test_the_pages_of_commands_and_defaults(self):
        commands = reference_pages.read_commands()
        self.check("docs/commands.md", reference_pages.commands_page(commands))
        self.check("docs/defaults.md", reference_pages.defaults_page(commands))

    def test_the_version_of_the_rust_crate(self):
        manifest, version = "sdk/rust/Cargo.toml", tercet("--version").stdout.strip()
        self.check(manifest, re.sub('(?m)^version = .*', f'version = "{version}"', (ROOT / manifest).read_text()))

    def test_the_page_of_metrics(self):
        """The cluster has all that some metric needs: a site's certificate, an archiver, a reply and a call."""
        bank = self.enterContext(Outside(lambda *_: False))
        cluster = self.start(hosts=3, gateways=1, archivers=1, client_tls=True)
        url = cluster.deploy("shop", "probe", f"--env=CALL_URL={bank.origin}/", "--allow-call", bank.origin)
        tls = ssl.create_default_context(cafile=cluster.folder / "credentials/ca.crt")
        wait_until("it replies", lambda: request("GET", url + "/", tls=tls).status == 200)

        def scrape(node, last_to_appear="tercet_ready", path="/metrics"):
            def whole():
                text = cluster.admin(node, "GET", path).body.decode()
                return last_to_appear in text and text
            return wait_until(f"{node} has {last_to_appear}", whole)

        self.check("docs/metrics.md", reference_pages.metrics_page(
            {"Controllers": scrape("c1", "tercet_hosts"), "Gateways": scrape("g1", "tercet_guest_deadline_seconds"),
             "Hosts": scrape("h1"), "Archivers": scrape("a1")},
            scrape("c1", "tercet_call_results_total", "/v1/guests/shop/metrics")))
