"""JavaScript beside Node, where the standard leaves the answer open."""

import json
import math
import os
import subprocess
import zoneinfo

from harness import BUILD, ClusterTest, wait_until


class BesideNode(ClusterTest):
    SHARED = {"hosts": 3}

    def setUp(self):
        self.cluster.run("deploy", "app", BUILD / "languages/javascript.wasm")
        self.addCleanup(self.cluster.run, "stop", "app", "--yes")

    def in_guest(self, expression):
        return self.cluster.insist("app", "POST", "/evaluate", f"return {expression};").json

    def in_node(self, expression):
        return json.loads(subprocess.check_output(["node", "-p", f"JSON.stringify({expression})"], env=os.environ | {"TZ": "UTC"}))

    def test_odd_dates_are_read_alike(self):
        texts = ["1", "0", "2027", "Jan 2027", "Jan 7", "order 7", "1/7", "2027/01/07", "2027.01.07", "07.01.2027", "7 January 2027 5pm", "7 Jan 2027 5:00 pm",
                 "Jan 7, 2027 12:30 AM EST", "Jan 7th 2027", "Thu, 07-Jan-27 10:00:00 GMT", "20270107", "2027-1-7", "Feb 30 2027", "2027-01-07 10:00 CET",
                 "Thu Jan 07 2027 10:00:00 GMT+0100 (CET)", "2027-01-07T10:00:00+01", "2027-01-07 10:00:00+01", "1/7/49", "1/7/50", "Sept 7 2027", "Jan 7 2027 13:00 pm"]
        texts += [f"2027-01-07 10:00 {zone}" for zone in ("WET", "WEST", "CEST", "EET", "EEST", "PDT")]
        texts += [f"2027-01-07T10:00:00{offset}" for offset in ("-05", "+0100", "+01:00")]
        expression = f"{json.dumps(texts)}.map((text) => `${{text}}: ${{new Date(text).toJSON()}}`)"
        self.assertEqual(self.in_guest(expression), self.in_node(expression))

    def test_each_name_of_a_zone_is_taken_as_in_node(self):
        names = sorted(zoneinfo.available_timezones() | {"PST", "singapore", "SystemV/EST5EDT", "Mars/Olympus"})
        self.assertIn("America/Montreal", names)
        for start in range(0, len(names), 50):
            expression = f"""{json.dumps(names[start:start + 50])}.map((timeZone) => {{
                try {{
                  const format = new Intl.DateTimeFormat("en-GB", {{ timeZone, hour: "numeric", minute: "numeric" }});
                  return [timeZone, format.resolvedOptions().timeZone, format.format(18e11)];
                }} catch (error) {{ return [timeZone, error.name]; }} }})"""
            self.assertEqual(self.in_guest(expression), self.in_node(expression))

    def test_math_differs_only_in_its_last_bits_and_its_exact_functions_in_none(self):
        for names, most in ((["exp", "log", "sinh", "sin", "atan", "cbrt"], 2), (["sqrt", "round", "fround"], 0)):
            expression = f"{names}.flatMap((name) => Array.from({{ length: 100 }}, (_, n) => Math[name](1 + n / 7)))"
            for ours, nodes in zip(self.in_guest(expression), self.in_node(expression), strict=True):
                self.assertLessEqual(abs(ours - nodes), most * math.ulp(nodes))

    def test_an_errors_stack_names_its_callers_but_is_inherited_and_lacks_the_message(self):
        stack, is_own = self.in_guest("""(function pay() {
            const error = (function capture() { return new Error("declined"); })();
            return [error.stack, Object.hasOwn(error, "stack")]; })()""")
        self.assertRegex(stack, r"^\s+at capture .*\n\s+at pay ")
        self.assertFalse(is_own)

    def test_the_log_has_each_fact_that_node_prints(self):
        printing = """console.log(
            Object.assign(new Error("fact01", { cause: new TypeError("fact02", { cause: { why: "fact03" } }) }), { code: "fact04" }),
            new AggregateError([new Error("fact05")]), { inner: new Error("fact06"), fact07: undefined, amount: NaN, rate: -Infinity },
            ((order) => Object.assign(order, { order }))({ id: "fact08" }), [function fact09() {}, Symbol("fact10"), /fact11/],
            new (class fact12 {})(), new Headers({ a: "fact13" }), new URLSearchParams("a=fact14"), new Response(null, { status: 418 }),
            new Request("http://a/fact15"), new Map([["a", new Set(["fact16"])]]), { [Symbol("fact17")]: Uint8Array.of(251) }, new Date(NaN),
            { plain: [1, "two", null, { three: true }] }, "the end")"""
        self.in_guest(f"[{printing}]")
        ours = wait_until("it is logged", lambda: "the end" in (log := self.cluster.run("logs", "app").stdout) and log)
        nodes = subprocess.check_output(["node", "-e", printing], text=True)
        for fact in [f"fact{number:02}" for number in range(1, 18)] + ["NaN", "-Infinity", "418", "251", "Invalid Date"]:
            self.assertIn(fact, nodes)
            self.assertIn(fact, ours)
        self.assertIn('{"plain":[1,"two",null,{"three":true}]}', ours)
