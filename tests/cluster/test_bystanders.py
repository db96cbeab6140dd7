"""A gateway keeps in touch with the controllers that answer its roll calls."""

import signal

from harness import ClusterTest, request, wait_until


class Bystanders(ClusterTest):
    def setUp(self):
        self.start(hosts=3, shared_disk=True)
        self.url = self.deploy("shop", "probe")

    def await_bystanders(self, count):
        def has_them():
            self.cluster.insist("shop", "GET", "/")
            return self.cluster.metrics("g1")["tercet_gateway_bystanders"] == count
        wait_until(f"the gateway has {count} bystanders", has_them)

    def test_a_controller_that_restarts_is_a_bystander_again(self):
        self.await_bystanders(1)
        self.cluster.kill("c1")
        wait_until("it has none", lambda: self.cluster.metrics("g1")["tercet_gateway_bystanders"] == 0)
        self.cluster.up()
        self.await_bystanders(1)

    def test_guests_serve_on_while_their_only_bystander_is_frozen(self):
        self.await_bystanders(1)
        self.cluster.send(signal.SIGSTOP, "c1")
        self.addCleanup(self.cluster.send, signal.SIGCONT, "c1")

        def has_given_up():
            request("GET", self.url)
            return self.cluster.metrics("g1")["tercet_gateway_bystanders"] == 0
        wait_until("the gateway has closed the link", has_given_up)
        wait_until("it replies", lambda: request("GET", self.url).status == 200)
