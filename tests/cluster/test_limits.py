"""Documented limits hold at their maximum. tests/limits has the large cases, and a list of all."""

import collections
import http.server
import itertools
import random
import subprocess
import threading
import time

import modules
from harness import BUILD, PATIENCE, request, wait_until
from limits import MIB, LimitTest, get


class Partner(http.server.ThreadingHTTPServer):
    """Answers POST /N with N bytes."""

    request_queue_size = 1024

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(200)
            self.send_header("Content-Length", self.path[1:])
            self.end_headers()
            self.wfile.write(bytes(int(self.path[1:])))

        def log_message(self, *_):
            pass


class OfOneGuest(LimitTest):
    SHARED = {"hosts": 5, "gateways": 2}

    def test_the_largest_request_and_reply_pass_each_gateway_and_outlast_a_backup(self):
        self.deploy("big", "hoarder")
        body, key = random.randbytes(MIB), {"Idempotency-Key": "k" * 255}
        headers = key | {"Padding": "x" * (16 * 1024 - 450)}
        urls = [self.cluster.nodes[gateway]["url"] for gateway in self.cluster.ids("g")]
        for url in urls:
            reply = request("POST", url + "/g/big/echo", body, headers)
            self.assertEqual((reply.status, len(reply.headers["Padding"])), (200, 16 * 1024 - 11))
            self.assertEqual(reply.body, body)
            by_http2 = subprocess.run(
                ["curl", "-sSf", "--http2-prior-knowledge", "--data-binary", "@-", "-H",
                 f"Padding: {headers['Padding']}", url + "/g/big/echo"],
                input=body, capture_output=True, check=True)
            self.assertEqual(by_http2.stdout, body)
            self.assertProblem(request("POST", url + "/g/big/echo", "", {"Idempotency-Key": "k" * 256}), 400)
            self.assertProblem(request("POST", url + "/g/big/echo", "", {"Padding": "x" * 16 * 1024}), 431)

        path, _ = self.back_up("big")
        self.cluster.run("stop", "big", "--yes")
        self.cluster.run("restore", "big", path)
        again = self.cluster.insist("big", "POST", "/echo", body, headers)
        self.assertEqual((again.body, again.headers["Idempotent-Replayed"]), (body, "true"))

    def test_files_reach_each_limit_and_outlast_a_backup(self):
        self.deploy("files", "hoarder", "--data-mib=8")
        self.assertEqual(self.hoard("files", "data"), 8)
        self.assertEqual(self.ask("files", "/descriptors"), 1024)
        self.cluster.run("upgrade", "files", "--data-mib=9", "--force")
        self.assertEqual(self.ask("files", "/links"), 16)
        self.assertEqual(self.ask("files", "/path/255"), 16 * 256 - 1)
        self.assertEqual(self.ask("files", "/path/256"), -1)
        self.assertEqual(self.ask("files", "/path/1"), 256 * 2 - 1)
        taken = 1 + 1 + 18 + 16 + 256  # The root, the hoard, the links and the two paths.
        self.assertEqual(self.ask("files", "/files"), 9 * 256 - taken)
        path, check = self.back_up("files")
        self.cluster.run("stop", "files", "--yes")
        self.cluster.run("restore", "files", path)
        check("files")

    def test_calls_reach_their_number_and_their_sizes(self):
        partner = self.enterContext(Partner(("127.0.0.1", 0), Partner.Handler))
        threading.Thread(target=partner.serve_forever, daemon=True).start()
        self.addCleanup(partner.shutdown)
        origin = f"http://127.0.0.1:{partner.server_port}"
        self.deploy("caller", "hoarder", "--allow-call", origin, "--open-calls=1024")
        self.assertEqual(self.ask("caller", "/calls/0", origin + "/0"), 1024)
        wait_until("all have their results", lambda: self.ask("caller", "/results") == 1024)
        self.assertEqual(self.ask("caller", f"/calls/{MIB}", f"{origin}/{MIB}"), 16)
        wait_until("those have too", lambda: self.ask("caller", "/received") == 16 * MIB)

    def count_of_slow(self, *kinds):
        metrics = self.cluster.metrics(self.cluster.guest("slow")["gateway"])
        return [int(metrics.get(f'tercet_guest_{kind}_total{{guest="slow"}}', 0)) for kind in kinds]

    def send_until_one_is_answered(self, url, message, count):
        """Has `count` copies admitted: a stalled gateway sheds some with 503, and as many are sent again.
        Returns how many each connection has carried."""
        sent, (replies_before, shed_before) = {}, self.count_of_slow("replies", "refused")

        def is_answered():
            replies, shed = self.count_of_slow("replies", "refused")
            if replies == replies_before:
                for missing in range(count + shed - shed_before - sum(sent.values()), 0, -128):
                    [client] = self.connect(url, 1)
                    sent[client] = min(missing, 128)
                    client.sendall(message * sent[client])
            return replies > replies_before
        wait_until("one is answered", is_answered)
        return sent

    def read_statuses(self, sent):
        """Of the admitted requests, in a list for each connection."""
        def statuses_on(client, count):
            lines = (line for line in self.enterContext(client.makefile("rb")) if b"HTTP/1.1 " in line)
            return [int(next(lines).partition(b"HTTP/1.1 ")[2][:3]) for _ in range(count)]
        return [[status for status in statuses_on(*each) if status != 503] for each in sent.items()]

    def test_16666_requests_may_be_unanswered_and_one_more_pushes_out_the_oldest(self):
        url = self.deploy("slow", "hoarder", "--rate-limit=100000", f"--reply-timeout={PATIENCE}s")
        sent = self.send_until_one_is_answered(url, get(url + "/hold"), 16666 + 1)
        # This request is itself one too many.
        self.assertEqual(self.ask("slow", "/release"), 16665)
        statuses = self.read_statuses(sent)
        self.assertEqual(collections.Counter(itertools.chain(*statuses)), {200: 16665, 502: 2})
        self.assertEqual(statuses, [sorted(each, reverse=True) for each in statuses])

    def test_8192_repeats_may_wait_and_one_more_gets_409(self):
        url = self.deploy("slow", "hoarder", "--rate-limit=100000", f"--reply-timeout={PATIENCE}s")
        [first], message = self.connect(url, 1), get(url + "/hold", "same")
        first.sendall(message)
        wait_until("the gateway has it", lambda: self.count_of_slow("requests") == [1])
        self.ask("slow", "/arguments")
        # Once it has been in the log for 200 ms, the gateway keeps 16 repeats beside those that the guest has.
        time.sleep(0.5)
        sent = self.send_until_one_is_answered(url, message, 16 + 8192 + 1)
        self.assertEqual(self.ask("slow", "/release"), 1)
        statuses = self.read_statuses({first: 1} | sent)
        self.assertEqual(collections.Counter(itertools.chain(*statuses)), {200: 1 + 16 + 8192, 409: 1})

    def test_a_server_takes_and_gives_the_largest_body(self):
        self.addCleanup(self.cluster.run, "stop", "server", "--yes")
        self.cluster.run("deploy", "server", BUILD / "tests/unit/guest/replica/server.wasm", "--listen", "--env=STYLE=close")
        self.assertEqual(len(self.cluster.insist("server", "POST", f"/flood/{MIB}", b"x" * MIB).body), MIB)

    def test_the_longest_name_and_lists_and_the_most_random_bytes(self):
        name = "n" * 63
        self.deploy(name, "hoarder", *(f"--env=TERCET_ARG{n}=a" for n in range(1, 34)),
                    *(f"--{kind}-header={kind}{n}" for n in range(16) for kind in ("credential", "ignore")))
        self.assertEqual(self.ask(name, "/arguments"), 1 + 32)
        self.assertEqual(self.ask(name, f"/random/{MIB}"), 0)

    def test_the_highest_settings_are_served_upgraded_and_restored(self):
        self.deploy("most", "hoarder", "--memory-mib=4096", "--data-mib=1024", "--mips=10000",
                    "--key-limit=4000000", "--key-lifetime=87600h")
        self.cluster.run("upgrade", "most", "--env=NEW=1", "--force")
        path, check = self.back_up("most")
        self.cluster.run("stop", "most", "--yes")
        self.cluster.run("restore", "most", path)
        check("most")

    def test_the_slowest_timing_serves(self):
        url = self.deploy("slow", "hoarder", "--tick=500ms", "--delay=500ms", "--grace=1s", "--deadline=2s")
        self.assertEqual(request("GET", url + "/arguments").body, b"1")

    def test_a_module_may_reach_each_limit_of_loading_and_no_more(self):
        for what, (limit, make) in modules.LOAD_LIMITS.items():
            with self.subTest(what):
                self.assertRuns(make(limit))
                self.assertRefused(self.deploy_bytes(make(limit + 1)), f"limit of {limit}")


class OnAFreshCluster(LimitTest):
    def test_a_module_of_over_32_mib_and_a_state_that_makes_it_over_128_are_backed_up_and_restored(self):
        self.start(hosts=3).run("deploy", "shop", self.write_module(33 * MIB), "--memory-mib=108")
        self.hoard("shop", "memory")
        path, check = self.back_up("shop")
        self.assertGreater(path.stat().st_size, 132 * MIB)
        self.start_afresh(hosts=5).run("restore", "shop", path)
        check("shop")
        # What the restore has left in etcd does not stand in the way.
        self.cluster.deploy("next", "probe")

    def test_guests_with_over_128_mib_of_modules_are_rebuilt(self):
        self.start(hosts=7)
        for number in range(3):
            self.cluster.run("deploy", f"shop{number}", self.write_module(44 * MIB, number))
        self.lose_etcd_and_rebuild()
        for number in range(3):
            self.assertEqual(self.ask(f"shop{number}", "/arguments"), 1)
