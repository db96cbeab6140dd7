"""Only a gateway that has lately heard from etcd says that there is no such guest."""

import signal

from harness import ClusterTest, request, wait_until


class StaleDirectory(ClusterTest):
    def test_an_unknown_name_gets_503_while_etcd_is_silent(self):
        self.start(hosts=3)
        self.cluster.deploy("shop")  # A cluster that has never had a guest denies none.
        url = self.cluster.nodes["g1"]["url"] + "/g/nobody/"
        wait_until("it is denied", lambda: request("GET", url).status == 404)
        self.cluster.send(signal.SIGSTOP, *self.cluster.ids("e"))
        try:
            wait_until("the gateway is unsure", lambda: request("GET", url).status == 503)
        finally:
            self.cluster.send(signal.SIGCONT, *self.cluster.ids("e"))
        wait_until("it is denied again", lambda: request("GET", url).status == 404)
