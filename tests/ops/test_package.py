"""The Debian package holds a program that runs from there, and units that systemd accepts."""

import fnmatch
import json
import os
import pathlib
import pwd
import random
import re
import shutil
import ssl
import subprocess
import tempfile
import unittest

from harness import BUILD, Cluster, free_port, wait_until


def run(*command, **options):
    done = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, **options)
    assert done.returncode == 0, f"{command} failed:\n{done.stdout}"
    return done.stdout


def certificate_at(port):
    try:
        return ssl.get_server_certificate(("127.0.0.1", port), timeout=5)
    except OSError:
        return None


class Package(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.folder = pathlib.Path(tempfile.mkdtemp(prefix="tercet-test-"))
        cls.addClassCleanup(shutil.rmtree, cls.folder)
        run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", cls.folder,
            "-D", "CPACK_DEBIAN_COMPRESSION_TYPE=gzip")
        [cls.package] = cls.folder.glob("tercet_*.deb")
        cls.root = cls.folder / "root"
        run("dpkg-deb", "--extract", cls.package, cls.root)

    def test_it_names_its_libraries_and_keeps_the_operators_settings(self):
        for needed in ("libssl3", "ca-certificates"):
            self.assertIn(needed, run("dpkg-deb", "--field", self.package, "Depends"))
        [settings] = run("dpkg-deb", "--info", self.package, "conffiles").split()
        self.assertIn("ETCD=", (self.root / settings[1:]).read_text())

    def test_it_has_the_version_of_its_programs_its_crate_and_its_changelog(self):
        version = run("dpkg-deb", "--field", self.package, "Version").strip()
        for program in ("tercet", "tercet-lab"):
            self.assertEqual(run(self.root / "usr/bin" / program, "--version").strip(), version)
        share = self.root / "usr/share"
        self.assertIn(f'\nversion = "{version}"', (share / "tercet/sdk/rust/Cargo.toml").read_text())
        self.assertIn(version, re.search("^## .*", (share / "doc/tercet/CHANGELOG.md").read_text(), re.M)[0])

    @unittest.skipUnless("TERCET_LAST_RELEASE" in os.environ, "needs release 0.3.0: make last-release")
    def test_it_has_the_last_release_where_an_archiver_looks_for_it(self):
        self.assertEqual(run(self.root / "usr/bin/tercet-0.3.0", "--version").strip(), "0.3.0")

    def test_its_documents_link_only_to_files_that_it_has(self):
        links = [page.parent / target for page in (self.root / "usr/share/doc").rglob("*.md")
                 for target in re.findall(r"\]\((?!https?:)([\w./-]+)[#)]", page.read_text())]
        self.assertGreater(len(links), 200)
        self.assertEqual([link for link in links if not link.exists()], [])

    def test_its_program_finds_its_guests_and_serves_payments(self):
        tercet, cluster = self.root / "usr/bin/tercet", self.folder / "cluster"
        self.addCleanup(run, tercet, "down", "--dir", cluster)
        advice = run(tercet, "up", "--dir", cluster, "--hosts=3", "--port=0", "--detach")
        self.assertIn(f"tercet deploy shop {self.root.resolve()}/usr/share/tercet/guests/payments.wasm", advice)
        run(tercet, "bench", "--cluster", cluster / "cluster.json", "--guests=1", "--rate=100",
            "--warmup=0", "--duration=500ms", cwd="/")

    def test_its_program_makes_a_project_that_builds(self):
        run(self.root / "usr/bin/tercet", "new", self.folder / "shop", cwd="/")
        run("make", "-C", self.folder / "shop")
        self.assertTrue((self.folder / "shop/shop.wasm").exists())

    def test_systemd_finds_no_fault_with_its_units(self):
        # systemd looks for programs only in the system's own folders.
        units = shutil.copytree(self.root / "usr/lib/systemd/system", self.folder / "units")
        for unit in units.glob("*.service"):
            unit.write_text(unit.read_text().replace("ExecStart=", f"ExecStart={self.root}/usr/bin/"))
        environment = {**os.environ, "SYSTEMD_UNIT_PATH": f"{units}:"}
        for role in ("host", "gateway", "controller", "archiver", "node"):
            unit = f"tercet-{role}@one.service"
            self.assertEqual(run("systemd-analyze", "verify", unit, env=environment), "")
            # An unconfined service scores 96, so this shows that the common settings apply.
            run("systemd-analyze", "security", "--offline=true", "--threshold=30",
                units / unit, env=environment)

    def unit(self, role, node):
        """The values of each setting, as in {"Unit.After": [...]}, for one instance."""
        units = self.root / "usr/lib/systemd/system"
        settings, section = {}, None
        for file in (units / f"tercet-{role}@.service", units / "tercet-.service.d/common.conf"):
            for line in file.read_text().replace("\\\n", "").replace("%i", node).splitlines():
                if line.startswith("["):
                    section = line.strip("[]")
                elif line and not line.startswith("#"):
                    name, value = line.split("=", 1)
                    settings.setdefault(f"{section}.{name}", []).append(value)
        return settings

    def documented(self, page, beginning):
        """The command in that page of the manual which begins so, without its sudo."""
        text = (self.root / "usr/share/doc/tercet/docs" / page).read_text().replace("\\\n", "")
        [command] = re.findall(f"^sudo (?:-u etcd )?({beginning}.*)", text, re.M)
        return command

    def start(self, command, **options):
        process = subprocess.Popen(["bash", "-c", f"exec {command}"], **options)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def test_each_node_has_a_user_of_its_own(self):
        units = shutil.copytree(self.root / "usr/lib/systemd/system", self.folder / "users")
        for unit in units.glob("*.service"):
            unit.write_text(unit.read_text().replace("ExecStart=tercet", "ExecStart=/bin/true"))
        nodes = ["m1-h1", "m1-g1", "m1.east-h1", "m1.east-h2", "m" * 30 + "-h1", "m" * 30 + "-h2"]
        for node in nodes:
            (self.folder / "ids" / node).mkdir(parents=True)
        environment = {**os.environ, "SYSTEMD_UNIT_PATH": f"{units}:", "SYSTEMD_LOG_LEVEL": "debug",
                       "TERCET_SETTINGS": str(self.folder / "ids")}
        run(self.root / "usr/lib/systemd/system-generators/tercet-users", units, env=environment)
        users = set()
        for node in nodes:
            loaded = run("systemd-analyze", "verify", f"tercet-node@{node}.service", env=environment)
            users.add(re.search(r"\sUser: ([\w-]{1,31})\n", loaded)[1])
        self.assertEqual(len(users), len(nodes))

    def test_systemd_never_gives_up_on_a_node(self):
        for role in ("host", "gateway", "controller", "archiver", "node"):
            unit = self.unit(role, "one")
            self.assertEqual(unit["Service.Restart"], ["on-failure"])
            self.assertEqual(unit.get("Unit.StartLimitIntervalSec"), ["0"])

    def test_its_gateway_takes_up_a_certificate_that_is_renewed_as_the_manual_says(self):
        """The unit's command runs without systemd, so a link stands for the folder that it binds."""
        cluster = Cluster(hosts=1)
        self.addCleanup(cluster.close)
        machine, tercet = cluster.folder / "machine", self.root / "usr/bin/tercet"
        secrets = cluster.folder / "credentials"
        run(tercet, "credentials", "--dir", secrets, "--node", "gateway:edge@localhost")
        shutil.copytree(secrets / "nodes/edge", machine / "etc/tercet/edge")
        unit = self.unit("gateway", "edge")
        [(source, target)] = [paths.split(":") for paths in unit["Service.BindReadOnlyPaths"]]
        (machine / "run").mkdir()
        pathlib.Path(f"{machine}{target}").symlink_to(f"{machine}{source}")

        def renew():
            run(tercet, "credentials", "--dir", machine / "ca", "--node", "gateway:site@shop.test")
            for kind in ("crt", "key"):
                os.rename(machine / f"ca/nodes/site/node.{kind}", machine / f"site.{kind}")
            install = self.documented("cluster.md", "install -m")
            run("bash", "-c", install.replace("/etc/tercet/g1", "etc/tercet/edge"), cwd=machine)
            return (machine / "site.crt").read_text()

        first, port = renew(), free_port()
        etcd = json.loads((cluster.folder / "layout.json").read_text())["places"][0]["port"]
        [command] = unit["Service.ExecStart"]
        self.start(f"{tercet.parent}/" + command.replace("/run/", f"{machine}/run/"), env={
            "LISTEN": f"127.0.0.1:{port}", "PROXY": "127.0.0.1:0", "OPTIONS": "--admin 127.0.0.1:0",
            "ETCD": f"https://127.0.0.1:{etcd}"})
        wait_until("it shows the first", lambda: certificate_at(port) == first)
        second = renew()
        wait_until("it shows the second", lambda: certificate_at(port) == second)

    def test_the_units_that_a_machines_target_wants_make_a_cluster(self):
        """Their commands run without systemd, on the folders that it would bind."""
        tercet, fleet = self.root / "usr/bin/tercet", self.folder / "fleet"
        address = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.1"
        (self.folder / "fleet.toml").write_text(
            f'machines.m1 = {{address = "{address}", listen = "{address}", '
            "etcd = true, controllers = 1, gateways = 1, hosts = 3}")
        run(tercet, "fleet", self.folder / "fleet.toml", "--out", fleet)
        target = fleet / "machines/m1/tercet.target"
        self.assertEqual(run("systemd-analyze", "verify", target), "")
        for node in re.findall(r"^Wants=tercet-node@(.+)\.service$", target.read_text(), re.M):
            [command] = self.unit("node", node)["Service.ExecStart"]
            command = command.replace("/run/tercet", f"{target.parent}/{node}")
            self.start(f"{tercet.parent}/" + command.replace("%S", f"{self.folder}/state"),
                       stderr=subprocess.DEVNULL)
        cluster = ["--cluster", fleet / "cluster.json"]
        wait_until("all are up", lambda: re.search(r"Hosts: +3 up.*\nGateways: +1 up", subprocess.run(
            [tercet, "status", *cluster], capture_output=True, text=True).stdout))
        run(tercet, "bench", *cluster, "--guests=1", "--rate=100", "--warmup=0", "--duration=500ms",
            "--module-kib=10")

    def test_the_manuals_rolls_restart_every_kind_of_unit(self):
        project = pathlib.Path(__file__).parents[2]
        units = [path.name.replace("@", "@n1") for path in project.glob("packaging/systemd/*@.service")]
        for page in ("operations.md", "rolling-upgrades.md"):
            pattern = re.search(r"tercet roll.*systemctl restart\W+([\w@*.-]+)", (project / "docs" / page).read_text())[1]
            self.assertEqual(fnmatch.filter(units, pattern), units)

    def test_etcd_can_read_its_keys_where_the_manual_puts_them(self):
        """Only root can run etcd as its own user. Others close /etc/tercet to themselves."""
        machine = pathlib.Path(tempfile.mkdtemp(prefix="tercet-test-"))
        self.addCleanup(shutil.rmtree, machine)
        machine.chmod(0o755)
        for folder in ("etc/tercet", "var/lib/etcd"):
            (machine / folder).mkdir(parents=True)
        user = "etcd" if os.getuid() == 0 else pwd.getpwuid(os.getuid()).pw_name
        shutil.chown(machine / "var/lib/etcd", user)
        client_port, peer_port = free_port(), free_port()

        def here(command):
            for old, new in ((" -o etcd", f" -o {user}"), ("/etc/", f"{machine}/etc/"),
                             ("/var/", f"{machine}/var/"), ("0.0.0.0", "127.0.0.1"),
                             (",m2=https://m2:2380,m3=https://m3:2380", ""), ("//m1", "//127.0.0.1"),
                             (":2379", f":{client_port}"), (":2380", f":{peer_port}")):
                command = command.replace(old, new)
            return command

        run(self.root / "usr/bin/tercet", "credentials", "--dir", machine / "C",
            "--node", "etcd:e1@m1", "--node", "controller:c1@m1")
        run("bash", "-c", here(self.documented("cluster.md", "install -D")), cwd=machine)
        (machine / "etc/tercet").chmod(0)
        self.addCleanup((machine / "etc/tercet").chmod, 0o700)
        etcd = self.start(here(self.documented("cluster.md", "etcd")), user=user, cwd=machine)

        def is_healthy():
            self.assertIsNone(etcd.poll(), "etcd has stopped")
            return '"true"' in subprocess.run(
                ["curl", "--silent", "--noproxy", "*", "--cacert", "ca.crt", "--cert", "node.crt",
                 "--key", "node.key", f"https://127.0.0.1:{client_port}/health"],
                cwd=machine / "C/nodes/c1", capture_output=True, text=True, check=False).stdout
        wait_until("etcd is healthy", is_healthy)
