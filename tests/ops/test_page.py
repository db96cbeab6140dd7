"""The live page in a real Chromium: on a real cluster, and on the status of a made-up large one."""

import copy
import functools
import http.server
import json
import pathlib
import shutil
import threading

from harness import ClusterTest, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common import utils

ASSETS = pathlib.Path(__file__).parents[2] / "src/node/assets"
MARKUP = "<img src=x id=planted>"


def enlarge(status):
    """600 hosts and 2,000 guests like these. The last guest is in trouble."""
    large = copy.deepcopy(status)
    large["hosts"] = [{**status["hosts"][0], "id": f"h{n}", "replicas": 10} for n in range(600)]
    model = status["guests"][0]
    large["guests"] = [
        {**model, "id": n, "name": f"shop-{n}", "replicas": [
            {**model["replicas"][0], "host": f"h{(n + step * (1 + n // 600)) % 600}"}
            for step in (0, 7, 100)]}
        for n in range(2000)]
    large["guests"][-1].update(state="paused", reason=MARKUP)
    return large


class StandIn(http.server.SimpleHTTPRequestHandler):
    """Serves the page's files, and the server's `status`."""

    def do_GET(self):
        if not self.path.startswith("/v1/"):
            return super().do_GET()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(self.server.status if self.path == "/v1/status" else b"[]")

    def log_message(self, *_):
        pass


class Driver(Service):
    """Reached by number, since a bare system may have no entry for localhost."""

    @property
    def service_url(self):
        return f"http://127.0.0.1:{self.port}"

    def is_connectable(self):
        return utils.is_connectable(self.port, "127.0.0.1")


class Page(ClusterTest):
    @classmethod
    def setUpClass(cls):
        options = webdriver.ChromeOptions()
        for flag in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1320,1060",
                     "--remote-debugging-pipe",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
            options.add_argument(flag)
        cls.browser = webdriver.Chrome(service=Driver(shutil.which("chromedriver")), options=options)
        cls.addClassCleanup(cls.browser.quit)

    def open(self, url):
        self.browser.get("about:blank")
        self.browser.get_log("browser")
        self.browser.get(url)

    def read(self, selector, expression="textContent"):
        """In one step, since the page redraws itself all the time."""
        return self.browser.execute_script(
            f"return [...document.querySelectorAll(arguments[0])].map((each) => each.{expression})",
            selector)

    def await_text(self, selector, words):
        wait_until(f"{selector} says {words}", lambda: words in " ".join(self.read(selector)))

    def press(self, selector):
        [(x, y)] = self.browser.execute_script("""
            const target = document.querySelector(arguments[0]);
            target.scrollIntoView({block: "center"});
            const box = target.getBoundingClientRect();
            return [[box.x + box.width / 2, box.y + box.height / 2]];""", selector)
        actions = webdriver.ActionChains(self.browser)
        actions.w3c_actions.pointer_action.move_to_location(x, y).click()
        actions.perform()

    def test_a_slow_hosts_proposals_drift_while_the_median_stays_put(self):
        # With no spare host the slow one stays. A busy machine slows no other by 400 ms.
        cluster = self.start(hosts=3)
        self.start_load(["h1,h2,h3"], rate=50)
        self.open(cluster.report("page")["url"])
        self.await_text("#verdict", "1 guest serving")
        wait_until("it shows throughput", lambda: self.read("#throughput strong") != ["0"])
        self.await_text("#latency strong", "ms")
        guest = cluster.guest("load-1")
        self.await_text("#rows", f"of {guest['slip_budget']:,}")
        wait_until("it shows the deadline", lambda: f"{cluster.guest('load-1')['deadline_ms']:g} ms"
                   in self.read("#rows td:nth-last-child(3)"))
        self.await_text("#rows", f"{guest['leak_bound']['burst_bits']:,.0f} + ")

        cluster.run("inject", "h2", "--disk-delay=600ms")

        def lanes():
            worst = dict(self.read(".lane", "dataset && [each.dataset.name, +each.dataset.worstMs]"))
            return worst.get("h2", 0) > 400 and worst
        worst = wait_until("h2 drifts", lanes)
        self.assertLessEqual(max(worst["h1"], worst["h3"]), 400)
        self.assertEqual(worst["median"], 0)
        self.await_text("#feed", "h2 is slow for load-1")

        cluster.kill("h2")
        self.await_text("#rows", "paused")
        wait_until("h2 is shown down", lambda: self.read(".host.down", "dataset.host") == ["h2"])
        # An error in a script, or a fetch that its policy refused, would be here.
        self.assertEqual(self.browser.get_log("browser"), [])

    def test_it_follows_the_leader_and_says_when_it_has_lost_it(self):
        cluster = self.start(hosts=3, controllers=2)
        leader = cluster.leader()
        [standby] = set(cluster.ids("c")) - {leader}
        origin = {node: cluster.nodes[node]["admin_url"] for node in (leader, standby)}
        self.open(cluster.report("page")["url"].replace(origin[leader], origin[standby]))
        self.await_text("#census", "3 hosts")
        self.assertTrue(self.browser.current_url.startswith(origin[leader]))

        cluster.kill(leader)
        self.await_text("#lost:not([hidden])", f"Try {standby}")
        wait_until("the other leads", lambda: cluster.admin(standby, "GET", "/v1/leader").status == 204)
        self.press("#lost a")
        self.await_text("#verdict", "1 node down")

    def test_among_2000_guests_it_shows_trouble_first_and_finds_a_hosts_guests(self):
        cluster = self.start(hosts=3)
        cluster.deploy("shop", "probe")
        status = enlarge(cluster.status())
        server = http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(StandIn, directory=ASSETS))
        server.status = json.dumps(status).encode()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)

        self.open(f"http://127.0.0.1:{server.server_port}/page/index.html")
        self.await_text("#shown", "50 of 2,000")
        self.assertEqual(len(self.read(".host")), 600)
        self.assertEqual(self.read("#rows a")[0], "shop-1999")
        self.assertEqual((self.read("#reason"), self.read("#planted")), ([MARKUP], []))

        self.press("[data-host=h321]")
        sharing = [guest["name"] for guest in status["guests"]
                   if any(replica["host"] == "h321" for replica in guest["replicas"])]
        self.assertCountEqual(self.read("#rows a"), sharing)
        self.press("[data-guest=shop-321]")
        self.await_text("#watched", "shop-321")
