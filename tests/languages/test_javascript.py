"""The JavaScript runtime: beside Node for what is standard, and on a cluster for the rest."""

import base64
import concurrent.futures
import gzip
import hmac
import json
import os
import pathlib
import re
import subprocess
import uuid

from harness import BUILD, ClusterTest, Outside, fresh_key, request, wait_until
from notifier_cases import Merchant

SOURCES = pathlib.Path(__file__).parent / "javascript"
SDK = pathlib.Path(__file__).parents[2] / "sdk/js"

# Assertions of QuickJS's tests of 2021 that hold for that engine alone: Node fails them too.
QUIRKS = {
    "builtin": {
        'assert(s ==  "2020-01-01T01:01:01.124Z");': "it rounded .1235 s up, where others drop the fourth digit",
        'assert(s ==  "2020-01-01T01:01:02.000Z");': "it rounded .9999 s up likewise",
    },
}


class CompressingHandler(Outside.Handler):
    def do_GET(self):
        body = gzip.compress(b"approved")
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


class OddlyEncodingHandler(Outside.Handler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Encoding: utf-8\r\nContent-Length: 8\r\n\r\napproved")


class RedirectingHandler(Outside.Handler):
    def do_GET(self):
        head = "302 Found\r\nLocation: /reçus?n=€" if self.path == "/" else "402 Payment Required"
        self.wfile.write(f"HTTP/1.1 {head}\r\nContent-Length: {len(self.path)}\r\n\r\n{self.path}".encode())


def locales_in_node(expression):
    program = f'import {{ callIntl, EVERYDAY }} from "./locales.js"; console.log(JSON.stringify({expression}));'
    return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", program], cwd=SOURCES,
                                              env=os.environ | {"TZ": "UTC", "LC_ALL": "en_US.UTF-8"}))


class JavaScript(ClusterTest):
    SHARED = {"hosts": 3}
    maxDiff = 2000

    def setUp(self):
        self.outside = self.enterContext(Outside(is_held=lambda path, *_: path == "/held"))
        self.url = self.cluster.report(
            "deploy", "app", BUILD / "languages/javascript.wasm", "--memory-mib=24", "--data-mib=2",
            "--env=SETTING=a=b", "--allow-call", self.outside.origin)["url"]
        self.addCleanup(self.cluster.run, "stop", "app", "--yes")

    def get(self, path):
        return request("GET", self.url + path)

    def await_reply(self, method, path, body=None):
        """On busy cores long work gets 504, and what follows it 503. So this repeats its key."""
        key = fresh_key()

        def ask():
            reply = request(method, self.url + path, body, key)
            return None if reply.status in (503, 504) else reply
        return wait_until(f"{path} is answered", ask)

    def await_log(self, text):
        wait_until(f"the log says {text}", lambda: text in self.cluster.run("logs", "app").stdout)

    def test_what_is_standard_gives_the_same_as_in_node(self):
        in_node = json.loads(subprocess.check_output(["node", SOURCES / "in_node.js"]))
        self.assertGreater(len(in_node), 15)
        for case, expected in in_node.items():
            with self.subTest(case):
                self.assertEqual(self.await_reply("GET", f"/standard?case={case}").json, expected)

    def test_everyday_dates_and_amounts_are_as_in_node(self):
        self.assertEqual(self.await_reply("GET", "/everyday").json, locales_in_node("EVERYDAY.map((each) => each())"))

    def test_intl_gives_what_node_gives_or_throws(self):
        for seed in range(1, 9):
            calls = self.await_reply("GET", f"/intl?seed={seed}&count=100").json
            supported = [pair for pair in zip(calls, locales_in_node(f"callIntl({seed}, 100)"), strict=True)
                         if not pair[0].get("isUnsupported")]
            self.assertGreater(len(supported), 60)
            for in_guest, in_node in supported:
                self.assertEqual(in_guest, in_node)

    def test_a_locale_or_zone_that_is_not_linked_throws(self):
        calls = ['(1).toLocaleString("pl-PL")', 'new Date().toLocaleString("en-US", { timeZone: "Mars/Olympus" })',
                 'new Date(-1e9).toLocaleString("en-US", { timeZone: "Europe/London" })', '"ä".localeCompare("z", "sv-SE")',
                 '(1e6).toLocaleString("en-US", { notation: "compact" })', '"i".toLocaleUpperCase("tr")',
                 'process.env.TZ = "Asia/Tokyo"']
        for call in calls:
            reply = self.await_reply("POST", "/evaluate", f"try {{ return {call}; }} catch (error) {{ return error.name; }}")
            self.assertEqual(reply.json, "RangeError", call)

    def test_iterators_are_closed_when_the_standard_says(self):
        """Node 20 has none of these functions. test262 has hundreds of cases."""
        program = """const seen = [];
            function* rows() { try { yield* [1, 2, 3]; } finally { seen.push("closed"); } }
            const refuse = (row) => { if (row === 1) throw new Error(); return row; };
            try { Object.groupBy(rows(), refuse); } catch {}
            const mapped = [1, 2].values().map(refuse);
            try { mapped.next(); } catch { seen.push(mapped.next().done); }
            const flat = [1, 2].values().flatMap((row) => [row, row]);
            flat.next();
            return [...seen, flat.return().done, await Array.fromAsync(rows().drop(1).take(1))];"""
        self.assertEqual(self.await_reply("POST", "/evaluate", program).json, ["closed", True, True, [2]])

    def test_the_runtimes_own_patterns_leave_the_last_match_alone(self):
        program = r"""/(\d+)-(\d+)/.test("7-250");
            const url = new URL("../a b?c=%41#d", " http://e:f@g:81/h");
            Object.assign(url, { protocol: "https", host: "i:82", hostname: "j", search: "?é", hash: "#k", username: "", password: "" });
            [`${new URLSearchParams("?l=%20é")}`, atob("Nw= ="), new TextDecoder("utf8"), console.log("%s", 1)];
            [...new Request(url, { method: "post", headers: { m: "n" } }).headers];
            new Response(new URLSearchParams("o=p")).formData();
            return [RegExp.$1, RegExp.$2, /^utf-?8$/i.test("utf8") && RegExp.lastMatch];"""
        self.assertEqual(self.await_reply("POST", "/evaluate", program).json, ["7", "250", "utf8"])
        for path in [*SDK.glob("web/*.js"), *SDK.glob("node/*.js")]:
            source = path.read_text(encoding="utf-8")
            self.assertEqual(re.findall(r"(?<!unnoted)(?:[(!]|[=,:?|&] )/[^/* ].*", source), [], path)

    def test_the_engines_own_tests_pass_with_the_functions_that_we_replace(self):
        for name in ("language", "builtin", "closure", "loop"):
            with self.subTest(name):
                source = (BUILD / f"languages/quickjs-tests/test_{name}.js").read_text(encoding="utf-8")
                for assertion, reason in QUIRKS.get(name, {}).items():
                    self.assertEqual(source.count(assertion), 1, assertion)
                    source = source.replace(assertion, f"/* {reason} */")
                program = f"""try {{ return new Function({json.dumps(source)})() ?? "done"; }}
                              catch (error) {{ return `${{error}} ${{error.stack}}`; }}"""
                self.assertEqual(self.await_reply("POST", "/evaluate", program).json, "done")

    def test_generated_programs_give_the_same_as_in_node(self):
        """TERCET_PROGRAMS="FIRST COUNT" tries others."""
        seeds = os.environ.get("TERCET_PROGRAMS", "1 300").split()
        for program in json.loads(subprocess.check_output(["node", SOURCES / "generator.js", *seeds])):
            reply = request("POST", self.url + "/evaluate", program["source"])
            self.assertEqual((reply.status, reply.json), (200, program["seen"]), f"seed {program['seed']}")

    def test_small_numbers_are_as_good_keys_as_large_ones(self):
        small, large = request("POST", self.url + "/evaluate", """return [0, 1e6].map((first) => {
          const [accounts, start] = [new Map(), performance.now()];
          for (let id = first; id < first + 3000; id++) accounts.set(id, accounts.get(id));
          return workSince(start);
        });""").json
        self.assertLess(small, 5 * large)

    def test_signals_that_were_joined_to_one_make_the_next_no_dearer(self):
        first, last = self.await_reply("POST", "/evaluate", """const life = new AbortController();
          const spans = Array.from({ length: 10 }, () => {
            const start = performance.now();
            for (let i = 0; i < 50; i++) {
              const own = new AbortController();
              AbortSignal.any([life.signal, own.signal]);
              own.abort();
            }
            return workSince(start);
          });
          return [Math.min(...spans.slice(0, 2)), Math.min(...spans.slice(-2))];""").json
        self.assertLess(last, 3 * first)

    def test_listeners_that_were_removed_make_the_next_with_their_signal_no_dearer(self):
        first, last = self.await_reply("POST", "/evaluate", """const { signal } = new AbortController();
          const spans = Array.from({ length: 10 }, () => {
            const start = performance.now();
            for (let i = 0; i < 50; i++) {
              const order = new EventTarget();
              order.addEventListener("paid", () => {}, { signal, once: true });
              order.dispatchEvent(new Event("paid"));
            }
            return workSince(start);
          });
          return [Math.min(...spans.slice(0, 2)), Math.min(...spans.slice(-2))];""").json
        self.assertLess(last, 3 * first)

    def test_a_stream_whose_first_pull_gives_nothing_is_pulled_again_as_in_node(self):
        program = """const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms, "nothing"));
          let pulls = 0;
          const stream = new ReadableStream({ pull: (source) => void (pulls++ && source.enqueue("row")) });
          await sleep(1);
          return Promise.race([stream.getReader().read().then((read) => read.value), sleep(100)]);"""
        in_node = subprocess.check_output(["node", "-e", f"(async () => {{{program}}})().then(console.log)"], text=True)
        self.assertEqual(in_node, "row\n")
        self.assertEqual(self.await_reply("POST", "/evaluate", program).json, "row")

    def test_every_kind_of_call_joins_a_repeated_header_and_names_no_encoding(self):
        partner = self.enterContext(Merchant())
        self.cluster.run("upgrade", "app", "--allow-call", partner.origin)
        self.assertEqual(self.await_reply("POST", f"/repeatHeaders?url={partner.origin}/").status, 200)
        wait_until("all three have come", lambda: len(partner.posts) >= 3)
        for *_, headers in partner.posts:
            self.assertEqual([headers.get_all(name) for name in ("Cookie", "Accept")], [["route=2; session=abc"], ["a, b"]])
            self.assertNotIn("own", headers.get("Accept-Encoding", ""))

    def test_an_answer_with_an_unknown_encoding_is_given_as_it_came(self):
        self.outside.RequestHandlerClass = OddlyEncodingHandler
        reply = self.await_reply("POST", "/evaluate", f'return (await fetch("{self.outside.origin}/")).text();')
        self.assertEqual(reply.body, b'"approved"')

    def test_timers_with_one_delay_keep_their_order_whichever_are_cleared(self):
        program = """const all = [];
          for (let cleared = 0; cleared < 16; cleared++) {
            const seen = [], ids = [0, 1, 2, 3].map((at) => setInterval(() => seen.push(at), 5));
            ids.forEach((id, at) => cleared >> at & 1 && clearInterval(id));
            await new Promise((resolve) => setTimeout(resolve, 5));
            ids.forEach(clearInterval);
            all.push(seen);
          }
          return all;"""
        self.assertEqual(self.await_reply("POST", "/evaluate", program).json,
                         [[at for at in range(4) if not cleared >> at & 1] for cleared in range(16)])

    def test_the_largest_bodies_arrive_whole(self):
        self.cluster.run("stop", "app", "--yes")
        self.cluster.run("deploy", "app", BUILD / "languages/javascript.wasm")
        body = os.urandom(16 << 20)
        self.assertTrue(self.cluster.insist("app", "PUT", "/echo", body).body == body)

    def test_a_request_and_its_reply_arrive_whole(self):
        for size in (0, 100, 1 << 20):
            body = os.urandom(size)
            reply = request("PUT", self.url + "/echo?a=b", body, {"X-Sent": "yes", **fresh_key()})
            self.assertEqual((reply.status, reply.headers["X-Seen"], reply.headers["X-Sent"]),
                             (201, "PUT http://app/echo?a=b", "yes"))
            self.assertEqual(reply.body, body)

    def test_it_has_its_environment_and_randomness(self):
        self.assertEqual(self.get("/env").json, ["a=b", "a=b"])
        drawn = {uuid.UUID(self.get("/uuid").json) for _ in range(3)}
        self.assertEqual([each.version for each in drawn], [4, 4, 4])

    def test_timers_keep_virtual_time_while_other_requests_are_served(self):
        self.get("/startTicking")
        delays = range(400, 0, -20)
        with concurrent.futures.ThreadPoolExecutor(len(delays)) as pool:
            slept = list(pool.map(lambda ms: self.get(f"/sleep?ms={ms}").json, delays))
        for delay, span in zip(delays, slept):
            self.assertTrue(delay <= span < delay + 100, (delay, span))
        self.assertGreater(self.get("/ticks").json, 100)

    def test_a_call_is_answered_abandoned_or_refused(self):
        def call(url, more=""):
            reply = request("POST", f"{self.url}/call?url={url}{more}", "{}")
            return reply.status, reply.body
        self.assertEqual(call(self.outside.origin + "/held", "&ms=50"), (502, b'"TimeoutError"'))
        self.assertEqual(call(self.outside.origin + "/ask")[0], 200)
        self.assertEqual(call("http://127.0.0.1:1/"), (502, b'"TypeError"'))

    def test_a_compressed_answer_is_decoded_whatever_the_call_accepts(self):
        self.outside.RequestHandlerClass = CompressingHandler
        for headers in ({}, {"Accept-Encoding": "gzip"}):
            program = f'return (await fetch("{self.outside.origin}", {{ headers: {json.dumps(headers)} }})).text();'
            self.assertEqual(self.await_reply("POST", "/evaluate", program).json, "approved")

    def test_a_redirect_to_unescaped_text_is_followed(self):
        self.outside.RequestHandlerClass = RedirectingHandler
        program = f'const answer = await fetch("{self.outside.origin}"); return [await answer.text(), answer.statusText];'
        self.assertEqual(self.await_reply("POST", "/evaluate", program).json, ["/re%C3%A7us?n=%E2%82%AC", "Payment Required"])

    def test_jose_signs_and_verifies_with_hs256(self):
        secret = os.urandom(32)
        token, card = request("POST", self.url + "/sign", secret).json
        signed, _, signature = token.encode().rpartition(b".")
        self.assertEqual((base64.urlsafe_b64decode(signature + b"="), card),
                         (hmac.digest(secret, signed, "sha256"), 7))

    def test_the_store_keeps_bytes_and_refuses_what_it_could_not_keep(self):
        self.assertEqual(self.get("/store").json, [
            ["A transaction cannot await anything", "A key or a value must be a string or bytes",
             "The transaction has ended", "A transaction must end before a call or another transaction"],
            ["bytes"], [255, 0]])

    def test_a_full_store_shows_in_the_status_and_lets_no_charge_leave(self):
        self.await_reply("GET", "/fillStore")
        wait_until("the status says so", lambda: "its store is full" in self.cluster.run("status").stdout)
        self.assertGreater(self.cluster.guest("app")["data_used_percent"], 74)
        reply = request("POST", f"{self.url}/call?url={self.outside.origin}/ask", "{}")
        self.assertEqual((reply.status, reply.json), (502, "TypeError"))
        self.await_log("the store is full")

    def test_each_byte_of_a_header_is_one_character(self):
        reply = request("PUT", self.url + "/echo", headers={"X-Sent": "caf\xe9 \xc3\xa9"})
        self.assertEqual(reply.headers["X-Sent"], "caf\xe9 \xc3\xa9")

    def test_the_store_lists_a_key_that_is_not_text_as_bytes(self):
        self.assertEqual(self.get("/binaryKeys").json, ["a/\x01", [97, 47, 200], [97, 47, 201]])

    def test_files_work_as_in_node(self):
        self.assertEqual(self.get("/files").json,
                         [["é!", 3, ["b", "note"]], ["ENOENT", "ENOTEMPTY", "EISDIR", "ENOSPC"], False])

    def test_a_file_gets_the_bytes_of_a_stream_and_never_the_name_of_a_type(self):
        self.assertEqual(request("PUT", self.url + "/upload", "é".encode()).json,
                         ["é", "ab", *["TypeError"] * 3, "URIError", *["RangeError"] * 2, "abe"])

    def test_a_stream_whose_source_failed_is_never_a_whole_body(self):
        self.assertEqual(self.await_reply("GET", "/cutStreams").json, [])

    def test_a_requests_url_has_no_dot_segments(self):
        for path in ("/x/../echo", "/./echo", "/x/%2e%2E/echo", "/x\\..\\echo"):
            self.assertEqual(request("PUT", self.url + path).headers["X-Seen"], "PUT http://app/echo", path)

    def test_a_call_whose_body_stalls_can_be_aborted(self):
        self.assertEqual(self.get(f"/stalledBody?url={self.outside.origin}").json, "TimeoutError")

    def test_node_env_is_the_guests_own(self):
        self.assertEqual(self.get("/stage").json, "none")
        self.cluster.run("upgrade", "app", "--force", "--env=NODE_ENV=production")
        self.assertEqual(self.get("/stage").json, "production")

    def test_a_handler_that_fails_costs_its_request_and_says_why(self):
        self.cluster.run("upgrade", "app", "--memory-mib=128")  # Room for a reply that is too long.
        for path, said in (("/throw", "SyntaxError"), ("/reject", "rejected later"), ("/huge", "over 16 MiB"),
                           ("/nothing", "must return a Response"), ("/recurse", "Maximum call stack")):
            reply = self.get(path)
            self.assertEqual((reply.status, reply.body),
                             (502, b"The guest took the request, but failed before it had answered.\n"))
            self.await_log(said)
        self.assertEqual(self.get("/stray").status, 200)
        self.await_log("nobody waits for this")

    def test_a_request_that_uses_up_the_memory_is_undone(self):
        self.assertEqual(self.get("/count").json, 1)
        self.assertProblem(self.get("/exhaust"), 500)
        self.assertEqual(self.get("/count").json, 2)
        self.await_log("--memory-mib")

    def test_cycles_are_freed(self):
        for path in ("/litter", "/litter?late"):
            self.assertEqual({self.get(path).status for _ in range(50)}, {200})

    def test_an_upgrade_stands_only_if_save_has_finished(self):
        self.get("/count")
        self.get("/saving?how=throwing")
        self.assertRefused(self.cluster.run("upgrade", "app", check=False), "was not upgraded")
        self.get("/saving?how=waiting")
        self.get("/startTicking")
        self.assertEqual(self.get("/count").json, 2)
        self.cluster.run("upgrade", "app", "--env=SETTING=c")
        self.assertEqual((self.get("/count").json, self.get("/env").json), (3, ["c", "c"]))


class HostName(ClusterTest):
    def test_a_request_by_host_name_has_the_url_that_its_client_used(self):
        url = self.start(hosts=3).report("deploy", "shop", BUILD / "languages/javascript.wasm", "--host-name=shop.example")["url"]
        gateway = re.match(r"\w+://[^/]+", url)[0]
        forged = {"Forwarded": 'by=_tercet;proto=https;host="other.example"'}
        for path, headers, origin in [("", {"Host": "Shop.Example:8080"}, "http://shop.example:8080"),
                                      ("", {"Host": "shop.example:443", "X-Forwarded-Proto": "https"}, "https://shop.example"),
                                      ("", {"Host": "shop.example:1@other.example"} | forged, "http://shop.example"),
                                      ("/g/shop", forged, "http://shop")]:
            self.assertEqual(request("GET", f"{gateway}{path}/address", None, headers).body.decode(), f"{origin}/address")

    def test_a_sibling_keeps_its_own_url_when_its_caller_passes_headers_on(self):
        cluster, module = self.start(hosts=7), BUILD / "languages/javascript.wasm"
        cluster.run("deploy", "back", module)
        cluster.run("deploy", "shop", module, "--allow-call=http://back.tercet")
        headers = json.dumps({"Forwarded": 'by=_tercet;proto=https;host="shop.example"'})
        program = f'return (await fetch("http://back.tercet/address", {{ headers: {headers} }})).text();'
        self.assertEqual(cluster.insist("shop", "POST", "/evaluate", program).json, "http://back/address")


class NumberedName(ClusterTest):
    SHARED = {"hosts": 3}

    def test_a_guest_whose_name_ends_in_a_number_can_parse_its_requests_url(self):
        url = self.cluster.report("deploy", "shop-1.2", BUILD / "languages/javascript.wasm")["url"]
        self.assertEqual(request("POST", url + "/evaluate", 'return new URL("http://shop-1.2/a").host').json, "shop-1.2")
