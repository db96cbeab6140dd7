"""nginx and HAProxy, run from the files in docs/proxies with only addresses and paths changed."""

import pathlib
import random
import shutil
import subprocess
import urllib.parse

from harness import tercet

DOCUMENTED = pathlib.Path(__file__).parents[2] / "docs/proxies"
PORT = 9443


def program(name):
    return shutil.which(name) or f"/usr/sbin/{name}"


class Proxy:
    """It has a loopback address of its own, so its port is free."""

    def __init__(self, kind, cluster, site):
        self.address = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
        self.origin = f"https://{self.address}:{PORT}"
        self.folder = cluster.folder / kind
        self.folder.mkdir()
        self.issue_certificate(kind, site)
        shutil.copy(cluster.folder / "credentials/ca.crt", self.folder / "gateways-ca.crt")

        changes = {"/etc/tercet/": f"{self.folder}/", "gateway.internal": "localhost"}
        for number in (1, 2, 3):
            url = urllib.parse.urlsplit(cluster.nodes[f"g{number}"]["url"])
            changes[f"gateway{number}.internal:8443"] = url.netloc
        command = getattr(self, f"configure_{kind}")(changes)
        with open(self.folder / "log", "wb") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def issue_certificate(self, kind, site):
        tercet("credentials", "--dir", site, "--node", f"gateway:{kind}@{kind},*.guests.test,{self.address}")
        parts = {end: (site / "nodes" / kind / f"node.{end}").read_text() for end in ("crt", "key")}
        for end, text in {**parts, "pem": "".join(parts.values())}.items():
            (self.folder / f"site.{end}").write_text(text)

    def write(self, name, changes):
        text = (DOCUMENTED / name).read_text()
        for old, new in changes.items():
            assert old in text, f"{name} no longer has {old}"
            text = text.replace(old, new)
        (self.folder / name).write_text(text)
        return self.folder / name

    def configure_nginx(self, changes):
        # Those that are built in can be made only by root.
        folders = "".join(f"{use}_temp_path {self.folder}/{use};"
                          for use in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        file = self.write("nginx.conf", changes | {
            "listen 443": f"listen {self.address}:{PORT}", "/run/": f"{self.folder}/",
            "\nhttp {": "\nhttp {" + folders})
        return [program("nginx"), "-e", "stderr", "-c", file, "-g", "daemon off;"]

    def configure_haproxy(self, changes):
        file = self.write("haproxy.cfg", changes | {"bind :443": f"bind {self.address}:{PORT}",
                                                    "/run/haproxy/": f"{self.folder}/"})
        return [program("haproxy"), "-db", "-f", file]

    def check_runs(self):
        assert self.process.poll() is None, (self.folder / "log").read_text()

    def stop(self):
        self.process.terminate()
        self.process.wait()
