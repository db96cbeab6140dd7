"""A guest's own host name, and the certificates that a gateway shows for such names."""

import json
import os
import socket
import ssl
import subprocess
import urllib.parse

from harness import TERCET, ClusterTest, request, tercet, wait_until, wasm


class HostNames(ClusterTest):
    SHARED = {"hosts": 7, "gateways": 2, "tenant_domain": "guests.test"}

    def call(self, host, path, gateway="g1"):
        return request("GET", self.cluster.nodes[gateway]["url"] + path, headers={"Host": host})

    def test_a_guest_has_the_whole_path_of_its_host_at_every_gateway(self):
        url = self.deploy("shop", "payments", "--host-name=shop.test")
        self.deploy("other", "probe")
        self.assertEqual(self.cluster.guest("shop")["host_name"], "shop.test")
        for gateway, host in (("g1", "shop.test"), ("g2", "Shop.Test.:443")):
            wait_until("the gateway knows the name",
                       lambda: self.call(host, "/total", gateway).status == 200)
            for path in ("/health", "/g/other/"):
                self.assertEqual(self.call(host, path, gateway).json["error"], "unknown_path")
        self.assertEqual(request("GET", url + "/total").status, 200)
        self.assertProblem(self.call("other.test", "/total"), 404)

        self.assertRefused(self.cluster.run("deploy", "twin", wasm("probe"), "--host-name=shop.test",
                                            check=False), "has the host name")
        self.cluster.run("stop", "shop", "--yes")
        self.deploy("heir", "probe", "--host-name=shop.test")
        wait_until("the name has passed on", lambda: "now_ns" in self.call("shop.test", "/").json)

    def test_a_tenant_takes_names_only_under_its_own(self):
        file = self.cluster.folder / "ann.json"
        self.cluster.run("token", "ann", "--out", file)

        def deploy(name):
            return tercet("deploy", "anns", wasm("probe"), "--host-name", name, "--cluster", file,
                          check=False)
        for name in ("bob.guests.test", "guests.test", "api.test"):
            self.assertRefused(deploy(name), "ann.guests.test")
        self.assertRefused(deploy("A.ann.guests.test"), "lower case")
        self.assertEqual(deploy("pay.ann.guests.test").returncode, 0)
        self.cluster.run("stop", "anns", "--yes")


class Certificates(ClusterTest):
    def issue(self, name, place):
        """Puts a new certificate for the name at PLACE.crt, with its key."""
        site = self.cluster.folder / "site"
        tercet("credentials", "--dir", site, "--node", f"gateway:site@site,{name}")
        for kind in ("crt", "key"):
            os.rename(site / "nodes/site" / f"node.{kind}", f"{place}.{kind}")

    def start_gateway(self, *flags):
        """Beside those of `tercet up`, and with their way into the cluster."""
        with open(f"/proc/{self.cluster.pid('g1')}/cmdline", encoding="utf-8") as file:
            shared = [word for word in file.read().split("\0")
                      if word.startswith("--etcd=")]
        secrets = self.cluster.folder / "credentials"
        tercet("credentials", "--dir", secrets, "--node", "gateway:edge@edge")
        shared.append(f"--credentials={secrets}/nodes/edge")
        process = subprocess.Popen([TERCET, "gateway", "--id=edge", "--listen=127.0.0.1:0", *shared,
                                    *flags], stderr=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        node = wait_until("the gateway is up", lambda: next(
            (each for each in self.cluster.status()["gateways"] if each["id"] == "edge"), None))
        return urllib.parse.urlsplit(node["url"]).port

    def test_they_are_chosen_by_name_and_renewed_while_the_gateway_runs(self):
        self.start(hosts=3)
        self.cluster.deploy("shop", "payments", "--host-name=shop.test")
        folder = self.cluster.folder / "certificates"
        folder.mkdir()
        usual = self.cluster.folder / "usual"
        self.issue("edge.test", usual)
        port = self.start_gateway(f"--tls-cert={usual}.crt", f"--tls-key={usual}.key",
                                  f"--tls-dir={folder}")
        authority = self.cluster.folder / "site/ca.crt"

        def serial_number(name):
            context = ssl.create_default_context(cafile=authority)
            try:
                with socket.create_connection(("127.0.0.1", port)) as plain, \
                        context.wrap_socket(plain, server_hostname=name) as secure:
                    return secure.getpeercert()["serialNumber"]
            except ssl.SSLCertVerificationError:
                return None

        first = serial_number("edge.test")
        self.assertTrue(first)
        self.assertIsNone(serial_number("shop.test"))
        self.issue("shop.test", folder / "shop")
        self.issue("edge.test", usual)
        wait_until("both are taken up", lambda: serial_number("shop.test") and
                   serial_number("edge.test") not in (first, None))

        done = subprocess.run(
            ["curl", "--silent", "--fail", "--retry", "30", "--noproxy", "*", "--cacert", authority,
             "--resolve", f"shop.test:{port}:127.0.0.1", "--write-out", "\n%{http_version}",
             f"https://shop.test:{port}/total"], capture_output=True, text=True, check=True)
        *_, body, version = done.stdout.split("\n")
        self.assertEqual((json.loads(body)["total"], version), (10**9, "2"))
