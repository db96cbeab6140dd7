"""A host that has lost its seat cannot work out a guest's later random bytes."""

from going_back import GoingBack


class Reseeding(GoingBack):
    def test_the_disks_of_former_hosts_do_not_foretell_random_bytes(self):
        cluster = self.start(hosts=6, machines=6, archivers=0)
        self.open_shop("shop", "--env=ATTEMPTS=2", "--on=h1,h2,h3")  # It then draws its own keys.
        cluster.kill(*cluster.ids("h"))
        self.copy("etcd", "hosts")
        cluster.run("drain", "h1", "h2", "h3")
        self.assertEqual(self.charge(1).status, 200)
        cluster.down()
        self.put_back("etcd", "hosts")
        cluster.up()
        self.assertEqual(self.charge(2).status, 200)
        self.assertNotEqual(self.bank.keys[1], self.bank.keys[2])
