"""Open bugs of stops and restores."""

import shutil

from harness import fresh_key, request
from open_bugs import demand, open_bug
from shops import ShopTest


class Restores(ShopTest):
    @open_bug
    def test_a_copy_of_a_file_is_not_continued_on_another_cluster(self):
        file, key = self.start(hosts=3).folder / "backup", fresh_key()
        self.open_shop("shop")
        self.cluster.run("stop", "shop", "--yes", "--backup", file)
        self.cluster.run("restore", "shop", shutil.copy(file, file.with_name("copy")), "--continue")
        self.assertEqual(self.charge(1, key).status, 200)
        if self.start(hosts=3).run("restore", "shop", file, "--continue", check=False).returncode == 0:
            request("POST", self.cluster.guest("shop")["url"] + "/charge", {"card": 1, "amount": 5}, key)
        demand(self.bank.arrivals == [1], f"the card was charged {len(self.bank.arrivals)} times")
