"""A guest's settings change while its archivers are down, and then the site is lost."""

import subprocess

from harness import wait_until, wasm
from tills import TillTest

KEPT, DROPPED = "http://127.0.0.1:1", "http://127.0.0.1:2"


class UnarchivedSettings(TillTest):
    def lose_and_restore_site(self, *flags):
        """Returns the complaints of every try."""
        self.destroy_site()
        self.cluster.up()
        tries = []

        def is_restored():
            tries.append(self.cluster.run("restore", "--site", *flags, check=False))
            return tries[-1].returncode == 0
        wait_until("the site is restored", is_restored)
        return "".join(each.stderr for each in tries)

    def test_with_archive_all_an_upgrade_is_confirmed_only_once_it_is_archived(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "diarist", "--env=VERSION=1", "--archive=all")
        self.await_archived()
        cluster.kill("a1", "a2", "a3")
        upgrade = self.begin("upgrade", "shop", wasm("diarist"), "--env=VERSION=2", "--discard-memory")
        with self.assertRaises(subprocess.TimeoutExpired):
            upgrade.wait(3)
        cluster.up()
        self.assertIn("is upgraded", upgrade.communicate()[0])
        self.lose_and_restore_site()
        self.assertEqual(cluster.insist("shop", "POST", "/env/VERSION").body, b"2")

    def test_a_restore_that_lacks_a_withdrawal_leaves_the_secret_and_the_origin_out(self):
        cluster = self.start(hosts=3, archivers=3)
        cluster.run("token", "anyone", "--out", cluster.folder / "anyone.json")  # The first set has the register now.
        cluster.up(archivers=6)
        (file := cluster.folder / "secret").write_text("stolen")

        def deploy_apart_from_the_register():
            cluster.deploy("shop", "notifier", "--env=VERSION=1", f"--secret=key={file}", f"--secret=kept={file}",
                           f"--allow-call={KEPT}", f"--allow-call={DROPPED}")
            archivers = cluster.guest("shop")["archive"]["archivers"]
            if "a1" not in archivers:
                return archivers
            cluster.run("stop", "shop", "--yes")
            return None
        archivers = wait_until("it has the second set", deploy_apart_from_the_register)
        self.await_archived()
        cluster.kill(*archivers)
        file.write_text("fresh")
        cluster.run("upgrade", "shop", f"--secret=key={file}", f"--allow-call={KEPT}")
        said = self.lose_and_restore_site("--accept-loss")
        self.assertEqual([secret["name"] for secret in cluster.guest("shop")["secrets"]], ["kept"])
        self.assertNotEqual(cluster.insist("shop", "POST", "/secret", "key").body, b"stolen")
        self.assertEqual([line.split(": ")[-1] for line in said.splitlines() if "Left out of shop" in line],
                         ["--secret key", f"--allow-call {DROPPED}"])
