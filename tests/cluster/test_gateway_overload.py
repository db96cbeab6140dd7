"""A gateway is offered more than its CPU can take."""

import json
import signal
import subprocess

import faults
from harness import ClusterTest, PATIENCE, PIPELINED, TERCET, request, wait_until


class Overload(ClusterTest):
    def shed(self):
        return self.cluster.metrics("g1")["tercet_gateway_shed_total"]

    def test_the_loud_guest_is_refused_until_the_gateway_has_time_again(self):
        self.start(hosts=6, gateways=1)
        quiet = self.cluster.deploy("quiet", "probe")
        loud = self.cluster.deploy("loud", "payments", "--rate-limit=1000000")
        bench = subprocess.Popen(
            [TERCET, "bench", "--cluster", self.cluster.file, "--use=loud", "--rate=10000",
             "--bodies=500", "--overload", "--duration=1h", "--warmup=0", "--unmetered", "--quiet",
             f"--try-timeout={PATIENCE}", f"--patience={PATIENCE}", "--json", *PIPELINED],
            stdout=subprocess.PIPE, text=True)
        self.addCleanup(bench.kill)
        wait_until("the load has begun", lambda: self.cluster.metrics("g1")[
            'tercet_guest_replies_total{guest="loud"}'] > 1000)

        with faults.injected(self.cluster, ["g1"], cpu=0.97):
            wait_until("the gateway refuses", self.shed)
            enough = self.shed() + 5000
            wait_until("it has refused many", lambda: (
                self.assertEqual(request("GET", quiet).status, 200) or self.shed() > enough))
        bench.send_signal(signal.SIGUSR1)
        report = json.loads(bench.communicate()[0])

        # The bench would have noticed a refused payment that was made all the same.
        self.assertEqual(bench.returncode, 0, report["observed"]["figures"]["failures"])
        self.assertGreater(report["counts"]["refused"], 0)
        wait_until("all is served again", lambda: all(
            request("GET", f"{loud}/total").status == 200 for _ in range(50)))
