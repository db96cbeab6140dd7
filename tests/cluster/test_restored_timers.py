"""The timers of a guest that is restored from a backup."""

from harness import ClusterTest, Outside, request, wait_until


class RestoredTimers(ClusterTest):
    def test_a_restored_timer_draws_the_key_that_it_drew_in_the_original(self):
        keys = []
        issuer = self.enterContext(Outside(is_held=lambda _, key, __: keys.append(key)))
        cluster = self.start(hosts=3)
        url = cluster.deploy("shop", "renewer", f"--env=ISSUER={issuer.origin}/", "--allow-call", issuer.origin)
        backup = cluster.folder / "backup"

        # The backup and one more request must come before the timer, however slow the machine is.
        for seconds in (3, 12, 48):
            keys.clear()
            self.assertEqual(request("POST", url, str(seconds)).status, 200)
            backup.unlink(missing_ok=True)
            cluster.run("backup", "shop", backup)
            was_in_time = request("GET", url).status == 200
            wait_until("the original has charged", lambda: keys)
            if was_in_time:
                break
        self.assertTrue(was_in_time)

        cluster.run("stop", "shop", "--yes")
        charged = len(keys)
        cluster.run("restore", "shop", backup, "--continue")
        wait_until("the copy has charged", lambda: len(keys) > charged)
        self.assertEqual(len(set(keys)), 1, f"one renewal was charged under {len(set(keys))} keys")
