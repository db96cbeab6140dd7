"""Servers that use only their language's standard library, and the same on each SDK."""

import concurrent.futures
import os
import re
import time
import zlib

from harness import BUILD, ClusterTest, Outside, fresh_key, request, wait_until

# The words with which load is shed, and the slips that can account for them. A guest whose clock
# has been slowed may fall behind by itself.
SHEDDING = {"cannot take requests just now": {"overload", "congestion"},
            "is not taking its requests": {"overload", "congestion", "overrun", "straggler"}}


def get_all(cluster, pool, url, paths):
    """Busy hosts may shed a request, which is then sent again. It has no key, so a count would show if it ran all the same."""
    refusals = set()

    def ask(path):
        reply = request("GET", url + path)
        said = {words for words in SHEDDING if reply.status == 503 and words in reply.json["detail"]}
        refusals.update(said)
        return None if said else reply
    replies = list(pool.map(lambda path: wait_until("it is admitted", lambda: ask(path)), paths))
    for words in refusals:
        wait_until(f"a slip accounts for '{words}'", lambda: any(
            each["kind"] in SHEDDING[words] for each in cluster.guest("server")["slips_by_kind"]))
    return replies


class StockRust(ClusterTest):
    SHARED = {"hosts": 3}
    GUEST = "stock-rust"
    FLAGS = ("--listen",)

    def setUp(self):
        module = BUILD / "languages" / f"{self.GUEST}.wasm"
        self.url = self.cluster.report("deploy", "server", module, *self.FLAGS)["url"]
        self.addCleanup(self.cluster.run, "stop", "server", "--yes")
        self.pool = self.enterContext(concurrent.futures.ThreadPoolExecutor(100))

    def get(self, path, headers=None):
        return request("GET", self.url + path, headers=headers)

    def test_a_request_and_its_reply_arrive_whole(self):
        for size in (0, 100, 5000, 1 << 20, 16 << 20):
            body = os.urandom(size)
            reply = request("PUT", f"{self.url}/echo?a=b", body, {"X-Sent": "yes"})
            self.assertEqual((reply.status, reply.headers["X-Seen"]), (200, "PUT /echo?a=b yes"))
            self.assertEqual(reply.body, body)

    def test_a_repeat_does_not_reach_it(self):
        key = fresh_key()
        self.assertEqual([self.get("/count", headers).body for headers in (key, key, None)],
                         [b"1", b"1", b"2"])

    def test_crashes_among_other_requests_cost_only_themselves(self):
        paths = ["/crash" if number % 10 == 5 else "/count" for number in range(200)]
        replies = get_all(self.cluster, self.pool, self.url, paths)
        self.assertEqual([reply.status for reply in replies],
                         [500 if path == "/crash" else 200 for path in paths])
        self.assertEqual(sorted(int(reply.body) for reply in replies if reply.status == 200),
                         list(range(1, 181)))

    def test_an_upgrade_starts_it_afresh(self):
        self.get("/count")
        self.cluster.run("upgrade", "server", "--env=RELEASE=2", "--discard-memory")
        self.assertEqual(self.get("/count").body, b"1")


class RustSdk(StockRust):
    GUEST = "sdk-rust"
    FLAGS = ()

    def test_only_a_server_on_the_sdk_is_told_of_an_upgrade_and_saves(self):
        self.assertNotEqual(self.get("/saved").body, b"yes")
        self.cluster.run("upgrade", "server", "--env=RELEASE=2", "--discard-memory")
        self.assertEqual(self.get("/saved").body == b"yes", self.GUEST.startswith("sdk"))

    def test_its_timers_fire_between_requests(self):
        first = int(self.get("/ticks").body)
        wait_until("the ticker has gone on", lambda: int(self.get("/ticks").body) >= first + 50)

    def test_handlers_wait_side_by_side(self):
        waiting = [self.pool.submit(self.get, "/wait") for _ in range(100)]
        wait_until("all wait", lambda: self.get("/peek").body == b"100")
        self.get("/open")
        self.assertEqual({each.result().body for each in waiting}, {b"passed"})


class StockGo(RustSdk):
    GUEST = "stock-go"
    FLAGS = ("--listen",)

    def test_a_panic_in_a_handler_gives_502(self):
        self.assertProblem(self.get("/panic"), 502)
        self.assertEqual(self.get("/count").body, b"1")

    def test_a_reply_that_is_cut_short_gives_502(self):
        for path in ("/abort", "/declare?5", "/declare?3", "/proxy"):
            with self.subTest(path):
                self.assertProblem(self.get(path), 502)
        self.assertEqual(self.get("/declare?4").body, b"part")
        self.assertEqual(request("HEAD", f"{self.url}/declare?5").status, 200)

    def test_a_status_that_is_none_gives_502(self):
        for status in (0, -1, 99, 101, 600, 1000):
            with self.subTest(status):
                self.assertProblem(self.get(f"/status?{status}"), 502)
        self.assertEqual([self.get(f"/status?{status}").status for status in (103, 599)], [200, 599])

    def test_untidy_headers_are_cleaned_up(self):
        reply = self.get("/untidy")
        self.assertEqual((reply.status, reply.headers["X-Seen"]), (200, "one line"))

    def test_long_headers_and_a_head_leave_the_connection_in_step(self):
        long = "x" * 10_000
        self.assertEqual(self.get("/echo", {"x-sent": long}).headers["X-Seen"], f"GET /echo {long}")
        self.assertEqual(request("HEAD", f"{self.url}/count").status, 200)
        self.assertEqual(self.get("/%zz").status, 400)
        self.assertEqual(self.get("/count").body, b"2")


class ThrottledGo(ClusterTest):
    """It often answers other requests between accepting a connection and reading from it."""
    SHARED = {"hosts": 3}

    def test_a_crash_costs_only_the_request_that_was_read_last(self):
        # A garbage collection could let another request be answered after the bad one is read.
        url = self.cluster.report("deploy", "server", BUILD / "languages" / "stock-go.wasm",
                                  "--listen", "--env=THROTTLE=1", "--env=GOGC=off")["url"]
        paths = ["/exit" if number % 10 == 5 else "/slow" for number in range(600)]
        with concurrent.futures.ThreadPoolExecutor(20) as pool:
            replies = get_all(self.cluster, pool, url, paths)
        self.assertEqual([reply.status for reply in replies],
                         [500 if path == "/exit" else 200 for path in paths])
        self.assertEqual(sorted(int(reply.body) for reply in replies if reply.status == 200),
                         list(range(1, 541)))


class YieldingGo(ClusterTest):
    SHARED = {"hosts": 3}

    def test_a_crash_after_a_garbage_collection_costs_only_its_request(self):
        self.cluster.run("deploy", "server", BUILD / "languages" / "stock-go.wasm", "--listen")
        paths = ["/crash" if number % 10 == 5 else "/slow" for number in range(300)]
        with concurrent.futures.ThreadPoolExecutor(10) as pool:
            replies = list(pool.map(lambda path: self.cluster.insist("server", "GET", path), paths))
        self.assertEqual([reply.status for reply in replies],
                         [500 if path == "/crash" else 200 for path in paths])
        self.assertEqual(sorted(int(reply.body) for reply in replies if reply.status == 200),
                         list(range(1, 271)))


class GoSdk(StockGo):
    GUEST = "sdk-go"

    def test_it_reads_the_largest_body_whole_in_its_usual_memory(self):
        for size in (0, 512, 513, 16 << 20, 16 << 20):
            body = (b"0123456" * (size // 7 + 1))[:size]
            self.assertEqual(self.cluster.insist("server", "POST", "/read-all", body).body, b"%d" % zlib.crc32(body))

    def test_its_heap_can_take_most_of_its_memory(self):
        self.assertEqual(self.get("/hoard").body, b"90")


class SlowAndLarge(Outside.Handler):
    """The path says after how many milliseconds it answers."""

    def do_GET(self):
        time.sleep(int(self.path[1:]) / 1000)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n" + bytes(1_000_000))

    def do_HEAD(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n")


class Corners(ClusterTest):
    SHARED = {"hosts": 3}

    def serve(self, guest, *flags):
        url = self.cluster.report("deploy", "server", BUILD / "languages" / f"{guest}.wasm", *flags)["url"]
        self.addCleanup(self.cluster.run, "stop", "server", "--yes")
        return lambda path: request("GET", url + path)

    def serve_on_full_cores(self, guest, *flags):
        """A guest that never rests can outrun busy hosts, and its requests are then refused for a while."""
        self.serve(guest, *flags)
        return lambda path: self.cluster.insist("server", "GET", path)

    def test_rust_takes_requests_while_a_sleep_is_always_due(self):
        get = self.serve("sdk-rust")
        get("/churn")
        self.assertEqual(get("/count").body, b"1")

    def test_rust_takes_requests_during_a_sleep_of_zero(self):
        get = self.serve_on_full_cores("sdk-rust")
        get("/spin")
        self.assertEqual(get("/count").body, b"1")

    def test_rust_passes_on_a_response_that_echoes_a_key(self):
        self.assertEqual(self.serve("sdk-rust")("/relay").body, b"passed on")

    def test_go_takes_a_calls_result_while_a_sleep_is_always_due(self):
        self.assertEqual(self.serve("sdk-go", "--listen")("/call").status, 200)

    def test_go_loses_no_result_that_comes_just_as_it_looks_for_one(self):
        partner = self.enterContext(Outside(is_held=None))
        partner.RequestHandlerClass = SlowAndLarge
        get, delay = self.serve("sdk-go", "--listen", "--allow-call", partner.origin), 180
        for number in range(12):
            self.cluster.run("upgrade", "server", f"--env=TRY={number}")
            reply = get(f"/fetch?{partner.origin}/{delay}")
            self.assertEqual((reply.status, reply.body.split()[0]), (200, b"1000000"))
            # It aims at the SDK's second look.
            delay = max(0, delay + 206 - int(reply.body.split()[1]))

    def test_go_undoes_a_crash_though_a_result_came_while_its_handler_yielded(self):
        partner = self.enterContext(Outside(is_held=None))
        partner.RequestHandlerClass = SlowAndLarge
        self.serve_on_full_cores("sdk-go", "--listen", "--restart-on-crash", "--allow-call", partner.origin)
        self.cluster.insist("server", "GET", f"/call-later?{partner.origin}/700")
        self.assertEqual(self.cluster.insist("server", "GET", "/work-and-exit").status, 500)
        self.assertEqual(self.cluster.insist("server", "GET", "/saved").body, b"")

    def test_go_undoes_a_crash_though_a_result_came_while_its_handler_yielded_often(self):
        partner = self.enterContext(Outside(is_held=lambda *_: True))
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=100", "--restart-on-crash", "--allow-call", partner.origin)
        get(f"/post-later?{partner.origin}/")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            crashing = pool.submit(get, "/yield-often-and-exit")
            wait_until("it has begun", lambda: "yielding" in self.cluster.run("logs", "server").stdout)
            partner.answering.set()
            status = crashing.result().status
        self.assertEqual(status, 500)
        wait_until("the result has come again", lambda: get("/results").body == b"1")

    def test_go_loses_no_result_however_long_a_goroutine_keeps_its_turn(self):
        partner = self.enterContext(Outside(is_held=None))
        partner.RequestHandlerClass = SlowAndLarge
        get = self.serve("sdk-go", "--listen", "--allow-call", partner.origin)
        get(f"/job?{partner.origin}/0")
        wait_until("each call has its result", lambda: get("/results").body == b"8")

    def has_a_prompt_result_beside_a_job(self, *flags):
        """One that is held back takes 2 s. Busy hosts may delay any one. A garbage collection would let it in."""
        partner = self.enterContext(Outside(is_held=lambda *_: False))
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=100", "--env=GOGC=off", "--allow-call", partner.origin, *flags)
        return any(int(get(f"/post-beside-a-job?{partner.origin}/").body) < 1500 for _ in range(5))

    def test_go_holds_no_result_back_beside_a_job_after_a_call(self):
        self.assertTrue(self.has_a_prompt_result_beside_a_job())

    def test_go_holds_no_result_back_beside_a_job_in_a_server_on_listen(self):
        self.assertTrue(self.has_a_prompt_result_beside_a_job("--env=OWN_SERVER=1"))

    def test_go_holds_no_result_back_beside_a_job_after_a_reply(self):
        partner = self.enterContext(Outside(is_held=lambda *_: True))
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=100", "--env=GOGC=off", "--allow-call", partner.origin)

        def delay_of(number):
            partner.answering.clear()
            get(f"/post-later?{partner.origin}/")
            get("/work-until-a-result")
            partner.answering.set()
            return int(wait_until("the result has come", lambda: re.search(
                rf"result {number} after (\d+) ms", self.cluster.run("logs", "server").stdout))[1])
        self.assertTrue(any(delay_of(number) < 1500 for number in range(1, 6)))

    def test_go_makes_up_no_length_for_a_call(self):
        partner = self.enterContext(Outside(is_held=None))
        partner.RequestHandlerClass = SlowAndLarge
        get = self.serve("sdk-go", "--listen", "--allow-call", partner.origin)
        with self.subTest("the response to a HEAD"):
            self.assertEqual(get(f"/head?{partner.origin}/").body, b"-1")
        with self.subTest("a body that has been read from"):
            self.assertIn(b"ContentLength", get(f"/spent?{partner.origin}/").body)

    def test_go_lets_no_request_in_beside_a_long_handler_that_crashes(self):
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=200")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            crashing = pool.submit(get, "/yield-and-exit")
            wait_until("it has begun", lambda: "yielding" in self.cluster.run("logs", "server").stdout)
            self.assertEqual(get("/peek").status, 200)
            self.assertEqual(crashing.result().status, 500)
        self.assertEqual(get("/peek").body, b"0")

    def test_an_upgrade_lets_busy_goroutines_finish(self):
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=200")
        get("/yield-and-book")
        self.cluster.run("upgrade", "server", "--env=RELEASE=2")
        self.assertEqual(get("/booked").body, b"yes")

    def test_an_upgrade_lets_a_job_that_collects_garbage_finish(self):
        """The job takes 8 s, and an upgrade waits for 5. So the first may be refused, but not the second."""
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=200")
        get("/collect-and-book")
        first = self.cluster.run("upgrade", "server", "--env=RELEASE=2", check=False)
        if first.returncode != 0:
            self.assertRefused(first, "did not finish")
            self.cluster.run("upgrade", "server", "--env=RELEASE=2")
        self.assertEqual(get("/booked").body, b"yes")

    def test_an_upgrade_is_undone_if_a_job_that_collects_garbage_fails_beside_serve(self):
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=200")
        get("/count")
        self.assertRefused(self.cluster.run("upgrade", "server", "--env=COLLECTS_AND_FAILS=1", check=False), "as it started")
        self.assertEqual(get("/count").body, b"2")

    def test_an_upgrade_is_undone_if_busy_goroutines_fail_beside_serve(self):
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=200")
        get("/count")
        self.assertIn("as it started", self.cluster.run("upgrade", "server", "--env=FAILS=1", check=False).stderr)
        self.assertEqual(get("/count").body, b"2")

    def test_go_takes_requests_while_a_sleep_is_always_due(self):
        get = self.serve_on_full_cores("sdk-go", "--listen", "--mips=100", "--env=GOGC=off")
        self.assertEqual(get("/churn").status, 200)
        self.assertEqual([get("/count").body for _ in range(3)], [b"1", b"2", b"3"])

    def test_a_panic_after_an_early_reply_does_not_cost_the_next_request(self):
        get = self.serve("stock-go", "--listen")
        self.assertEqual(get("/early").status, 204)
        self.assertEqual(get("/count").body, b"1")
