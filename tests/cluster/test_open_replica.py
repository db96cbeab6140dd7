"""Bugs of a replica that are still open."""

from harness import ClusterTest, Outside, fresh_key, request, wait_until
from open_bugs import demand, open_bug


class OpenBugs(ClusterTest):
    @open_bug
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

        cluster.run("stop", "shop")
        charged = len(keys)
        cluster.run("restore", "shop", backup)
        wait_until("the copy has charged", lambda: len(keys) > charged)
        demand(len(set(keys)) == 1, f"one renewal was charged under {len(set(keys))} keys")

    @open_bug
    def test_a_reply_can_be_fetched_after_the_callers_token_is_turned_on_and_then_replaced(self):
        cluster = self.start(hosts=3)
        url, key = cluster.deploy("shop", "probe"), fresh_key()
        self.assertEqual(request("POST", url, headers=key, token="first").status, 200)
        for token in ("first", "second"):
            cluster.run("upgrade", "shop", f"--caller-token={token}")
        wait_until("only the second token is taken", lambda: request("POST", url, token="first").status == 401)
        statuses = [cluster.insist("shop", "POST", "", headers=key | {"Authorization": f"Bearer {token}"}).status
                    for token in ("first", "second")]
        demand(200 in statuses, f"the repeat got {statuses} with the two tokens")
