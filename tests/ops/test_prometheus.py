"""A real Prometheus, with the files of `tercet prometheus`, finds every node and raises alerts."""

import json
import pathlib
import re
import shutil
import subprocess
import urllib.parse

from harness import ClusterTest, Outside, request, tercet, wait_until, wasm

OPERATIONS = pathlib.Path(__file__).parents[2] / "docs/operations.md"


class Monitoring(ClusterTest):
    def start_prometheus(self, cluster_file=None):
        self.folder = self.cluster.folder / "prometheus"
        tercet("prometheus", "--dir", self.folder, "--cluster", cluster_file or self.cluster.file)
        log = self.folder / "log"
        with log.open("w") as output:
            process = subprocess.Popen(
                ["prometheus", f"--config.file={self.folder}/prometheus.yml",
                 f"--storage.tsdb.path={self.folder}/data", "--web.listen-address=127.0.0.1:0"],
                stderr=output)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        wait_until("Prometheus is ready", lambda: "Server is ready" in log.read_text())
        self.prometheus = re.search(r'msg="Listening on" address=(\S+)', log.read_text())[1]

    def query(self, expression):
        url = f"http://{self.prometheus}/api/v1/query?query={urllib.parse.quote(expression)}"
        return request("GET", url).json["data"]["result"]

    def await_alert(self, name, state="firing"):
        [alert] = wait_until(f"{name} is {state}", lambda: self.query(
            f'ALERTS{{alertname="{name}", alertstate="{state}"}}'))
        return alert["metric"]

    def test_it_scrapes_every_node_and_alerts_on_a_divergence_and_a_paused_guest(self):
        cluster = self.start(hosts=3, controllers=2)
        self.start_prometheus()
        url = cluster.deploy("shop")
        for _ in range(20):
            request("GET", url + "/total")
        self.check_metrics()

        def answering():
            return {series["metric"]["node"] for series in self.query("tercet_ready == 1")}
        wait_until("every node is scraped", lambda: answering() == set(cluster.nodes))
        self.assertEqual(len(self.query("up")), len(cluster.nodes))
        wait_until("the histogram has every reply",
                   lambda: self.query('tercet_gateway_latency_seconds_bucket{le="+Inf"} == 20'))
        self.assertEqual(self.query('ALERTS{alertstate="firing"}'), [])

        cluster.run("inject", "h1", "--corrupt", "shop")
        wait_until("it is found", lambda: cluster.guest("shop")["last_diverged"] == "h1")
        cluster.kill("h2")
        self.assertEqual(self.await_alert("TercetDivergence")["guest"], "shop")
        self.assertEqual(self.await_alert("TercetGuestPaused")["guest"], "shop")
        self.await_alert("TercetNoSpareRoom", "pending")
        self.assertEqual(self.await_alert("TercetNodeDown", "pending")["node"], "h2")

    def test_every_query_of_the_dashboard_has_figures_and_the_labels_of_its_legend(self):
        cluster = self.start(hosts=3, zones=3, archivers=1)
        url = cluster.deploy("shop")
        self.start_prometheus()
        panels = json.loads((self.folder / "grafana.json").read_text())["panels"]
        self.assertGreater(len(panels), 10)

        def figures(expression):
            request("GET", url + "/total")
            return [series for series in self.query(expression.replace("$__rate_interval", "1m"))
                    if series["value"][1] != "NaN"]
        for target in (target for panel in panels for target in panel["targets"]):
            for series in wait_until(target["expr"], lambda: figures(target["expr"])):
                legend = set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
                self.assertLessEqual(legend, set(series["metric"]), target["expr"])

        size = shutil.disk_usage(cluster.folder).total
        wait_until("each host and the archiver tell of their disk", lambda: len(self.query(
            f"0 < tercet_disk_free_bytes < (tercet_disk_size_bytes == {size})")) == 4)

    def test_a_tenant_sees_its_own_guests_answers_calls_memory_and_store(self):
        bank = self.enterContext(Outside(lambda *_: False))
        cluster = self.start(hosts=7, tenant_call=bank.origin)
        ann = cluster.folder / "ann.json"
        cluster.run("token", "ann", "--out", ann)
        cluster.deploy("operators")
        tercet("deploy", "diary", wasm("diarist"), "--data-mib", 2, "--memory-mib", 16, "--cluster", ann)
        tercet("deploy", "shop", wasm("go_between"), f"--env=BANK={bank.origin}/", "--allow-call", bank.origin,
               "--cluster", ann)
        for _ in range(3):
            cluster.insist("shop", "POST", "/")
        stored = 0
        while cluster.insist("diary", "POST", f"/{stored}", "x" * 50_000).status == 200:
            stored += 1

        self.start_prometheus(ann)
        for fact in (f'tercet_answers_total{{guest="diary", status="200", from="guest"}} == {stored}',
                     'tercet_store_full{guest="diary"} == 1', 'tercet_data_used_ratio{guest="diary"} > 0.7',
                     'tercet_memory_used_ratio{guest="diary"} > 0 < 1', 'tercet_calls_total{guest="shop"} == 3',
                     'tercet_call_results_total{status="200"} == 3', 'tercet_data_used_ratio{guest="shop"} == 0'):
            wait_until(fact, lambda fact=fact: self.query(fact))
        self.assertEqual({series["metric"]["instance"] for series in self.query("up")}, {"diary", "shop"})
        scrape = cluster.admin("c1", "GET", "/v1/guests/shop/metrics").body
        subprocess.run(["promtool", "check", "metrics"], input=scrape, check=True)
        listed = re.search(r"## For a tenant(.*?)##", OPERATIONS.with_name("metrics.md").read_text(), re.S)[1]
        self.assertEqual(set(re.findall(r"tercet_\w+", scrape.decode())), set(re.findall(r"tercet_\w+", listed)))

    def check_metrics(self):
        """They are well formed, the rules use no other, and each alert has its advice."""
        scrapes = [self.cluster.admin(node, "GET", "/metrics").body for node in self.cluster.nodes]
        for scrape in scrapes:
            subprocess.run(["promtool", "check", "metrics"], input=scrape, check=True)
        names = set(re.findall(r"^\w+", b"".join(scrapes).decode(), re.MULTILINE))
        rules = (self.folder / "alerts.yml").read_text()
        self.assertLessEqual(set(re.findall(r"tercet_\w+", rules)), names)
        self.assertCountEqual(re.findall(r"alert: (\w+)", rules),
                              re.findall(r"^### (Tercet\w+)", OPERATIONS.read_text(), re.MULTILINE))
