"""The Debian package holds a program that runs from there, and units that systemd accepts."""

import os
import pathlib
import shutil
import subprocess
import tempfile
import unittest

from harness import BUILD


def run(*command, **options):
    done = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, **options)
    assert done.returncode == 0, f"{command} failed:\n{done.stdout}"
    return done.stdout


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
        self.assertIn("libssl3", run("dpkg-deb", "--field", self.package, "Depends"))
        [settings] = run("dpkg-deb", "--info", self.package, "conffiles").split()
        self.assertIn("ETCD=", (self.root / settings[1:]).read_text())

    def test_its_program_finds_its_guests_and_serves_payments(self):
        tercet, cluster = self.root / "usr/bin/tercet", self.folder / "cluster"
        self.addCleanup(run, tercet, "down", "--dir", cluster)
        run(tercet, "up", "--dir", cluster, "--hosts=3", "--port=0", "--detach")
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
        for role in ("host", "gateway", "controller"):
            unit = f"tercet-{role}@one.service"
            self.assertEqual(run("systemd-analyze", "verify", unit, env=environment), "")
            # An unconfined service scores 96, so this shows that the common settings apply.
            run("systemd-analyze", "security", "--offline=true", "--threshold=30",
                units / unit, env=environment)
