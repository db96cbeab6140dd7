"""Bugs of a replica that are still open."""

from harness import ClusterTest, fresh_key, request, wait_until
from open_bugs import demand, open_bug


class OpenBugs(ClusterTest):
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
