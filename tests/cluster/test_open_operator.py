"""Open bugs of the operator's commands."""

from going_back import GoingBack, etcd_for
from open_bugs import demand, open_bug


class Operator(GoingBack):
    @open_bug
    def test_etcd_refuses_a_revoked_gateway(self):
        cluster = self.start(hosts=3, gateways=2)
        cluster.ended.add("g2")
        cluster.run("revoke", "g2")
        demand(not etcd_for(cluster, "g2").write("/example", "1"), "etcd took its write")
